package bench

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/client"
)

func TestOnlyAnOvertakenWriteOfUnknownOutcomeCountsAsHidden(t *testing.T) {
	unknown := &statusError{status: http.StatusInternalServerError}
	mine, other := keyID{index: 1}, keyID{index: 2}
	for name, test := range map[string]struct {
		err                error
		takes              time.Duration
		rivalsOn           keyID
		deletes, swaps     int
		afterStall, atOnce int64
	}{
		"behind a delete":           {unknown, stall, mine, 1, 0, 1, 0},
		"behind many swaps":         {client.ErrIndeterminate, stall, mine, 0, lineage, 1, 0},
		"behind a few swaps":        {unknown, stall, mine, 0, lineage - 1, 0, 0},
		"beside another key":        {unknown, stall, other, 1, lineage, 0, 0},
		"refused":                   {&statusError{status: http.StatusServiceUnavailable}, stall, mine, 1, 0, 0, 0},
		"timed out, in doubt":       {errors.Join(client.ErrIndeterminate, context.DeadlineExceeded), stall, mine, 1, 0, 0, 0},
		"in doubt, without a stall": {client.ErrIndeterminate, 0, mine, 1, 0, 0, 1},
		"a 500 without a stall":     {unknown, 0, mine, 1, 0, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var r rivals
				succeed := func() error { return nil }
				_ = r.delete(mine, succeed) // one that has ended hides nothing
				_ = r.swap(mine, func() error {
					for range test.deletes {
						_ = r.delete(test.rivalsOn, succeed)
					}
					for range test.swaps {
						_ = r.swap(test.rivalsOn, succeed)
					}
					time.Sleep(test.takes)
					return test.err
				})
				if late, early := r.hiddenAfterStall.Load(), r.hiddenAtOnce.Load(); late != test.afterStall || early != test.atOnce {
					t.Errorf("%d are counted after a stall, and %d without one", late, early)
				}
			})
		})
	}
}
