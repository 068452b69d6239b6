package bench

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"baton.example/baton/client"
)

func TestOnlyAnOvertakenWriteOfUnknownOutcomeCountsAsHidden(t *testing.T) {
	unknown := &statusError{status: http.StatusInternalServerError}
	for name, test := range map[string]struct {
		err            error
		deletes, swaps int
		hidden         int64
	}{
		"behind a delete":     {unknown, 1, 0, 1},
		"behind many swaps":   {client.ErrIndeterminate, 0, lineage, 1},
		"behind a few swaps":  {unknown, 0, lineage - 1, 0},
		"refused":             {&statusError{status: http.StatusServiceUnavailable}, 1, 0, 0},
		"timed out, in doubt": {errors.Join(client.ErrIndeterminate, context.DeadlineExceeded), 1, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var r rivals
			succeed := func() error { return nil }
			_ = r.delete(succeed) // one that has ended hides nothing
			_ = r.swap(func() error {
				for range test.deletes {
					_ = r.delete(succeed)
				}
				for range test.swaps {
					_ = r.swap(succeed)
				}
				time.Sleep(stall)
				return test.err
			})
			if got := r.hiddenAfterStall.Load(); got != test.hidden {
				t.Errorf("%d are counted", got)
			}
		})
	}
}
