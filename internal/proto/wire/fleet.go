package wire

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// Fleet is what the controller tells every server about the others. It is only advice.
type Fleet struct {
	// Down are the servers that it does not hear, but for those that have left.
	Down []config.ServerID `msg:",omitempty"`
	// Short are those whose zones are nearly full, so that their copies should be coded without waiting for code-after.
	Short []config.ServerID `msg:",omitempty"`
	// Cramped are those whose records are filling the first disk while other disks have room, so that small files should be blobs.
	Cramped []config.ServerID `msg:",omitempty"`
	// Unjudged says that the controller is too new to know of every server whether it is down.
	Unjudged bool `msg:",omitempty"`
}

// ShardRoom asks a holder whether a coder may send it a shard of this Size now. The answer is OK or Full.
type ShardRoom struct {
	Group record.GroupID
	Size  int
}

// PingFor asks the receiver to ping some servers that do not answer the sender. Has says which of them answered soon.
type PingFor struct {
	Servers []config.ServerID
}
