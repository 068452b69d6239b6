package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// PromisedRefusal is the longest that the store may refuse a key.
const PromisedRefusal = 60 * time.Second

// Check decides whether the history keeps every promise: each key behaves like one register that changes at a single
// instant within each write, no abandoned write undoes a later one, versions agree with that order, listings agree with it for each key, and no key was
// refused for longer than maxRefusal. Nothing may be added while it runs.
func (h *History) Check(maxRefusal time.Duration) Report {
	var timelines []*timeline
	report := Report{Listings: len(h.listings)}
	h.keys.Range(func(key, found any) bool {
		log := found.(*keyLog)
		timelines = append(timelines, &timeline{key: key.(Key), events: slices.Clip(log.events), versions: log.versions})
		report.Operations += len(log.events)
		return true
	})
	slices.SortFunc(timelines, func(a, b *timeline) int { return a.key.compare(b.key) })
	report.Keys = len(timelines)
	for i := range h.listings {
		report.Add(h.listings[i].spread(timelines))
	}
	for _, t := range timelines {
		t.check(&report)
	}
	if r := report.LongestRefusal; r.Length > maxRefusal {
		report.Add(&Violation{Fault: LongRefusal, Key: r.Key,
			Why: fmt.Sprintf("no answer for %v from %v on, and the limit is %v", r.Length, r.From, maxRefusal)})
	}
	return report
}

func (k Key) compare(o Key) int {
	return cmp.Or(cmp.Compare(k.Bucket, o.Bucket), cmp.Compare(k.Name, o.Name))
}

// timeline is everything that is known about one key.
type timeline struct {
	key      Key
	events   []event
	versions []string
}

func (t *timeline) check(report *Report) {
	byStart := make([]*event, len(t.events))
	conditional := false
	for i := range t.events {
		e := &t.events[i]
		byStart[i] = e
		conditional = conditional || e.condition != Always
		if e.writes() && e.outcome.Undecided() {
			report.Unknown++
		}
		if e.version != 0 {
			report.Versioned++
		}
	}
	slices.SortStableFunc(byStart, func(a, b *event) int { return cmp.Compare(a.start, b.start) })
	if r := t.longestRefusal(byStart); r.Length > report.LongestRefusal.Length {
		report.LongestRefusal = r
	}

	// One violation for each key is enough: the later checks would mostly repeat it.
	lifetimes, v := t.lifetimes(byStart)
	if v == nil {
		v = t.checkRegister(byStart, lifetimes)
	}
	if v == nil {
		v = t.checkAbandoned(byStart, lifetimes)
	}
	if v == nil && conditional {
		v = t.checkConditions(byStart, lifetimes)
	}
	if v == nil {
		v = t.checkVersions(byStart)
	}
	report.Add(v)
}

func (t *timeline) violation(fault Fault, why string, evidence ...*event) *Violation {
	v := &Violation{Fault: fault, Key: t.key.String(), Why: why}
	evidence = slices.DeleteFunc(evidence, func(e *event) bool { return e == nil })
	slices.SortStableFunc(evidence, func(a, b *event) int { return cmp.Compare(a.start, b.start) })
	for _, e := range evidence {
		v.Evidence = append(v.Evidence, t.describe(e))
	}
	v.Evidence = slices.Compact(v.Evidence)
	return v
}
