package changes

import (
	"cmp"
	"sort"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

const resyncPage = 1000

// Resync lists a range that a pass has named, with the sequencers that passes give.
func (s *Service) Resync(c access.Caller, req api.Resync) (*api.Resynced, error) {
	span := record.Span(req.Range)
	if span.Bucket == 0 {
		return nil, coord.ErrNoSuchBucket
	}
	scope, err := scopeOf(c.Key, config.TimeOf(s.records.Now()), api.Follow{Prefix: req.Prefix}, span.Bucket)
	if err != nil {
		return nil, err
	}
	// This server may not have heard of the bucket, or of the split that made the range.
	if routes := s.records.Config().RoutesIn(span); len(routes) == 0 || routes[0].Span.From != span.From {
		if _, err := s.records.Latest(); err != nil {
			return nil, err
		}
	}
	// A standby is listed by its source's ranges, which may begin inside one of its own routes.
	routes := span
	if b := s.records.Config().Bucket(span.Bucket); b.IsForWorkers() && !c.Worker {
		return nil, access.ErrDenied
	} else if b != nil {
		later := sort.Search(len(b.Routes), func(i int) bool { return b.Routes[i].From > span.From })
		routes.From = b.Routes[later-1].From
	}
	page, err := s.records.Metered(c.Listing).ListByID(span.Bucket, coord.Selection{
		Prefix: scope.Prefix, From: max(string(req.From), scope.Prefix), Limit: resyncPage,
		Spans: []record.Span{routes}, Markers: true,
	})
	if err := cmp.Or(err, s.gate.Pass(c).Allows(0, access.SignIn)); err != nil {
		return nil, err
	}
	answer := &api.Resynced{Files: make([]api.FileChange, 0, len(page.Files)), Salvages: s.records.Config().SalvageMark()}
	for _, f := range page.Files {
		if key := (record.Key{Bucket: span.Bucket, Name: f.Name}); span.Has(key) && scope.Has(key) {
			answer.Files = append(answer.Files, shown(s.records.Config(), c.Worker, changeOf(key, &f.Record), &f.Record))
		}
	}
	if !page.Last {
		answer.Next = []byte(page.Next)
	}
	return answer, nil
}
