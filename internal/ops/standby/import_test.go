package standby

import (
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

func TestAPromotedSiteImportsOnlyItsOwnExportsSinceThen(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		site := p.b
		p.a.create("ink")
		p.expectEqual()
		site.check(site.Admin.Promote(site.config()))
		disks := site.ledger.all()
		key := site.createKey("ink")
		site.create("new")
		own, err := admin.Teams{Client: site.Admin, Secret: site.Secret}.Export()
		site.check(err)
		site.startFrom(disks)
		site.check(site.importing(own))
		p.expect(site.config().Key(key) != nil, "the rollback's key stays lost")

		site.startFrom(disks)
		site.check(site.Admin.Demote(site.config(), p.a.config()))
		site.check(site.Admin.Promote(site.config()))
		p.expect(site.importing(own) != nil, "an export from before the last promotion is imported")
	})
}

func TestAFormerStandbyImportsAKeyOnlyForTheBucketThatItWasGiven(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("ink", "reused")
		disks := p.a.ledger.all()
		lost := p.a.createKey("ink")
		ofLost := api.ExportOf(p.a.config(), p.a.Secret.Digest())
		p.a.startFrom(disks)
		former := p.a.createKey("reused")
		ofFormer := api.ExportOf(p.a.config(), p.a.Secret.Digest())
		p.a.startFrom(disks)
		p.a.remove("reused")
		time.Sleep(time.Minute)
		p.a.create("reused")
		p.expectEqual()
		site := p.b
		site.check(site.Admin.Promote(site.config()))
		site.Secret = p.a.Secret
		site.check(site.importing(ofLost))
		p.expect(site.config().Key(lost) != nil, "the rollback's key stays lost")
		p.expect(site.importing(ofFormer) != nil && site.config().Key(former) == nil, "a key gets another team's bucket")
	})
}

func (s *controlSite) importing(e *api.Export) error {
	_, err := admin.Teams{Client: s.Admin, Secret: s.Secret}.Import(e)
	if err != nil && strings.Contains(err.Error(), "have not heard of it") { // these servers fetch no config
		return nil
	}
	return err
}
