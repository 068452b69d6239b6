package history

import (
	"fmt"
	"slices"
	"strings"
)

// spread turns the listing into one read of each key in its range. The timelines are sorted by key.
func (l *Listing) spread(timelines []*timeline) *Violation {
	if l.Truncated && len(l.Entries) == 0 {
		return nil
	}
	first := Key{l.Bucket, max(l.Prefix, l.After+"\x00")}
	i, _ := slices.BinarySearchFunc(timelines, first, func(t *timeline, k Key) int { return t.key.compare(k) })
	rest := l.Entries
	for _, t := range timelines[i:] {
		if t.key.Bucket != l.Bucket || !strings.HasPrefix(t.key.Name, l.Prefix) || l.Truncated && len(rest) == 0 {
			break
		}
		value := Absent
		if len(rest) > 0 && rest[0].Name <= t.key.Name {
			if rest[0].Name < t.key.Name {
				break
			}
			value, rest = rest[0].Value, rest[1:]
		}
		t.events = append(t.events, event{kind: listed, start: l.Start, end: l.End, value: value})
	}
	if len(rest) == 0 {
		return nil
	}
	return &Violation{Fault: BadListing, Key: Key{l.Bucket, rest[0].Name}.String(),
		Why: "it was listed twice, out of order or out of range, or nobody wrote it",
		Evidence: []string{fmt.Sprintf("%.6fs to %.6fs  LIST with prefix %q after %q",
			l.Start.Seconds(), l.End.Seconds(), l.Prefix, l.After)}}
}
