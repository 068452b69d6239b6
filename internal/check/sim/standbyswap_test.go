package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

func emptyFile() object.Write {
	return object.Write{Bucket: filesBucket, Key: copiedKey, Body: blob.From(strings.NewReader(""))}
}

func TestAWriteInDoubtIsNotSentAgainAfterADemotion(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		var sending, demoted bool
		s.outside.Go(func() {
			s.sleepUntil(func() bool { return sending })
			s.setRole(s.from, s.to)
			demoted = true
		})
		_, err := at(s.from, func(n *node) (record.Ballot, error) {
			w := emptyFile()
			w.Abandoned = func() bool { // the last step before the record is sent
				sending = true
				for !demoted {
					env.Sleep(n.process, 10*ms)
				}
				return false
			}
			return store(n.coord, access.Caller{}, w, record.Meta{})
		})
		if !errors.Is(err, coord.ErrStandby) || !errors.Is(err, coord.ErrIndeterminate) {
			s.from.failf(Standby, "a write that has outlasted a demotion ends with %v", err)
		}
	})
}

func TestAWriteAfterAPromotionIsDatedAfterTheCopyThatItReplaces(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		var ahead record.Source
		_, err := at(s.to, func(n *node) (record.Ballot, error) {
			slot, err := n.coord.ReserveCopy(asWorker(), filesBucket, copiedKey)
			s.must(err)
			ahead.Origin.Counter = uint64(slot.At.Std().Add(time.Hour).UnixNano())
			w := emptyFile()
			w.Reserved, w.Copy = &slot.Reservation, &ahead
			return store(n.coord, asWorker(), w, record.Meta{})
		})
		s.must(err)
		s.setRole(s.to, nil)
		env.Sleep(s.outside, time.Second) // for every server to hear of it
		origin, err := at(s.to, func(n *node) (record.Ballot, error) {
			return store(n.coord, access.Caller{}, emptyFile(), record.Meta{})
		})
		if err != nil || origin.Date() <= ahead.Origin.Date() {
			s.to.failf(Standby, "%v is dated before the copy of %v (error %v)", origin, ahead, err)
		}
	})
}
