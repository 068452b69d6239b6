package wire

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple Under Query Bid Line Acceptance Commit ScanRoute ScanVerdict

// Under heads every query, commit and scan: the window that it runs under, and the floor that it knew when it began.
type Under struct {
	Route   config.RouteID
	Window  record.WindowNum
	FixedAt config.Version
	Floor   record.WindowNum
	// Config is the first version that has both the route and the window.
	Config config.Version
}

// NewUnder returns the head of a request that begins now, under a window of a route.
func NewUnder(r *config.Route, w *config.Window) Under {
	return Under{Route: r.ID, Window: w.Num, FixedAt: w.FixedAt, Floor: r.Floor(), Config: max(r.Born, w.FixedAt)}
}

// Query asks for one key's entry, which comes back as the only one of Entries.
type Query struct {
	Under  Under
	Key    record.Key
	Inline bool // include an inline body
	Intent Intent
	Ballot record.Ballot
	// Write, unless it is 0, asks for the reply's Rival: the highest counter that a write with another id has announced.
	Write record.WriteID
	// KnowsEarlier says that the write has kept the Rival which it heard as it announced its ballot, or is announcing
	// it now. Rival may then leave out what cannot share the second of a new ballot. Otherwise it can be too high.
	KnowsEarlier bool
	// Bid may come with Turn.
	Bid *Bid
	// Carry includes the rows that a head carries.
	Carry bool
	// Upload, when set, asks for the key's rows that name it. They follow the key's entry.
	Upload *record.UploadID
	// Joins says that the Ballot is a new write's, which has no place in its key's line yet. It may be answered Crowded.
	Joins bool
}

// Bid asks an owner to promise a query's ballot as soon as its turn has come, if the round is then likely to commit.
// It only spares round trips. Whether the write may go on is still for its coordinator to say.
type Bid struct {
	// Absent expects no file, and ETag, unless it is empty, a file that has it.
	Absent bool
	ETag   string
	// NeedsRoom expects a disk that takes new files.
	NeedsRoom bool
	// Insists has even a key with rivals take the bid, in the order of ballots. Every owner gets such a bid, and its
	// write has counted past the earlier announcements already.
	Insists bool
	// Before, unless it is zero, expects a record whose origin is no higher. It is the write's reservation.
	Before record.Ballot
	// Rides says that it is a plain save under its place, which can share a round (rule V20). It is from format 7.
	Rides bool
}

// Line is part of the answer to a Bid that Rides, or to a rider's Commit.
type Line struct {
	// Invites says that the Bid has been answered before its turn, and with no promise, since a head has invited it.
	Invites bool
	// Accepted has commits that the sender has acknowledged. For a Bid they are the key's last head and its riders' rows.
	// For a row it is the head that has admitted it, if any.
	Accepted []Acceptance
	// Behind comes with a promise. It has the bids that ride and wait next in line, in order.
	Behind []record.Ballot
}

// Acceptance is a commit that an owner has synced, with no higher promise.
type Acceptance struct {
	Ballot record.Ballot
	Window record.WindowNum
}

// Expects reports whether the write would replace a record.
func (b *Bid) Expects(r *record.Record) bool {
	if !b.Before.IsZero() && r.Origin.Above(b.Before) {
		return false
	}
	if b.Absent {
		return !r.Live
	}
	return b.ETag == "" || r.Live && r.Meta.ETag == b.ETag
}

// Intent is what a Query is for.
type Intent uint8

// The intents. With Propose and Turn, the reply's Proposed is the highest counter that another write has announced.
const (
	Look    Intent = iota // a read
	Propose               // a write, which announces its Ballot if it has one yet
	Promise               // a round under the Ballot: the owner syncs a promise first
	Turn                  // a round that has yet to ask for promises: the owner answers once lower proposals are over.
)

// Withdraw tells an owner that a round has given up its ballot.
type Withdraw struct {
	Route  config.RouteID
	Ballot record.Ballot
}

// Commit asks an owner to sync a record, unless it holds a higher one.
type Commit struct {
	Under  Under
	Key    record.Key
	Record record.Record
	// WriteBack says that the record is no new file: a query has shown it. So a full disk takes it too.
	WriteBack bool
	// InvitedBy is set if the record is a rider's row. It is the origin of the head that has invited it.
	// Last is the last ballot that that head has invited.
	InvitedBy, Last record.Ballot
}

// Scan asks which entries of some routes have changed. One page comes back.
type Scan struct {
	Routes []ScanRoute
	// Pull raises the source's fences, and is answered whether or not the source counts.
	Pull bool
	// LookBack also reads the change log over the fixed span. The first page of a pull sets it.
	LookBack bool
}

// ScanRoute is one route of a Scan.
type ScanRoute struct {
	Under  Under
	Cursor Cursor
}

// Cursor is how much of one source's entries for one route its holder has merged. The zero Cursor is none.
type Cursor struct {
	// Log is the place in the source's change log up to which every change has been merged, but for names from Rest on.
	Log record.Position
	// Partial is set while the route is being read in order of name, and Rest is the first name not yet read.
	Partial bool
	Rest    string
	// After is where the holder's cursor stood when the log was trimmed past it. The read in order of name leaves out
	// the entries that have not changed since. A peer that drops this field is shown them all.
	After record.Seq
}

//msgp:vartuple Cursor

// ScanReply is one page of a scan.
type ScanReply struct {
	Routes  []ScanVerdict // in the order of the request
	Digests []record.Digest
}

// ScanVerdict answers for one route.
type ScanVerdict struct {
	Status Status
	Fence  record.WindowNum
	Since  config.Version
	Cursor Cursor // the holder's cursor, once it has merged this page
	Done   bool   // Cursor has reached the end of the log, as it stood after the scan was admitted
}

// Collect asks for the whole entries of keys that a Scan showed. It is admitted as that scan was, and its Scan
// verdicts say for which routes. Entries answers a prefix of Keys, in order; those of refused routes are empty.
type Collect struct {
	Routes []Under
	Keys   []record.Key
}

// Ping asks for the Sender of the reply, and in Changed for the place in its log of the last change to an entry.
type Ping struct {
	// Busy says that the sender's entries have changed since its last ping, in a route that it follows the receiver for.
	// So it is worth asking back.
	Busy bool `msg:",omitempty"`
	// Since asks for Touched too. It is a place in the receiver's log.
	Since *record.Position `msg:",omitempty"`
}

// Touched says where entries have changed after a Ping's Since. A server that cannot tell cheaply leaves it out.
type Touched struct {
	UpTo    record.Seq        // in the same run of the log
	Buckets []record.BucketID // in order
	Changes int
}

// Locate asks what one server holds of a key, whatever the windows say. With Resolve, the server reads the key
// as a coordinator instead, and Entries has the winner.
type Locate struct {
	Key     record.Key
	Resolve bool
	Blobs   []record.Blob // blobs from format 1 to look for
	// Replaced asks for the blobs that the server's notes say the file, or its parts, used to have.
	Replaced bool `msg:",omitempty"`
}

// LocateReply is what one server holds.
type LocateReply struct {
	Ballot   record.Ballot   `msg:"Version"` // of its record
	HasBlobs bool            // it has every chunk of the blobs asked for
	Replaced []record.BlobID `msg:",omitempty"`
}
