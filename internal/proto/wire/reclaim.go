package wire

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple Question Finding RouteFinding FileHold

// Inspect is a query of many keys, which asks only what reclaiming needs to know. It is admitted as a Query is.
type Inspect struct {
	Routes    []Under
	Questions []Question
	// Sweep says that each route's window is its floor, which the owner must make its mark before it reads (rule B5).
	Sweep bool
}

// Question asks whether a key's record names some blobs, and whether a download holds them.
type Question struct {
	Route int // a place in Routes
	Key   record.Key
	Blobs []record.BlobID
	// Whole says that Blobs are all of one file's, in order. Otherwise a hold on any replaced file of the key may be on them.
	Whole bool
}

// InspectReply is in the order of the request. The findings of a route that was refused mean nothing.
type InspectReply struct {
	Routes   []RouteFinding
	Findings []Finding
}

// RouteFinding says how a route's questions were taken.
type RouteFinding struct {
	Status Status
	Since  config.Version
	// KnowsHolds says that the owner has had the route for long enough to have heard from every download.
	KnowsHolds bool
}

// Finding is what one owner's entry says to a Question.
type Finding struct {
	Ballot, Origin, Promise record.Ballot
	Names                   bool // the record names at least one of the blobs
	Held                    bool
	// Versioned says that the window or the record is, and RowNames that one of the key's rows names one of the blobs.
	Versioned, RowNames bool
}

const (
	// HoldEvery is how often a download tells its key's owners that it is still under way. Most end before the first time.
	HoldEvery = 500 * time.Millisecond
	// HoldHeard is the time by which they have heard of it. No replaced file goes sooner, whatever grace is.
	HoldHeard = 4 * HoldEvery
	// HoldLasts is how long they remember it.
	HoldLasts = 20 * HoldEvery
	// RoomyFor is how long the controller's word that every disk has room is believed. It outlasts an election.
	RoomyFor = 5 * time.Second
)

// Downloads renews the holds of the sender's downloads. Owners keep holds in memory, under no window.
type Downloads struct {
	Holds []FileHold
	// Asked are keys of deleted buckets. The reply's Inspect has a Finding for each, of which only Held is set.
	Asked []record.Key `msg:",omitempty"`
}

// FileHold keeps the bytes of one file, even if it has been replaced.
// A file of parts is held under its upload's key, with no blob.
type FileHold struct {
	Key   record.Key
	First record.BlobID // the file's first blob
}

// Notes gives away the notes of a server that is being drained. OK says that the receiver has synced them.
type Notes struct{ Adopt []record.Note }
