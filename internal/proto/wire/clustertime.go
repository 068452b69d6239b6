package wire

import "baton.example/baton/internal/proto/config"

// ClusterTime is one process's reading of the cluster's time.
type ClusterTime struct {
	Now config.Time
	// Generation rises whenever a controller sets the time, and a reading of a later generation overrules one of an earlier.
	// It is 0 while the time is only a guess, because too few clocks have been heard.
	Generation uint64
}

// AskTime asks a server for its ClusterTime.
type AskTime struct{}
