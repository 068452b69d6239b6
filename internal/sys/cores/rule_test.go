package cores

import (
	"testing"
	"time"
)

func TestTheNumberOfThreads(t *testing.T) {
	const brief, middling, long = shortWait / 2, 2 * shortWait, 2 * longWait
	for name, c := range map[string]struct {
		from int
		span time.Duration
		busy float64 // cores, if there are threads for them
		wait time.Duration
		want int
	}{
		"an idle process keeps one":                      {32, longSpan, 0, 0, 1},
		"a light load keeps two":                         {32, longSpan, 0.2, brief, 2},
		"a lull takes none away":                         {32, longSpan - shortSpan, 0, 0, 32},
		"a steady load keeps what it needs":              {32, 5 * longSpan, 2.5, brief, 4},
		"a load that has crept up gets one more":         {4, longSpan, 3.2, middling, 5},
		"a sudden load has all after two looks":          {1, 2 * shortSpan, 32, brief, 32},
		"there are never more than at the start":         {24, longSpan, 64, long, 32},
		"threads that are held up get others":            {1, shortSpan, 0.1, long, 2},
		"on a crowded machine they stay, for little CPU": {8, 5 * longSpan, 0.5, middling, 8},
	} {
		var now load
		r := rule{work: Storing, threads: c.from, most: 32}
		for now.at < c.span {
			now.at += shortSpan
			now.used += time.Duration(min(c.busy, float64(r.threads)) * float64(shortSpan))
			now.waits, now.waited = now.waits+10, now.waited+10*c.wait
			r.see(now)
		}
		if r.threads != c.want {
			t.Errorf("%s: %d threads, and not %d", name, r.threads, c.want)
		}
	}
}
