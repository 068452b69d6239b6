package wire

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// Hints asks a server for the hints that its change log has after a cursor.
type Hints struct {
	Config config.Version // the server must have it
	Scope  record.Scope
	// After is zero for a consumer that has never read this log. FromHead passes over all that the log has so far.
	After    record.Position
	FromHead bool
}

// HintsReply is one page of a log's hints.
type HintsReply struct {
	Hints  []record.Hint
	Cursor record.Position
	AtHead bool
	// Restarted says that the log could not go on from After. Gap then replaces the consumer's (rule F4): it is zero
	// if the log was read from its first line, and else a config version that has the stamp of every missed line.
	Restarted bool
	Gap       config.Version
	// Proven is the sender's, by its own config.
	Proven config.Version
}
