package api

import "baton.example/baton/internal/proto/config"

// CommandLimit takes a SetLimit, and answers with a LimitSet.
const CommandLimit = "limit"

// SetLimit changes what a bucket may use each second. Nil keeps a limit, and zero lifts it.
type SetLimit struct {
	Bucket string `json:"bucket"`
	Calls  *int64 `json:"calls,omitempty"`
	Bytes  *int64 `json:"bytes,omitempty"`
}

// OnlyShows reports whether the order changes nothing.
func (s SetLimit) OnlyShows() bool { return s.Calls == nil && s.Bytes == nil }

// Arguments implements Logged.
func (s SetLimit) Arguments() (string, bool) {
	return s.Bucket + limitText("calls", s.Calls) + limitText("bytes", s.Bytes), true
}

// Limit is a config.Limit.
type Limit struct {
	Calls int64 `json:"calls"`
	Bytes int64 `json:"bytes"`
}

// LimitSet is the controller's answer to a SetLimit.
type LimitSet struct {
	Limit
	Version config.Version `json:"version"` // a config that has it
}

// Totals is a record.Totals.
type Totals struct {
	Calls    int64 `json:"calls"`
	BytesIn  int64 `json:"bytes_in"`
	BytesOut int64 `json:"bytes_out"`
}
