package records

import (
	"errors"
	"fmt"
	"maps"

	"baton.example/baton/internal/proto/record"
)

func readTable[R any, P row[R], K comparable](s *Store, t table, name func([]byte) K, failure *error) map[K]R {
	all := map[K]R{}
	*failure = errors.Join(*failure, scanRows[R, P](t.all(s.index), func(key []byte, r *R) bool {
		all[name(key)] = *r
		return true
	}))
	return all
}

// audit derives from the entries and the chunks all that the store keeps up step by step, and compares.
func audit(s *Store) (err error) {
	keyOf := func(key []byte) record.Key {
		k, _ := parseKey(key)
		return k
	}
	live := map[segmentID]int64{}
	count := func(k record.Key, p place) {
		if p.Len > 0 {
			live[p.segment()] += int64(p.Len) + int64(len(k.Name)) + moveOverhead
		}
	}
	for key, p := range readTable[place](s, chunks, func(key []byte) string { return string(key) }, &err) {
		count(keyOf([]byte(key)), p)
	}
	wanted, tombstoneRows := map[record.Key]bool{}, map[record.Key]tombstoneRow{}
	sized := map[record.BucketID]sizeRow{}
	for k, r := range readTable[entryRow](s, entries, keyOf, &err) {
		was := sized[k.Bucket]
		if r.Record.Live {
			sized[k.Bucket] = sizeRow{Files: was.Files + 1, Bytes: was.Bytes + r.Record.Size, Records: was.Records + onDisk(&r.Record)}
		}
		count(k, r.Body)
		if r.lostBody() {
			wanted[k] = true
		}
		if r.forgettableFrom() > 0 {
			tombstoneRows[k] = tombstoneRow{r.forgettableFrom(), r.Seq}
		}
	}
	segmentRows := readTable[segmentRow](s, segments, func(key []byte) segmentID { return segmentID(numberOf(key)) }, &err)
	maps.DeleteFunc(segmentRows, func(_ segmentID, r segmentRow) bool { return r.Live == 0 })
	for what, ok := range map[string]bool{
		"sizes":      maps.Equal(s.sizes.rows, sized),
		"tombstones": maps.Equal(readTable[tombstoneRow](s, tombstones, keyOf, &err), tombstoneRows),
		"wants":      maps.EqualFunc(readTable[missingRow](s, missingRows, keyOf, &err), wanted, func(missingRow, bool) bool { return true }),
		"live bytes": maps.EqualFunc(segmentRows, live, func(r segmentRow, n int64) bool { return r.Live == n }),
	} {
		if !ok {
			err = errors.Join(err, fmt.Errorf("audit: wrong %s", what))
		}
	}
	return err
}
