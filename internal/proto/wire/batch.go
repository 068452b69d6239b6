package wire

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple PieceHead

// These requests carry many pieces of one group in a message.

// A batch has at most BatchPieces pieces, of BatchBytes together. So a batch holds a link no longer than one large
// copy.
const (
	BatchPieces = 64
	BatchBytes  = record.MaxBlobSize
)

// PieceHead describes one piece of a batch. The pieces' bytes follow each other in the Payload.
type PieceHead struct {
	ID   record.BlobID
	Key  record.Key
	Sums record.Sums
	Size int
}

// PutShards is a PutShard of several shards. An answer of OK has the status of each shard in Stored.
type PutShards struct {
	Group  record.GroupID
	Epoch  config.Epoch
	Shards []PieceHead
}

// FetchPieces asks a member for whole pieces, which come back in Pieces. A piece that is left out proves nothing.
// Problem then says why the first was left out.
type FetchPieces struct {
	Group record.GroupID
	Epoch config.Epoch
	IDs   []record.BlobID
}

// MakeShards asks a member to rebuild one shard of each of some blobs for the sender. The answer is that of
// FetchPieces.
type MakeShards struct {
	Group record.GroupID
	Epoch config.Epoch
	Kind  record.PieceKind
	Blobs []record.BlobID
	// Showings say where the blobs' pieces are.
	Showings []Showing
}

// Showing is one member's answer to a Show.
type Showing struct {
	Member config.ServerID
	Shown  []record.PieceKinds
	Sizes  []int
}
