package bench

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// notedFrom is the least wait whose parts are kept.
	notedFrom = 5 * time.Millisecond
	// A stall shows as many slow calls that were due in one burstSpan.
	burstSpan    = 200 * time.Millisecond
	shownBursts  = 5
	shownLongest = 4
)

// story is what a caller knows of its last call, beyond the wait.
type story struct {
	began, answered time.Time // answered is when the head of the last answer came
	size            int64
	timing          string // the answer's Server-Timing
	timed           bool   // it is one of the Target's TimeOneIn
}

// slowCall is a GET or a PUT, with its wait shared out.
type slowCall struct {
	sample
	parts     Parts
	waitedFor string
}

// TimedCall is a GET or a PUT that succeeded, and was picked at random to have its wait shared out.
type TimedCall struct {
	Due   time.Time
	Kind  string
	Wait  time.Duration
	Parts Parts
}

// Parts has the milliseconds of each of PartNames.
type Parts [8]float64

// PartNames are in the order in which they pass. "late" is the generator's own delay. "outside" is the time until the
// answer's head that its server did not see: reservations, other attempts and proxies. "body" follows the head.
func PartNames() []string {
	return []string{"late", "outside", "auth", "queue", "client", "bytes", "record", "body"}
}

func explain(s sample, due time.Time, told story) slowCall {
	c, names := slowCall{sample: s}, PartNames()
	metrics, waitedFor, _ := strings.Cut(told.timing, "waited-for;desc=")
	c.waitedFor = strings.Trim(waitedFor, `"`)
	inside := 0.0
	for metric := range strings.SplitSeq(metrics, ", ") {
		name, text, _ := strings.Cut(metric, ";dur=")
		if took, err := strconv.ParseFloat(text, 64); err == nil && slices.Contains(names, name) {
			c.parts[slices.Index(names, name)] = took
			inside += took
		}
	}
	c.parts[0] = milliseconds(told.began.Sub(due))
	c.parts[1] = milliseconds(told.answered.Sub(told.began)) - inside
	c.parts[len(names)-1] = milliseconds(due.Add(s.wait).Sub(told.answered))
	return c
}

func (p Parts) String() string {
	var words []string
	for i, name := range PartNames() {
		if p[i] >= 0.5 {
			words = append(words, fmt.Sprintf("%s %.0f", name, p[i]))
		}
	}
	return strings.Join(words, ", ")
}

// Explain shows how the waits of the GETs and PUTs that were due in a span grow with their sizes, and where the slowest
// thousandth spent theirs. Times count from origin.
func (r *Result) Explain(origin, from, to time.Time) string {
	within := func(s *sample) bool {
		return getOrPut(s) && s.due >= from.Sub(r.Began) && s.due < to.Sub(r.Began)
	}
	slow := slices.DeleteFunc(slices.Clone(r.slow), func(c slowCall) bool { return !within(&c.sample) })
	slices.SortFunc(slow, func(a, b slowCall) int { return cmp.Compare(b.wait, a.wait) })
	slow = slow[:min(len(slow), summarize(r.samples, within).Count/1000+1)]

	lines := append(bySize(r.samples, within), "", fmt.Sprintf("The slowest %d calls, in ms:", len(slow)))
	lines = append(lines, meansByKind(slow)...)
	lines = append(lines, "  most were due at "+bursts(slow, origin.Sub(r.Began)))
	for _, c := range slow[:min(len(slow), shownLongest)] {
		lines = append(lines, strings.TrimSuffix(fmt.Sprintf("  %.0f at %+.2fs, %v of %s: %v; %s",
			milliseconds(c.wait), (c.due-origin.Sub(r.Began)).Seconds(), c.class, humanize.Bytes(uint64(c.size)),
			c.parts, c.waitedFor), "; "))
	}
	return strings.Join(lines, "\n")
}

// sizeClass is the least of 16 KiB, 64 KiB, 256 KiB and so on that holds a size.
func sizeClass(size int32) uint64 {
	return 1 << max(14, (bits.Len32(uint32(max(size, 1)-1))+1)&^1)
}

func bySize(samples []sample, within func(*sample) bool) []string {
	lines := []string{WaitsHeading}
	for c := range classHotPut + 1 {
		for size := sizeClass(0); size <= maxSize; size *= 4 {
			w := summarize(samples, func(s *sample) bool { return s.class == c && sizeClass(s.size) == size && within(s) })
			if w.Count > 0 {
				lines = append(lines, w.Row(fmt.Sprintf("%v to %s", c, humanize.IBytes(size))))
			}
		}
	}
	return lines
}

func meansByKind(slow []slowCall) (lines []string) {
	for kind := range classes {
		calls := slices.DeleteFunc(slices.Clone(slow), func(c slowCall) bool { return c.class != kind })
		if len(calls) == 0 {
			continue
		}
		var mean Parts
		for _, c := range calls {
			for i := range mean {
				mean[i] += c.parts[i] / float64(len(calls))
			}
		}
		slices.SortFunc(calls, func(a, b slowCall) int { return cmp.Compare(a.size, b.size) })
		lines = append(lines, fmt.Sprintf("  %d of %v, median %s: %v",
			len(calls), kind, humanize.Bytes(uint64(calls[len(calls)/2].size)), mean))
	}
	return lines
}

// bursts names the spans in which most of the calls were due, each with its count.
func bursts(slow []slowCall, origin time.Duration) string {
	counts := map[time.Duration]int{}
	for _, c := range slow {
		counts[(c.due-origin).Round(burstSpan)]++
	}
	times := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(times, func(a, b time.Duration) int { return counts[b] - counts[a] })
	var words []string
	for _, at := range times[:min(len(times), shownBursts)] {
		words = append(words, fmt.Sprintf("%+.1fs (%d)", at.Seconds(), counts[at]))
	}
	return strings.Join(words, ", ")
}
