package api

import (
	"time"

	"baton.example/baton/internal/proto/record"
)

// Salvage gives up on servers for good, and makes the routes that have lost two owners serve what is left.
// A server that came back with an empty disk need not be named.
type Salvage struct {
	Servers []string `json:"servers"`
	Confirm bool     `json:"confirm"` // without it nothing changes
}

// Salvaged says what a Salvage may lose.
type Salvaged struct {
	Servers []string    `json:"servers"`
	Routes  []LostRoute `json:"routes"`
	Groups  []LostGroup `json:"groups"`
	Done    bool        `json:"done"`
	// Left are the routes that refuse requests, and that this salvage does not free.
	Left Stopped `json:"left"`
}

// LostRoute is a route that can never have a quorum again. Unless its Survivor has them, it loses
// the writes and deletions made from Since on.
type LostRoute struct {
	Bucket   string    `json:"bucket"`
	From     uint64    `json:"from"`
	To       uint64    `json:"to"`
	Bytes    int64     `json:"bytes"` // as last reported to this controller
	Since    time.Time `json:"since"`
	Survivor string    `json:"survivor,omitempty"`
	// Everything means that no server is known to have what was written before Since either.
	Everything bool `json:"everything"`
	// RestoredFrom are the servers whose rolled-back disks are used in that case. Files deleted since those copies were made return.
	RestoredFrom []string `json:"restored_from,omitempty"`
}

// LostGroup is a group with more than one fault. It loses the blobs that none of its Survivors has.
type LostGroup struct {
	Group     record.GroupID `json:"group"`
	Bytes     int64          `json:"bytes"`     // as last reported to this controller
	Survivors []string       `json:"survivors"` // of those that have copies
	// In a wide group, a coded blob needs ShardsNeeded, and the survivors have held ShardsLeft.
	ShardsLeft   int `json:"shards_left,omitempty"`
	ShardsNeeded int `json:"shards_needed,omitempty"`
}
