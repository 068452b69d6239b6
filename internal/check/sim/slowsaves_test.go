package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// Each call is late by its own syncs, or by those of the save ahead of it.
func TestSlowDisksRefuseNoCallBesidePlainSavesOfAVersionedKey(t *testing.T) {
	for name, call := range map[string]func(*session) error{
		"a large PUT":      saving("k", "large", record.MaxBlobSize+1, nil),
		"a Complete":       saveKInParts("parts"),
		"a change of tags": tagging(record.VersionRef{}, "a=1"),
	} {
		t.Run(name, func(t *testing.T) {
			s, saving := newVersionScene(t), true
			s.save("first")
			s.syncEverywhereIn(300 * ms)
			s.on(s.other, func(c *session) {
				for ; saving; env.Sleep(s.other.process, 100*ms) {
					succeeds(t, saveK("plain", nil)(c))
				}
			})
			for range 10 {
				s.Run(s.UpTo(time.Second))
				s.do(t, s.n, call)
			}
			saving = false
			s.Run(aWhile)
		})
	}
}
