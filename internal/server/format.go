package server

import (
	"fmt"

	"baton.example/baton/internal/proto/config"
)

// checkFormat refuses a server whose program is older than the cluster's format, and so would drop fields from the
// records that it passes on. Only a drained server that was paused or cut off while the format rose can be one.
func checkFormat(cfg *config.Config, sender config.ServerID, boot config.Version) error {
	s := cfg.Server(sender)
	if s == nil || boot > s.Boot || s.Formats.Newest >= cfg.Format {
		return nil
	}
	return fmt.Errorf("the cluster has format %d, and %s speaks %v", cfg.Format, s.Name, s.Formats)
}
