package s3

import (
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
)

// tellSalvages must follow the read that it speaks for, so that it knows of every salvage which that has met.
func (q *request) tellSalvages() {
	if mark := q.Backend.Config().SalvageMark(); mark != 0 {
		q.set(extension.SalvagedHeader, strconv.FormatUint(mark, 10))
	}
}

// markHistory is for a key that may read everything, as a backup's may. It must come before the config is read for tellHistory.
func (q *request) markHistory() error {
	if !q.query.Has(extension.MarkParam) || !q.access.Admin && !q.access.ReadsAll {
		return nil
	}
	return q.Backend.MarkHistory()
}

// tellHistory lets a backup find out that every disk has gone back, of which the cluster itself knows nothing.
// latest must be no older than the request.
func (q *request) tellHistory(latest *config.Config) {
	q.set(extension.HistoryHeader, latest.Point().String())
	q.set(extension.LastingHeader, "true")
	if other := latest.Site.Source.Cluster; other != 0 {
		q.set(extension.TwinHeader, strconv.FormatUint(other, 10))
	}
	since, ok := config.ParsePoint(q.query.Get(extension.SinceParam))
	if !ok || since.Cluster != latest.Cluster.Random {
		return
	}
	if !latest.HasMarksOf(since) {
		q.set(extension.WentBackHeader, "true")
	}
	switch own := latest.BreakAfter(since.Version); {
	case own == config.Broken, latest.AcceptedLossAfter(since.Version):
		q.set(extension.BreakHeader, extension.BreakLost)
	case own == config.Doubted:
		q.set(extension.BreakHeader, extension.BreakDoubted)
	}
}
