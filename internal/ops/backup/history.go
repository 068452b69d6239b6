package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"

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
func (h history) breakFrom(earlier history, wentBack bool) string {
	switch {
	case earlier.Point == "":
		return ""
	case h.cluster() != earlier.cluster():
		return "this is another cluster"
	case wentBack:
		return "the cluster has gone back to earlier disks"
	case h.Salvages != earlier.Salvages:
		return "the cluster has been salvaged"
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
	buckets, header, err := cluster.Buckets(ctx, url.Values{extension.SinceParam: {earlier.Point}})
	if err != nil {
		return sighting{}, fmt.Errorf("listing the cluster's buckets: %w", err)
	}
	s := sighting{history: history{header.Get(extension.HistoryHeader), header.Get(extension.SalvagedHeader)}}
	if s.Point == "" {
		return s, errors.New("--cluster names a store that is not Baton, or whose servers must be upgraded first")
	}
	s.broke = s.breakFrom(earlier, header.Get(extension.WentBackHeader) != "")
	for _, b := range buckets {
		s.buckets = append(s.buckets, b.Name)
	}
	return s, nil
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
	return nil, fmt.Errorf("no server exports the cluster's teams, as none of 0.4.0 does: %w", err)
}
