package owner

import (
	"slices"
	"strings"

	"baton.example/baton/internal/proto/record"
)

// Only a key's record shows whether a Complete that died had written its file. So a tombstone is kept for as long as an upload
// to its key is claimed. A claim that came before the tombstone is from before the same floor, so every owner has it.

// hasClaim reports whether this server holds a claimed upload to a key, or cannot tell.
func (o *Owner) hasClaim(k record.Key) (found bool) {
	if record.Internal(k.Name) {
		return false
	}
	prefix := record.UploadsOf(k.Name)
	err := o.Store.Entries(record.Key{Bucket: k.Bucket, Name: prefix}, func(e *record.Entry) bool {
		ours := strings.HasPrefix(e.Key.Name, prefix)
		found = ours && record.UploadStateOf(&e.Record).Claimed()
		return ours && !found
	})
	return found || err != nil
}

// passOnIfClaimed stamps such a tombstone with its reader's floor, or the reader would leave it out.
func (s *scan) passOnIfClaimed(e *record.Entry) {
	if e.Record.IsKept() || e.Record.Ballot.IsZero() {
		return
	}
	i := slices.IndexFunc(s.spans, func(span record.Span) bool { return span.Has(e.Key) })
	if i >= 0 && e.Record.Stamp < s.under[i].Floor && s.owner.keeps(e.Key) {
		e.Record.Stamp = s.under[i].Floor
	}
}
