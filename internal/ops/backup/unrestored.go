package backup

import (
	"fmt"
	"slices"
	"strings"
)

// This file keeps a snapshot of a half-restored bucket from passing for whole (rule V6).

// markSeparator is in no snapshot's name.
const markSeparator = "@"

// mark is what a bucket keeps of the snapshot that fills it. Two vaults may have snapshots of one name.
func (c *contents) mark() string { return c.Name + markSeparator + c.planID }

// hasMark reports whether a bucket's mark is this snapshot's. The mark of 0.5.0 has only the snapshot's name.
func (c *contents) hasMark(mark string) bool { return mark == c.mark() || mark == c.Name }

// covers reports whether a snapshot has all that the restore with a mark will put into a bucket. Having the bucket
// proves nothing: the snapshot may be from after the damage, or from earlier in the restore.
func (c *contents) covers(bucket, mark string) bool {
	stripes := c.buckets[bucket]
	if mark == "" || c.planID == "" || len(stripes) == 0 {
		return false
	}
	if c.hasMark(mark) {
		return true
	}
	// A shard that ran before the bucket was created has left no stripe. The lengths of all spans add up to 2^64.
	var length uint64
	for _, s := range stripes {
		if !s.Covers || s.Mark != mark {
			return false
		}
		length += s.Last - s.First + 1
	}
	return length == 0
}

func (h *head) noteRestore(s stripe) {
	if !s.Restoring {
		return
	}
	h.Restoring = s.Bucket
	if source, _, _ := strings.Cut(s.Mark, markSeparator); source != "" && !slices.Contains(h.Sources, source) {
		h.Sources = append(h.Sources, source)
	}
}

// restoreNeeding returns a snapshot that has met a restore for which h must stay, or nil.
// A restore is open until a later snapshot has met none, and has read everything. Meanwhile every snapshot stays, since
// the restore may be from another vault. After a break nothing shows whether the restore ever ended, so its source stays.
func restoreNeeding(snapshots []*head, h *head) *head {
	for _, met := range snapshots {
		if met.Restoring == "" {
			continue
		}
		if end := endOfRestore(snapshots, met); end == nil || end.Break != "" && slices.Contains(met.Sources, h.Name) {
			return met
		}
	}
	return nil
}

// endOfRestore returns the first snapshot after met that is whole or has found a break, or nil.
func endOfRestore(snapshots []*head, met *head) *head {
	for _, next := range snapshots[slices.Index(snapshots, met)+1:] {
		if next.Break != "" || next.Restoring == "" && next.Failed == 0 && next.Number > met.Number {
			return next
		}
	}
	return nil
}

// adviceAfter says what lets a prune go on, if the restore that met has found holds it up.
func adviceAfter(snapshots []*head, met *head) string {
	if end := endOfRestore(snapshots, met); end != nil {
		return fmt.Sprintf("%s found that %s, so nothing shows whether the restore ended: "+
			"check that the files are back, and then add --accept-loss", end.Name, end.Break)
	}
	return "finish the restore and make a snapshot with no failure, or else add --accept-loss"
}
