package backup

import (
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/remote"
)

func TestOtherBytesOfTheSameSecondAreOlderOnlyIfThatHadEnded(t *testing.T) {
	present := remote.Listed{Look: remote.Look{ETag: "other", Modified: 7}, Changed: 7e9}
	same(t, "a ripe entry is later", (&entry{ETag: "a", Modified: 7}).isLaterThan(present), true)
	same(t, "an unripe one is", (&entry{ETag: "a", Modified: 7, Unripe: true}).isLaterThan(present), false)
	same(t, "a version is", (&entry{ETag: "a", Modified: 7, Version: "v"}).isLaterThan(present), false)
}

func TestASaveOnAWholeHistoryLeavesNothingToRestore(t *testing.T) {
	etag := func(digit rune) string { return strings.Repeat(string(digit), 32) }
	e := entryOf([]entry{{ETag: etag('1')}, {ETag: etag('2')}})
	for has, lacks := range map[string]bool{"12a": false, "12ab": false, "1a": true, "2a": true, "1a2": true, "12a1": true} {
		var l listed
		for _, digit := range has {
			l.versions = slices.Insert(l.versions, 0, remote.Version{ID: string(digit), ETag: etag(digit)})
			l.versions[0].XMLName.Local = "Version"
		}
		l.Look = l.versions[0].Look()
		same(t, has+" lacks some", l.lacksSomeOf(e), lacks)
	}
}
