package history

import (
	"cmp"
	"slices"
)

func (t *timeline) version(e *event) string { return t.versions[e.version-1] }

// checkVersions checks that versions and values match one to one, and that versions never go back in time.
func (t *timeline) checkVersions(byStart []*event) *Violation {
	byStart = slices.DeleteFunc(slices.Clone(byStart), func(e *event) bool { return e.version == 0 || e.outcome != OK })
	byEnd := slices.Clone(byStart)
	slices.SortStableFunc(byEnd, func(a, b *event) int { return cmp.Compare(a.end, b.end) })

	byVersion, byValue := map[string]*event{}, map[Value]*event{}
	var highest *event // among those that ended before e began
	for _, e := range byStart {
		for ; len(byEnd) > 0 && byEnd[0].end < e.start; byEnd = byEnd[1:] {
			if highest == nil || t.version(byEnd[0]) > t.version(highest) {
				highest = byEnd[0]
			}
		}
		if highest != nil && t.version(e) < t.version(highest) {
			return t.violation(VersionOrder, "a later operation has a lower version", highest, e)
		}
		if other := byVersion[t.version(e)]; other != nil && other.value != e.value {
			return t.violation(TwoWinners, "one version names two values", other, e)
		}
		if other := byValue[e.value]; other != nil && e.value != Absent && t.version(other) != t.version(e) {
			return t.violation(VersionOrder, "one put has two versions", other, e)
		}
		byVersion[t.version(e)], byValue[e.value] = e, e
	}
	return nil
}
