package ext

import (
	"net/http"
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/transport"
)

// TellSalvages must follow the read that it speaks for, so that it knows of every salvage which that has met.
func (s *Service) TellSalvages(x *transport.Exchange) {
	if mark := s.Backend.Config().SalvageMark(); mark != 0 {
		x.Set(extension.SalvagedHeader, strconv.FormatUint(mark, 10))
	}
}

// TellHistory lets a backup find out that every disk has gone back, of which the cluster itself knows nothing.
// latest must be no older than the request.
func TellHistory(answer http.Header, query sigv4.Query, latest *config.Config) {
	answer.Set(extension.HistoryHeader, latest.Point().String())
	answer.Set(extension.LastingHeader, "true")
	if other := latest.Site.Source.Cluster; other != 0 {
		answer.Set(extension.TwinHeader, strconv.FormatUint(other, 10))
	}
	since, ok := config.ParsePoint(query.Get(extension.SinceParam))
	if !ok || since.Cluster != latest.Cluster.Random {
		return
	}
	if !latest.HasMarksOf(since) {
		answer.Set(extension.WentBackHeader, "true")
	}
	switch own := latest.BreakAfter(since.Version); {
	case own == config.Broken, latest.AcceptedLossAfter(since.Version):
		answer.Set(extension.BreakHeader, extension.BreakLost)
	case own == config.Doubted:
		answer.Set(extension.BreakHeader, extension.BreakDoubted)
	}
}
