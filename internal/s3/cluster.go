package s3

import (
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
)

// clusterName is empty until the cluster has an id.
func clusterName(cfg *config.Config) string {
	if cfg.Cluster.IsZero() {
		return ""
	}
	return nameOfCluster(cfg.Cluster.Random)
}

func nameOfCluster(id uint64) string { return strconv.FormatUint(id, 16) }

// refuseMisdirected tells a routing client which cluster this is. The client may know this address from another
// cluster's routes, and that one may have the same keys.
func (q *request) refuseMisdirected() error {
	meant := q.header(extension.ClusterHeader)
	if meant == "" {
		return nil
	}
	own := clusterName(q.Backend.Config())
	if own == "" {
		return nil
	}
	q.set(extension.ClusterHeader, own)
	if meant != own {
		return &apiError{extension.StatusMisdirected, "MisdirectedRequest", "This server belongs to another cluster. Nothing has changed."}
	}
	return nil
}

// tellCluster is for a probe, which any cluster answers.
func (q *request) tellCluster(cfg *config.Config) {
	if q.r.Header[extension.ClusterHeader] == nil || cfg.Cluster.IsZero() {
		return
	}
	q.set(extension.ClusterHeader, clusterName(cfg))
	if cfg.Site.Standby {
		q.set(extension.StandbyHeader, "true")
	} else if source := promotedFrom(cfg); source != "" {
		q.set(extension.SourceHeader, source)
		q.set(extension.ReignHeader, strconv.FormatUint(uint64(cfg.Site.Reign), 10))
	}
}

// promotedFrom is empty unless a primary has been a standby.
func promotedFrom(cfg *config.Config) string {
	if cfg.Site.Source.Cluster == 0 {
		return ""
	}
	return nameOfCluster(cfg.Site.Source.Cluster)
}
