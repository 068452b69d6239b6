package standby

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func TestThePromotedSitesClocksAgeNoFile(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		const ahead = 25 * time.Minute
		p.b.ahead.Store(int64(ahead))
		time.Sleep(5 * time.Second)
		p.a.create("x")
		p.a.change("x", wire.BucketChange{Action: wire.SetLifecycle, Lifecycle: []config.LifecycleRule{{Days: 1}}})
		p.expectEqual()
		tick := p.a.config().Settings.CalendarTick()
		time.Sleep(tick + time.Minute)
		p.carry()
		time.Sleep(2 * tick)
		saved, began := config.TimeOf(time.Now()), time.Now()
		p.b.check(p.b.Admin.Promote(p.b.config()))
		time.Sleep(tick + time.Minute)
		p.expect(p.b.config().Calendar.Cutoff(time.Since(began), tick) <= saved, "a file seems older than it is")
		time.Sleep(2 * tick)
		p.expect(p.b.config().Calendar.Cutoff(tick, tick) > saved, "a file does not age")
	})
}

func TestEachPromotionBeginsALaterReign(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		var last uint32
		promote := func(s *controlSite) {
			s.check(s.Admin.Promote(s.config()))
			p.expect(s.config().Site.Reign > last, "the reign has not risen")
			last = s.config().Site.Reign
		}
		p.expectEqual()
		// A switch is given up.
		p.a.check(p.a.Admin.Demote(p.a.config(), p.b.config()))
		promote(p.a)
		p.expectEqual()
		// The next succeeds, and the new primary is lost before any worker has run.
		p.a.check(p.a.Admin.Demote(p.a.config(), p.b.config()))
		promote(p.b)
		promote(p.a)
		p.b.check(p.b.Admin.Demote(p.b.config(), p.a.config()))
		promote(p.b)
	})
}
