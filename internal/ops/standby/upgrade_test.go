package standby

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
)

func TestADoubtWaitsForTheStandbysUpgrade(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("x")
		p.expectEqual()
		p.a.idle.Store(true)
		p.a.boot(1, true)
		p.a.boot(2, true)
		source, old := p.a.config(), *p.b.config()
		old.Format = format.Five
		v := &view{teams: &teams{Source: source, Standby: &old, Break: p.last.nextBreak(source, &old)}}
		p.expect(v.Break == config.Doubted, "a doubt is a break for a standby that has yet to be upgraded")
		v.breaks = breaksOf(v.teams)
		var all [partitions]summary
		for part := range all {
			all[part] = summary{Breaks: v.breaks, Compared: true}
		}
		p.b.check(p.b.settleDoubt(v, all))
		p.expect(p.b.config().Site.BreakOf(source) == config.Doubted, "an older controller is told to end the doubt")
		v.Standby = p.b.config()
		p.b.check(p.b.settleDoubt(v, all))
		p.expect(p.b.config().Site.Trusts(source), "the doubt outlasts the upgrade")
	})
}

// A controller of 0.5.0 drops what it does not know, so a worker that sent it would find a difference for ever.
func TestAStandbyOfFormat5IsSentNoPartOfARuleThatItCannotKeep(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("x")
		rules := []config.LifecycleRule{{Date: 1, Spelling: config.EmptyFilter}}
		p.a.change("x", wire.BucketChange{Action: wire.SetLifecycle, Lifecycle: rules})
		p.expectEqual()
		source, old := p.a.config(), *p.b.config()
		p.expect(old.BucketNamed("x").RulesOffset != 0, "the standby lacks the rules' offset")
		old.Format = format.Five
		_, d := p.last.next(source, &old, 0)
		if len(d.Buckets) != 1 {
			p.Fatalf("a change of format leaves %d buckets to carry", len(d.Buckets))
		}
		var sent config.Options
		_, err := sent.UnmarshalMsg(d.Buckets[0].Options)
		p.b.check(err)
		p.expect(sent.RulesOffset == 0 && sent.Lifecycle[0] == config.LifecycleRule{Date: 1}, "fields of format 6 are sent")
		p.expect(source.BucketNamed("x").Lifecycle[0].Spelling != 0, "the source's config has been changed")
	})
}

// Servers of 0.5.0 refuse even a worker's deletes in a marked bucket, so one that its source deletes would stay for good.
func TestAStandbyOfFormat5GetsNoMarkOnABucketWithoutVersions(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.change("x", wire.BucketChange{Action: wire.BeginRestore, Snapshot: "s"})
		p.expectEqual()
		p.a.change("x", wire.BucketChange{Action: wire.EndRestore})
		source, old := p.a.config(), *p.b.config()
		old.Format = format.Five
		seen, _ := p.last.next(source, &old, 0)
		p.expect(len(seen.EndedRestores) == 0, "the copy keeps the mark")
	})
}
