package groups

import (
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/record"
)

const (
	// EraMargin is added to grace before an era closes. It lets the report of an upload arrive.
	EraMargin = 3 * time.Second
	// longestUpload is how long an upload can keep its era open, and so hold up the sweep.
	longestUpload = 24 * time.Hour
	// A server that is down keeps its eras open for longestPause, since its uploads may yet go on, or for one part in pauseShare of erase-within.
	longestPause = 10 * time.Minute
	pauseShare   = 4
	// eraSamples is about how many samples an eraDelay keeps.
	eraSamples = 8
)

// eraDelay remembers which era was the present one a while ago.
type eraDelay struct {
	samples []eraSample // those that are not old enough yet, oldest first
	old     record.Era
}

type eraSample struct {
	at  time.Duration
	era record.Era
}

// advance notes the present era, and updates old to one that had begun at least span ago.
func (e *eraDelay) advance(present record.Era, now, span time.Duration) {
	for len(e.samples) > 0 && now-e.samples[0].at >= span {
		e.old, e.samples = e.samples[0].era, e.samples[1:]
	}
	if len(e.samples) == 0 || now-e.samples[len(e.samples)-1].at >= span/eraSamples {
		e.samples = append(e.samples, eraSample{now, present})
	}
}

// CloseEras closes the eras in which no running upload began. A closed era matters only to the windows that are
// fixed after it (rules B2 and B5), so eras close only in a change that fixes a window, and an idle cluster writes nothing.
func (d *Draft) CloseEras() {
	t, span := d.tracker, d.Config.Settings.GracePeriod()+EraMargin
	t.recentEra.advance(d.Config.Era(), d.Elapsed, span)
	t.ancientEra.advance(d.Config.Era(), d.Elapsed, span+longestUpload)
	if len(d.Delta.Fix) == 0 {
		return
	}
	open, patience := t.recentEra.old, min(longestPause, d.Config.Settings.EraseDeadline()/pauseShare)
	for s := range d.Config.Servers() {
		b, reported := d.Term.Heartbeats.Last(s)
		if d.Health[s.ID] == place.Down && (s.Leaves != 0 || d.Elapsed-d.Term.Servers[s.ID].DownSince >= patience) {
			continue
		}
		if !reported {
			open = 0 // it may be uploading in any era
			continue
		}
		// A server whose config lags makes its next blob in an old era.
		open = min(open, record.Era(b.Furthest.Config))
		if b.OldestEra != 0 {
			open = min(open, b.OldestEra)
		}
	}
	open = max(open, t.ancientEra.old)
	if open > d.Config.OpenEra {
		d.Delta.OpenEra = open
	}
}
