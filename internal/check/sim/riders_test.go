package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// A round for each save would take under seven a second on these disks.
func TestSavesThatShareRoundsKeepTheirRateAtTwiceTheLoad(t *testing.T) {
	const sync, settling, span = 200 * ms, 4 * time.Second, 6 * time.Second
	// serve offers saves at a rate, and returns how many a second succeed.
	serve := func(perSecond int) (served int) {
		h := newHotKey(t, time.Hour, 0)
		h.syncEverywhereIn(sync)
		from, acknowledged := h.Elapsed()+settling, 1
		for ; h.Elapsed() < from+span; h.Run(time.Second / time.Duration(perSecond)) {
			h.under++
			h.outside.Go(func() {
				switch err := h.attempt(coord.Patience, savesOfACrowd()["reserved"]); {
				case err == nil:
					acknowledged++
					if h.Elapsed() >= from && h.Elapsed() < from+span {
						served++
					}
				case !errors.Is(err, coord.ErrKeyBusy) || errors.Is(err, coord.ErrIndeterminate):
					t.Errorf("stuck: a save ends with %v", err)
				}
				h.under--
			})
		}
		h.awaitOrFail(t, "the last save", func() bool { return h.under == 0 })
		if versions := h.countVersions(t); versions != acknowledged {
			t.Errorf("%d saves have made %d versions", acknowledged, versions)
		}
		t.Logf("%d of %d saves a second: %v", served/int(span/time.Second), perSecond, h.attempts)
		return served / int(span/time.Second)
	}
	const ceiling = 250 // a round takes 128 saves, and two syncs that each wait for the one before
	full := serve(ceiling)
	if twice := serve(2 * ceiling); full < ceiling*3/4 || twice < full*95/100 {
		t.Errorf("stuck: the key takes %d of %d saves a second, and %d of twice as many", full, ceiling, twice)
	}
}

func (h *hotKey) countVersions(t *testing.T) (versions int) {
	h.do(t, h.nodes[0], func(c *session) error {
		page, err := c.ListVersions(access.Caller{}, "b", object.VersionSelection{Selection: coord.Selection{Limit: 1 << 14}})
		versions = len(page.Versions)
		return err
	})
	return versions
}
