package lifecycle

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/pace"
)

// rowsPerStep is how many rows the uncoverer reads before it looks at their heads.
const rowsPerStep = 512

// uncoverer finds the versions that lie under no head, and gives them a delete marker again (rule V16).
// A program of format 5 may have taken their marker for a lone one.
type uncoverer struct {
	Options
	// searched has this server's homePlace in each route of a bucket, as of its last whole search.
	searched map[record.BucketID][]int
}

// homePlace returns a server's index among a route's owners, or -1 if it is none or stands in.
// Another owner's loan changes nothing: that owner searches its own keys when it is back, or its successor does.
// So a redeploy does not have every row read again for each loan and each hand-back.
func homePlace(r *config.Route, self config.ServerID) int {
	if r.Borrows(self) {
		return -1
	}
	return placeIn(r, self).index
}

func (u *uncoverer) pass() (err error) {
	cfg, searched := u.Feed.Current(), map[record.BucketID][]int{}
	for _, id := range u.Owner.Held() {
		r := cfg.Route(id)
		if r == nil || r.VersionedFrom == 0 || cfg.Site.Standby {
			continue
		}
		b := cfg.Bucket(r.Span.Bucket)
		if _, met := searched[b.ID]; met || b.Restoring {
			continue
		}
		var places []int
		for _, ref := range b.Routes {
			places = append(places, homePlace(cfg.Route(ref.ID), u.Owner.Self))
		}
		if !slices.Equal(places, u.searched[b.ID]) {
			if failure := u.search(cfg, b.ID); failure != nil {
				err, places = failure, nil
			}
		}
		searched[b.ID] = places
	}
	u.searched = searched
	return err
}

func (u *uncoverer) search(cfg *config.Config, bucket record.BucketID) (failure error) {
	for from := record.RowsPrefix(""); from != "" && !u.Tasks.Stopped(); {
		keys, next, err := u.keysWithRows(record.Key{Bucket: bucket, Name: from})
		for _, k := range pace.Paced(u.Owner.Store.Pacer, pace.Chore, keys) {
			if cfg.InCharge(k) == u.Owner.Self {
				failure = cmp.Or(u.check(k), failure)
			}
		}
		from, failure = next, cmp.Or(err, failure)
	}
	return failure
}

// keysWithRows returns the files that some rows here hold versions of, and the name of the next row, or "".
func (u *uncoverer) keysWithRows(from record.Key) (keys []record.Key, next string, _ error) {
	left := rowsPerStep
	err := u.Owner.LocalEntries(from, func(row *record.Entry) bool {
		switch {
		case !record.IsRow(row.Key.Name):
			return false
		case left == 0:
			next = row.Key.Name
			return false
		case row.Record.HasVersion():
			keys = append(keys, row.Key.OfBytes())
		}
		left--
		return true
	})
	return slices.Compact(keys), next, err
}

func (u *uncoverer) check(k record.Key) error {
	if head, err := u.Owner.LocalEntry(k, false); err != nil || head.Record.HasVersion() {
		return err
	}
	marked, err := u.Files.Uncover(k)
	if marked {
		u.Log.Warn("hidden versions of a key are back, under a new delete marker", "bucket", k.Bucket)
	}
	return err
}
