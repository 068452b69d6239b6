package lifecycle

import "baton.example/baton/internal/proto/record"

// mostLoneTags bounds the rows of one pass.
const mostLoneTags = 16384

// announceLoneTags is rule T4. It goes on after a route has left, since the new owners may not have noted the row.
func (o Options) announceLoneTags() error {
	rows, err := o.Owner.Store.LoneTags(mostLoneTags)
	writeEach(o, rows, func(row record.Digest) {
		// A standby's rows get all their tags without a head, and only its workers may write one.
		cfg := o.Feed.Current()
		isMoot := cfg.Site.Standby || row.Key.Bucket <= cfg.LastBucket && cfg.Bucket(row.Key.Bucket) == nil
		if isMoot || o.Files.AnnounceTags(row.Key) == nil {
			o.Owner.Store.DropLoneTags(row)
		}
	})
	return err
}
