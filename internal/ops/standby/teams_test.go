package standby

import (
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/secret"
)

// controlPair has a, and b as its standby.
type controlPair struct {
	*testing.T
	a, b *controlSite
	last *teams
}

func withControlPair(t *testing.T, test func(*controlPair)) {
	synctest.Test(t, func(t *testing.T) {
		p := &controlPair{T: t, a: newControlSite(t, "a"), b: newControlSite(t, "b")}
		p.b.create(config.StandbyBucket) // so the sites' ids differ
		p.b.check(p.b.Admin.Demote(p.b.config(), p.a.config()))
		test(p)
	})
}

func (p *controlPair) pair() Pair { return Pair{From: p.a.Site, To: p.b.Site} }

func (p *controlPair) expect(ok bool, otherwise string) {
	p.Helper()
	if !ok {
		p.Fatal(otherwise)
	}
}

// carry works as a worker does, until the teams are whole or ten seconds have passed.
func (p *controlPair) carry() *teams {
	p.Helper()
	for range 10 {
		var err error
		p.last, err = p.pair().carryTeams(p.Context(), p.last)
		p.b.check(err)
		if p.last.Whole {
			break
		}
		time.Sleep(time.Second)
	}
	return p.last
}

func (p *controlPair) expectEqual() {
	p.Helper()
	p.expect(p.carry().Whole, "the teams are never whole")
	got, want := api.ExportOf(p.b.config(), p.b.Secret.Digest()), api.ExportOf(p.a.config(), p.a.Secret.Digest())
	want.Term = "" // a standby has none
	if !reflect.DeepEqual(got, want) {
		p.Fatalf("the teams differ: the standby has %.999s, and its source %.999s", fmt.Sprint(got), fmt.Sprint(want))
	}
}

func (s *controlSite) createKey(buckets ...string) config.KeyID {
	key, err := s.Admin.CreateKey(api.CreateKey{Name: "team", Write: buckets})
	s.check(err)
	id, _ := config.ParseKeyID(key.AccessKey)
	return id
}

func (s *controlSite) revoke(id config.KeyID) {
	_, err := s.Admin.RevokeKey(id.String())
	s.check(err)
}

func (s *controlSite) allow(name string, origins ...string) {
	change := wire.BucketChange{Action: wire.SetCORS}
	for _, origin := range origins {
		change.CORS = append(change.CORS, config.CORSRule{Origins: []string{origin}})
	}
	s.change(name, change)
}

func (s *controlSite) enableVersions(name string) {
	s.change(name, wire.BucketChange{Action: wire.SetVersioning, Versioning: record.Enabled})
}

func TestTeamsAreReplaced(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("z", "y")
		p.a.allow("z", "https://example.com")
		p.a.enableVersions("y")
		policy := &config.Options{Policy: &config.Policy{Text: "not UTF-8: \xff"}}
		p.a.change("y", wire.BucketChange{Action: wire.SetOption, Option: config.ItsPolicy, From: policy})
		key := p.a.createKey("y", "z")
		p.a.revoke(p.a.createKey("z"))
		p.expectEqual()
		p.expect(p.last.Copies[1].Name == "z" && len(p.last.Copies) == 2, "the copies are not by the source's ids")

		p.a.revoke(key)
		p.a.allow("z")
		p.expectEqual()
		p.expect(p.b.config().HasRemoved(config.ItsCORS, "z"), "an import would bring the rules back")

		before := p.b.config().Site
		p.carry()
		p.expect(p.b.config().Site == before, "the standby changes while its source does not")
	})
}

func TestManyTeamsAreCarriedInPages(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		for i := range 40 {
			name := fmt.Sprint("b", i)
			p.a.create(name)
			p.a.allow(name, strings.Repeat("x", teamsPage/2))
		}
		p.expectEqual()
	})
}

func TestABucketThatIsMadeAnewInheritsNothing(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("x")
		former := p.a.createKey("x")
		p.expectEqual()
		p.a.remove("x")
		p.a.create("x")
		later := p.a.createKey("x")
		got := p.carry()
		p.expect(!got.Whole && len(got.Gone) == 1 && len(got.Copies) == 0, "the old bucket passes for the new one")
		p.expect(p.b.config().Key(later) == nil, "the new team can read the old team's files")
		p.b.remove("x")
		p.expectEqual()
		own := p.b.config()
		p.expect(own.Key(former).RightOn(own.BucketNamed("x")) == config.NoRight, "the old team has the new bucket")
	})
}

func TestNoFileIsCopiedUntilItsBucketsModeHasSettled(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.b.idle.Store(true)
		p.a.create("x")
		p.a.enableVersions("x")
		p.expect(!p.carry().Whole && len(p.last.Copies) == 0, "a copy could still replace a version")
		p.b.idle.Store(false)
		p.expectEqual()
	})
}

func TestAPausedWorkerBringsBackNoSetting(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("x")
		p.expectEqual()
		p.a.allow("x", "*")
		_, held := new(teams).next(p.a.config(), p.b.config(), 0)
		p.a.allow("x") // so the other worker finds no difference
		p.expectEqual()
		p.b.check(p.b.Admin.CarryTeams(&held.CarriedTeams))
		p.expect(len(p.b.config().BucketNamed("x").CORS) == 0, "an older setting is on top")
	})
}

func TestASourceThatHasGoneBackChangesNoTeam(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("deleted", "versioned")
		kept, revoked := p.a.createKey("deleted", "versioned"), p.a.createKey("versioned")
		snapshot := p.a.ledger.all()
		p.a.create("new")
		p.a.remove("deleted")
		p.a.enableVersions("versioned")
		p.a.revoke(revoked)
		p.expectEqual()

		p.a.startFrom(snapshot)
		for p.a.config().Version <= p.last.Source.Version {
			p.a.allow("versioned", "*")
		}
		before := p.b.config().Site
		got := p.carry()
		after := p.b.config().Site
		p.expect(got.Break == config.Broken && len(got.Kept) == 2 && !got.Whole && len(got.Gone) == 0 && after.TeamsAt == before.TeamsAt, "the break is missed")
		later := p.a.config()
		for range config.KeptHashes {
			var err error
			later, _, err = later.Apply(new(config.Delta).Encode())
			p.a.check(err)
		}
		p.expect(!after.Trusts(later), "the break is forgotten with the source's hashes")

		p.b.check(p.b.Admin.AcceptBreak(p.b.config(), p.a.config()))
		p.expect(len(p.carry().Gone) == 2, "the accepted history is not followed")
		p.b.remove("new")
		p.b.remove("versioned")
		p.expect(p.carry().Whole, "the teams are never whole")
		own := p.b.config()
		p.expect(len(liveGrants(own, own.Key(kept))) == 2, "a key has lost its buckets")
		p.expect(own.Key(revoked) == nil, "a revoked key is back")
	})
}

func TestOnlyTwoUnprovenOwnersOfOneWindowAreABreak(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("x")
		for id := range config.ServerID(3) {
			p.a.boot(id+1, true)
			time.Sleep(5 * time.Second)
		}
		p.expect(p.carry().Break == config.Unbroken, "reboots in turn are taken for a break")
		p.a.idle.Store(true)
		p.a.boot(1, true)
		p.a.boot(2, true)
		p.expect(p.carry().Break == config.Doubted, "the break is missed")
		p.b.check(p.b.Admin.AcceptBreak(p.b.config(), p.a.config()))
		p.a.boot(4, true)
		p.expect(p.carry().Break == config.Unbroken, "one break counts twice")
	})
}

func TestASwitchAndItsLateOrders(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("x")
		p.a.createKey("x")
		p.expectEqual()
		p.a.create("last")
		asPrimary, asStandby := p.a.config(), p.b.config()
		p.a.idle.Store(true)
		p.a.check(p.a.Admin.Demote(asPrimary, asStandby))
		p.expect(!p.a.config().RoleHasSettled(), "a role has settled before its windows")
		p.a.idle.Store(false)
		_, err := p.a.Admin.AwaitRole(p.Context())
		p.a.check(err)
		_, err = Pair{From: p.b.Site, To: p.a.Site}.carryTeams(p.Context(), nil)
		p.expect(err != nil, "the old primary follows a site that is behind it")
		p.expectEqual()
		for _, site := range []*controlSite{p.a, p.b} {
			for r := range site.config().Routes() {
				p.expect(r.Last().Standby, "a standby has a primary's window")
			}
		}
		p.b.check(p.b.Admin.Promote(asStandby))

		p.a, p.b, p.last = p.b, p.a, nil
		p.a.create("later")
		p.expectEqual()
		p.a.check(p.a.Admin.Demote(p.a.config(), p.b.config()))
		p.b.check(p.b.Admin.Promote(p.b.config()))
		p.expect(p.a.Admin.Promote(asStandby) != nil, "a late order has made two primaries")
		p.expect(p.b.Admin.Demote(asPrimary, asStandby) != nil, "a late order has made two standbys")
	})
}

func TestAFormerPrimaryKnowsOfABreakSinceThePromotion(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("x")
		p.expectEqual()
		p.b.check(p.b.Admin.Promote(p.b.config()))
		p.a, p.b, p.last = p.b, p.a, nil
		p.a.idle.Store(true)
		p.a.boot(1, true)
		p.a.boot(2, true)
		p.b.check(p.b.Admin.Demote(p.b.config(), p.a.config()))
		p.expect(p.carry().Break == config.Doubted, "the break is missed")
	})
}

func TestAStandbyRefusesChangesToTeams(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		_, err := p.b.Admin.CreateKey(api.CreateKey{Name: "team", Admin: true})
		p.expect(err != nil && strings.Contains(err.Error(), "standby"), "a standby has made a key")
		reply := p.b.member.Load().Handle(&wire.Request{Bucket: &wire.BucketChange{Name: "x"}})
		p.expect(reply.Status == wire.NotReady, "a standby has made a bucket")

		empty := p.a.config()
		p.a.create("x")
		p.expect(p.a.Admin.Demote(empty, p.b.config()) != nil, "a cluster in use passes for a new one")
		p.expect(p.a.Admin.Demote(p.a.config(), p.a.config()) != nil, "a cluster follows itself")
	})
}

func TestARenewalWaitsForItsFloor(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.b.idle.Store(true)
		ctx, cancel := context.WithTimeout(p.Context(), 5*time.Second)
		defer cancel()
		before := p.b.config().Version
		isFloor, err := p.b.Admin.Renew(1)
		p.b.check(err)
		_, err = p.b.Admin.AwaitConfig(ctx, isFloor)
		p.expect(err != nil, "a renewal has ended before its window settled")
		p.b.idle.Store(false)
		_, err = p.b.Admin.AwaitConfig(p.Context(), isFloor)
		p.b.check(err)
		p.expect(p.b.config().Route(1).Windows[0].FixedAt > before, "the floor is from before the renewal")
	})
}

func TestTheShownLagGrowsWithoutWorkers(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		shown := func(s *controlSite) *api.Standby { return s.member.Load().Status().Standby }
		p.expect(shown(p.a) == nil && shown(p.b).Lag == nil, "a lag is shown that nobody has reported")
		p.b.check(p.b.Admin.ReportStandby(api.StandbyReport{Resolved: time.Now()}))
		time.Sleep(10 * time.Second)
		p.expect(*shown(p.b).Lag > 9, "the lag stands still")
	})
}

func TestAMissingSecretIsAnAlarm(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("x")
		p.a.createKey("x")
		pair, carried := p.pair(), p.carry()
		p.expect(pair.strandedKeys(carried) == 1 && len(pair.missingSecrets(carried)) == 2, "there is no alarm")
		var err error
		retired := strings.TrimSpace(string(p.a.Secret.Reveal())) + " retired"
		p.b.Secret, err = secret.Parse(string(p.b.Secret.Reveal()) + retired)
		p.b.check(err)
		p.expect(pair.strandedKeys(carried) == 0 && len(pair.missingSecrets(carried)) == 1, "the alarm stays")
	})
}

// BenchmarkComparingTeams has 40,000 buckets, with a key for each.
func BenchmarkComparingTeams(b *testing.B) {
	d := config.Delta{Format: format.Five, Boots: []config.Boot{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	for id := range record.BucketID(40_000) {
		key := config.Key{ID: config.KeyID{Born: 1, Token: uint64(id)}}
		key.Grants = []config.Grant{{Bucket: id + 1, Right: config.Write}}
		d.CreateKeys = append(d.CreateKeys, key)
		d.CreateBuckets = append(d.CreateBuckets, config.NewBucket{Name: fmt.Sprint(id), Owners: config.Owners{1, 2, 3}})
	}
	source, _, err := new(config.Config).Apply(d.Encode())
	if err != nil {
		b.Fatal(err)
	}
	own := *source
	own.Site.Following = config.Following{Source: source.Point(), Accepted: source.Version}
	equal, _ := new(teams).next(source, &own, 0)
	for name, last := range map[string]*teams{"after a change": {}, "unchanged": equal} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if t, _ := last.next(source, &own, 0); !t.Whole {
					b.Fatal("equal teams differ")
				}
			}
		})
	}
}

func TestARestoresMarkIsCarried(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.change("x", wire.BucketChange{Action: wire.BeginRestore})
		p.a.enableVersions("x")
		p.expect(p.carry().Whole && p.b.config().BucketNamed("x").Restoring, "after a switch the bucket would take deletes")
		p.a.change("x", wire.BucketChange{Action: wire.EndRestore})
		p.a.change("x", wire.BucketChange{Action: wire.SetVersioning, Versioning: record.Suspended})
		p.expectEqual()
		p.expect(!p.b.config().BucketNamed("x").Restoring, "the mark outlasts the restore")
	})
}

func TestAnEncryptedSourceGetsNoPlainStandby(t *testing.T) {
	site := func(encryption config.Encryption) *config.Config {
		d := config.Delta{Format: format.Six, Boots: []config.Boot{{Name: "s1", Encryption: encryption}}}
		c, _, err := new(config.Config).Apply(d.Encode())
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	plain, sealed, p := site(config.Plain), site(config.Protected), Pair{From: new(Site), To: new(Site)}
	if p.checkEncryption(sealed, plain) == nil || p.checkEncryption(plain, plain) != nil || p.checkEncryption(plain, sealed) != nil {
		t.Error("the wrong pairs are refused")
	}
}
