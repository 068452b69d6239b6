package control

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// instantLedger takes every append at once and keeps nothing, so that only the controller's own work is timed.
type instantLedger struct{ *fakeLedger }

func (instantLedger) Append(config.Version, []byte) error { return nil }

// fastForward is a runtime whose monotonic clock can be put ahead.
type fastForward struct {
	env.Runtime
	ahead time.Duration
}

func (f *fastForward) Elapsed() time.Duration { return f.Runtime.Elapsed() + f.ahead }

// benchMember returns a member whose task the benchmark plays itself.
func benchMember(b *testing.B, servers, buckets int) *Member {
	settings, rt := config.DefaultSettings(), &fastForward{Runtime: env.Real(0)}
	d := config.Delta{Settings: &settings, Boots: testBoots(servers, 3)}
	m := &Member{
		opts: Options{Ledger: instantLedger{&fakeLedger{fakeLog: &fakeLog{}, deaf: true}}, Log: slog.New(slog.DiscardHandler)},
		rt:   rt, feed: feed.New(rt, &config.Config{}), heartbeats: core.NewHeartbeats(rt), wake: rt.NewSignal(),
	}
	mustWrite(b, m, &d)
	d = config.Delta{}
	p := place.NewPlacer(place.NewCopysets(m.Config()), slices.Repeat(place.Healths{place.Up}, servers+1), 1)
	for i := range buckets {
		owners, _ := p.ForNew()
		d.CreateBuckets = append(d.CreateBuckets, config.NewBucket{Name: fmt.Sprint("b", i), Created: config.TimeOf(rt.Now()), Owners: owners})
	}
	mustWrite(b, m, &d)
	rt.ahead = env.Forever / 2 // so no server ever seems silent
	for s := range m.Config().Servers() {
		m.heartbeats.Hear(wire.Sender{Server: s.ID, Boot: s.Boot}, &wire.Report{Term: 1})
	}
	rt.ahead = 0
	return m
}

func mustWrite(b *testing.B, m *Member, d *config.Delta) {
	if err := m.write(d.Encode()); err != nil {
		b.Fatal(err)
	}
}

func BenchmarkController(b *testing.B) {
	for _, size := range []struct{ servers, buckets int }{{60, 10}, {60, 40_000}, {1000, 200_000}} {
		m := benchMember(b, size.servers, size.buckets)
		run := func(name string, step func(b *testing.B)) {
			b.Run(fmt.Sprintf("servers=%d/routes=%d/%s", size.servers, size.buckets, name), func(b *testing.B) {
				for b.Loop() {
					step(b)
				}
			})
		}
		var t *controller
		takeOver := func(*testing.B) {
			t = newController(m)
			m.rt.(*fastForward).ahead += core.Silence // no server reports its clock
			m.controller.Store(t)
			t.round()
		}
		takeOver(b)
		run("take-over", takeOver)
		run("idle-round", func(*testing.B) { t.round() })
		run("maintain-groups", func(*testing.B) {
			m.rt.(*fastForward).ahead += core.MaintainEvery
			t.Began, t.ServersChanged = -time.Hour, -time.Hour
			t.round()
		})
		run("status", func(*testing.B) { t.Status(m.Config()) })
		run("plan-a-quarter", func(b *testing.B) {
			d := t.startDraft()
			if _, err := d.Move(&api.Move{Token: 1, Routes: size.buckets / 4, Replace: 3}); err != nil {
				b.Fatal(err)
			}
			delta := d.Delta.Encode()
			if _, _, err := m.Config().Apply(delta); err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(len(delta)), "delta-bytes")
		})
		run("create-a-bucket", func(b *testing.B) {
			d := t.startDraft()
			d.Routes.ChangeBucket(&wire.BucketChange{Action: wire.CreateBucket, Name: fmt.Sprint("new", d.Config.LastBucket)})
			mustWrite(b, m, &d.Delta)
			t.round()
		})
	}
}

func testBoots(servers, zones int) (boots []config.Boot) {
	for i := range servers {
		boots = append(boots, config.Boot{Name: fmt.Sprint("s", i+1), Zone: fmt.Sprint("z", i%zones)})
	}
	return boots
}
