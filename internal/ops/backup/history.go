package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// history is where a cluster stands.
type history struct {
	Point    string `json:"point"`              // as in extension.HistoryHeader
	Salvages string `json:"salvages,omitempty"` // as in extension.SalvagedHeader
}

func (h history) cluster() uint64 {
	point, _ := config.ParsePoint(h.Point) // an empty point has the id 0
	return point.Cluster
}

// breakFrom says why a cluster may have lost files since an earlier history, or returns "".
// It is only an alarm: the files of a break that nobody notices are kept as long as deleted ones.
func (h history) breakFrom(earlier history, answer http.Header) string {
	switch {
	case earlier.Point == "":
		return ""
	case h.cluster() != earlier.cluster():
		return "this is another cluster"
	case answer.Get(extension.WentBackHeader) != "":
		return "the cluster has gone back to earlier disks"
	case h.Salvages != earlier.Salvages:
		return "the cluster has been salvaged"
	case answer.Get(extension.BreakHeader) == extension.BreakDoubted:
		return "the cluster cannot prove that it has lost nothing, as after a power cut"
	case answer.Get(extension.BreakHeader) != "":
		return "the cluster has been salvaged, has lost disks, or has accepted a loss as a standby"
	}
	return ""
}

// sighting is one answer of a cluster about itself.
type sighting struct {
	history
	buckets []string
	broke   string // since the history that was asked about
}

func sight(ctx context.Context, cluster *remote.Store, earlier history) (sighting, error) {
	return sightWith(ctx, cluster, earlier, url.Values{})
}

// markAndSight first leaves a mark in the cluster's history, which any rollback to an earlier time undoes.
func markAndSight(ctx context.Context, cluster *remote.Store, earlier history) (sighting, error) {
	return sightWith(ctx, cluster, earlier, url.Values{extension.MarkParam: {""}})
}

func sightWith(ctx context.Context, cluster *remote.Store, earlier history, query url.Values) (sighting, error) {
	query.Set(extension.SinceParam, earlier.Point)
	buckets, header, err := cluster.Buckets(ctx, query)
	if err != nil {
		return sighting{}, fmt.Errorf("listing the cluster's buckets: %w", err)
	}
	s := sighting{history: history{header.Get(extension.HistoryHeader), header.Get(extension.SalvagedHeader)}}
	if s.Point == "" {
		return s, errors.New("--cluster names a store that is not Baton, or whose servers must be upgraded first")
	}
	s.broke = s.breakFrom(earlier, header)
	for _, b := range buckets {
		s.buckets = append(s.buckets, b.Name)
	}
	return s, nil
}

// breakSince returns the first break that the cluster has had since any of the histories, or "".
func breakSince(ctx context.Context, cluster *remote.Store, histories ...history) (string, error) {
	for _, h := range histories {
		if s, err := sight(ctx, cluster, h); err != nil || s.broke != "" {
			return s.broke, err
		}
	}
	return "", nil
}

// breakSinceBase goes by the end of each of the base's shards, unless the base has told of a break between those.
func (c *creation) breakSinceBase(ctx context.Context) (string, error) {
	histories := []history{c.base.History}
	switch {
	case c.plan.Base != "" && c.base.Name == "":
		return "the snapshot before it cannot be read", nil
	case !c.base.SpansBreak:
		histories = append(histories, c.base.ends...)
	}
	return breakSince(ctx, c.Cluster, slices.Compact(histories)...)
}

// exportTries lets a backup find an upgraded server during a rolling upgrade. The others answer with XML.
const exportTries = 64

func fetchExport(ctx context.Context, cluster *remote.Store) (_ *api.Export, err error) {
	ask := remote.Call{Method: http.MethodGet, Query: url.Values{extension.ExportParam: {""}}}
	for range exportTries {
		var answer *http.Response
		answer, err = cluster.Do(ctx, ask)
		if remote.HasCode(err, "AccessDenied") {
			return nil, errors.New("a backup needs a key that may read every bucket: baton key create NAME --read-all")
		} else if err != nil {
			return nil, fmt.Errorf("exporting the cluster's teams: %w", err)
		}
		var export api.Export
		if err = errors.Join(json.NewDecoder(answer.Body).Decode(&export), answer.Body.Close()); err == nil {
			return &export, nil
		}
	}
	return nil, fmt.Errorf("no server exports the cluster's teams: %w", err)
}
