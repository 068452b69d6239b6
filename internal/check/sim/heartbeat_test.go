package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
)

func TestASlowDiskTakesNoServerDownAndAHungOneDoes(t *testing.T) {
	for syncTime, want := range map[time.Duration]api.Health{2 * time.Second: api.Up, time.Hour: api.Down} {
		s := scripted(t, 4, time.Hour, "b")
		s.Run(3 * time.Second)
		slow := s.node(s.config.Route(1).Last().Owners[0])
		slow.disk.SetSyncTime(syncTime)
		for i := range 60 {
			s.do(t, s.node(s.config.Route(1).Last().Owners[1]), putOf("b", "k", 100))
			s.Run(500 * ms)
			if want == api.Down && i < 20 {
				continue
			}
			for _, server := range s.shown(t).Servers {
				if server.Name == slow.name && server.Health != want {
					t.Fatalf("with syncs of %v it is %s at %v", syncTime, server.Health, s.Elapsed())
				}
			}
		}
	}
}
