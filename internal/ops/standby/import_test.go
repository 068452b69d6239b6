package standby

import (
	"strings"
	"testing"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

func TestAPromotedSiteImportsOnlyItsOwnExportsSinceThen(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		site := p.b
		export := func() *api.Export { return api.ExportOf(site.config(), site.Secret.Digest()) }
		importing := func(e *api.Export) error {
			_, err := admin.Teams{Client: site.Admin, Secret: site.Secret}.Import(e)
			if err != nil && strings.Contains(err.Error(), "have not heard of it") { // these servers fetch no config
				return nil
			}
			return err
		}
		p.a.create("ink")
		p.expectEqual()
		site.check(site.Admin.Promote(site.config()))
		disks := site.ledger.all()
		key := site.createKey("ink")
		own := export()
		site.startFrom(disks)
		site.check(importing(own))
		p.expect(site.config().Key(key) != nil, "the rollback's key stays lost")

		site.startFrom(disks)
		site.check(site.Admin.Demote(site.config(), p.a.config()))
		site.check(site.Admin.Promote(site.config()))
		p.expect(importing(own) != nil, "an export from before the last promotion is imported")
	})
}
