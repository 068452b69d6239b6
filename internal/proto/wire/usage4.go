package wire

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// These are the messages by which programs of format 4 keep quotas. They go when no such program can be a peer.

//msgp:vartuple Held Reach HeldRoute HeldFence OldHold

// Measure asks a server what it holds of some buckets. The reply has a Held for each that it can speak for.
type Measure struct{ Buckets []record.BucketID }

// Held is one server's part of a bucket.
type Held struct {
	Bucket record.BucketID
	// Files and Bytes count its live records, which come from this Share of the bucket's hashes.
	Files, Bytes int64
	Share        float64
	Routes       []Reach
	Parts        int64 // of multipart uploads and files
	// Counts has the routes that the server has counted one by one. They may be there when the rest is not.
	Counts []HeldRoute
	// Counting says that the server is reading the bucket's records, and will have Counts when it is done.
	Counting bool
	Fences   []HeldFence
}

// HeldFence is a server's fence for one route.
type HeldFence struct {
	Route config.RouteID
	Fence record.WindowNum
}

// HeldRoute is what a server holds of one route.
type HeldRoute struct {
	Reach               Reach
	Files, Bytes, Parts int64
}

// Reach says that a server owns a window of a route, and has every record from before it.
type Reach struct {
	Route  config.RouteID
	Window record.WindowNum
}

// OldHold tells an owner of a bucket's first route of the room that one write holds for the next 3 s.
// One for no room releases the hold with its ID. The reply's OldHolds is the sum of the bucket's other holds.
type OldHold struct {
	Bucket                record.BucketID
	ID                    uint64 // random
	Files, Bytes, Records int64
	// Name is the key that the write is for. It frees so much again if the file that it replaces is still there.
	Name                                 string
	FreesFiles, FreesBytes, FreesRecords int64
	// Stored says that the sender has stored the hold itself. Programs of format 4 neither set nor read it.
	Stored bool
}
