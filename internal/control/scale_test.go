package control

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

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

// benchMember returns a member whose task the benchmark plays itself.
func benchMember(b *testing.B, servers, buckets int) *Member {
	settings, rt := config.DefaultSettings(), env.Real(0)
	d := config.Delta{Settings: &settings, Boots: testBoots(servers, 3)}
	m := &Member{
		opts: Options{Ledger: instantLedger{&fakeLedger{fakeLog: &fakeLog{}, deaf: true}}, Log: slog.New(slog.DiscardHandler)},
		rt:   rt, feed: feed.New(rt, &config.Config{}), heartbeats: newHeartbeats(rt), wake: rt.NewSignal(),
	}
	mustWrite(b, m, &d)
	d = config.Delta{}
	p := place.NewPlacer(place.NewCopysets(m.Config()), slices.Repeat(place.Healths{place.Up}, servers+1), 1)
	for i := range buckets {
		owners, _ := p.ForNew()
		d.CreateBuckets = append(d.CreateBuckets, config.NewBucket{Name: fmt.Sprint("b", i), Created: config.TimeOf(rt.Now()), Owners: owners})
	}
	mustWrite(b, m, &d)
	for s := range m.Config().Servers() {
		m.heartbeats.latest[s.ID] = heartbeat{furthest: wire.Sender{Boot: s.Boot}, at: env.Forever}
	}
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
		var t *term
		takeOver := func(*testing.B) {
			t = newTerm(m)
			t.time.began -= silence // no server reports its clock
			m.term.Store(t)
			t.round()
		}
		takeOver(b)
		run("take-over", takeOver)
		run("idle-round", func(*testing.B) { t.round() })
		run("maintain-groups", func(*testing.B) {
			t.began, t.groupsMaintained, t.serversChanged = -time.Hour, -time.Hour, -time.Hour
			t.round()
		})
		run("status", func(*testing.B) { m.status(t, m.Config()) })
		run("plan-a-quarter", func(b *testing.B) {
			d := t.newDraft()
			if _, err := d.move(&api.Move{Token: 1, Routes: size.buckets / 4, Replace: 3}); err != nil {
				b.Fatal(err)
			}
			delta := d.delta.Encode()
			if _, _, err := m.Config().Apply(delta); err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(len(delta)), "delta-bytes")
		})
		run("create-a-bucket", func(b *testing.B) {
			d := t.newDraft()
			d.createBucket(fmt.Sprint("new", d.config.LastBucket))
			mustWrite(b, m, &d.delta)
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
