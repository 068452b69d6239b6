package wire

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple NewPieces

// Compare asks a member for the synced pieces of a group that arrived after a position, and that it still has (rule B6).
// It answers OK only under the Epoch. If it cannot prove that the position is in its history, it starts from the beginning.
type Compare struct {
	Group record.GroupID
	Epoch config.Epoch
	After record.Position
}

// Arrivals answers Compare with one page.
type Arrivals struct {
	Blobs []record.BlobID
	Next  record.Position
	More  bool
	// Head is the position of the member's last arrival. Pieces is how many copies it has, and Shards the most of one number.
	Head   record.Position
	Pieces int64
	Shards int64 `msg:",omitempty"`
}

// FetchPiece asks a member for a whole piece, which comes back as the Payload with its Sums and Key.
// Absent says that the member does not have it under the Epoch.
type FetchPiece struct {
	Blob  record.BlobID
	Epoch config.Epoch
}

// Arrived tells a holder that the sender has new pieces. Pages names them, from format 7 on. For the other Groups the
// holder has to ask, with a Compare.
type Arrived struct {
	Groups []record.GroupID
	Pages  []NewPieces `msg:",omitempty"`
}

// NewPieces is what a Compare from After would have been answered with, on its last page.
type NewPieces struct {
	Group       record.GroupID
	After, Next record.Position
	Blobs       []record.BlobID
	// Ages has, for each of Blobs, a time for which the sender has had it at least.
	Ages []time.Duration
}

// HasPieces asks which of these blobs a server has a synced piece of. The answer is in Has, in the same order.
// A piece on a failed disk does not count.
type HasPieces struct{ Blobs []record.BlobID }

// CatchUp asks a server to compare now, and to answer once it has every piece that the other members had when
// the request came, or after Wait. The answer's Lags has the groups in which it has not, so none means all is there.
type CatchUp struct {
	// Config is the least version that the server must have applied.
	Config config.Version
	// Groups are those to compare. None means all in which the server has a slot.
	Groups []record.GroupID
	Wait   time.Duration
}

// GroupLag says why a server has not caught up with a group.
type GroupLag struct {
	Group record.GroupID
	// Unread are the members that may have pieces which it lacks. Those that have been given up are not asked.
	Unread  []config.ServerID
	Missing int64
	// Problem is the last failure, if there is one.
	Problem string `msg:",omitempty"`
}
