package standby

import (
	"strings"
	"testing"
	"time"

	knownbug "baton.example/baton/internal/check/known"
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

func TestAFormerStandbyImportsAKeyThatItsSourceHadLost(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("ink")
		disks := p.a.ledger.all()
		lost := p.a.createKey("ink")
		export := api.ExportOf(p.a.config(), p.a.Secret.Digest())
		p.a.startFrom(disks)
		p.expectEqual()
		site := p.b
		site.check(site.Admin.Promote(site.config()))
		site.Secret = p.a.Secret
		err := site.importing(export)
		if err == nil {
			p.expect(site.config().Key(lost) != nil, "the import has passed over the key")
		} else if !strings.Contains(err.Error(), "does not know all that has been removed") {
			p.Fatal(err)
		}
		knownbug.Bug(p.T, err)
	})
}

func TestAFormerStandbyImportsAKeyOnlyForTheBucketThatItWasGiven(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("reused")
		disks := p.a.ledger.all()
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
		p.expect(site.importing(ofFormer) != nil && site.config().Key(former) == nil, "a key gets another team's bucket")
	})
}

func TestAStandbyThatHasMissedABucketsDeletionGivesItToNoLaterKey(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("reused")
		p.expectEqual()
		p.a.remove("reused")
		time.Sleep(time.Minute)
		p.a.create("reused")
		later := p.a.createKey("reused")
		export := api.ExportOf(p.a.config(), p.a.Secret.Digest())
		site := p.b
		site.check(site.Admin.Promote(site.config()))
		site.Secret = p.a.Secret
		p.expect(site.importing(export) != nil && site.config().Key(later) == nil, "a key gets another team's bucket")
	})
}

func (s *controlSite) importing(e *api.Export) error {
	_, err := admin.Teams{Client: s.Admin, Secret: s.Secret}.Import(e)
	if err != nil && strings.Contains(err.Error(), "have not heard of it") { // these servers fetch no config
		return nil
	}
	return err
}
