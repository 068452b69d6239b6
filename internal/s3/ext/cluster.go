package ext

import (
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/transport"
)

// ClusterName is empty until the cluster has an id.
func ClusterName(cfg *config.Config) string {
	if cfg.Cluster.IsZero() {
		return ""
	}
	return nameOfCluster(cfg.Cluster.Random)
}

func nameOfCluster(id uint64) string { return strconv.FormatUint(id, 16) }

// RefuseMisdirected tells a routing client which cluster this is. The client may know this address from another
// cluster's routes, and that one may have the same keys.
func (s *Service) RefuseMisdirected(x *transport.Exchange) error {
	meant := x.Header(extension.ClusterHeader)
	if meant == "" {
		return nil
	}
	own := ClusterName(s.Backend.Config())
	if own == "" {
		return nil
	}
	x.Set(extension.ClusterHeader, own)
	if meant != own {
		return s3err.New(extension.StatusMisdirected, "MisdirectedRequest", "This server belongs to another cluster. Nothing has changed.")
	}
	return nil
}

// TellCluster is for a probe, which any cluster answers.
func TellCluster(x *transport.Exchange, cfg *config.Config) {
	if x.R.Header[extension.ClusterHeader] == nil || cfg.Cluster.IsZero() {
		return
	}
	x.Set(extension.ClusterHeader, ClusterName(cfg))
	if cfg.Site.Standby {
		x.Set(extension.StandbyHeader, "true")
	} else if source := promotedFrom(cfg); source != "" {
		x.Set(extension.SourceHeader, source)
		x.Set(extension.ReignHeader, strconv.FormatUint(uint64(cfg.Site.Reign), 10))
	}
}

// promotedFrom is empty unless a primary has been a standby.
func promotedFrom(cfg *config.Config) string {
	if cfg.Site.Source.Cluster == 0 {
		return ""
	}
	return nameOfCluster(cfg.Site.Source.Cluster)
}
