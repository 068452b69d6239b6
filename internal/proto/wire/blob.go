package wire

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple PutCopy GetCopy GroupProgress

// PutCopy asks a holder to sync the Payload as its copy of a blob (rule B1). OK acknowledges it under the Epoch.
// Redirect says that the group has a later epoch, which the answer's sender has in its config. NotReady says that the holder is
// busy or behind, and Full that it has no room. Every answer has the holder's Room.
type PutCopy struct {
	Blob  record.BlobID
	Epoch config.Epoch
	Key   record.Key
	Sums  record.Sums
}

// GetCopy asks any server for the bytes [From, To) of a copy or a shard (rule B3). The whole blocks that hold them come back as
// the Payload, with their Sums. Absent proves nothing about the blob.
type GetCopy struct {
	Blob     record.BlobID
	From, To int64
}

// Drop tells a member that blobs are dead (rule B4). OK says that it has durably none of them.
// The answer has its Room, so a writer can send an empty Drop to learn that. NoRoom says that one of its disks is full.
type Drop struct{ Blobs []record.BlobID }

// GroupProgress is what a member reports of a group.
type GroupProgress struct {
	Group record.GroupID
	// Finished is the last epoch that it has finished since it booted (rule B7).
	Finished config.Epoch
	// Lost, if not zero, is an epoch under which it has lost the group's disk. It answers nothing until the config
	// shows that loss in a later epoch.
	Lost config.Epoch
	// Pieces and Bytes are what its disk holds. Missing counts the pieces that it knows of and lacks.
	Pieces, Bytes, Missing int64
	// Serial orders the reports of one boot.
	Serial uint64
	// Whole says that it has made good any loss: its disks are back, or it has finished an epoch with no other fault (rule D3).
	Whole bool
	// Shards and ShardBytes are the part of Pieces and Bytes that is in shards.
	Shards, ShardBytes int64
	// OldestCopy is the age of its oldest copy that is large enough to be coded, or zero. DueBytes is about how much it has
	// in copies older than code-after, if they came at an even rate. Both are zero for a group of copies.
	OldestCopy time.Duration
	DueBytes   int64
}

// DiskState is one of a server's disks for pieces.
type DiskState struct {
	Dir string
	// Room is how many more bytes of pieces it takes.
	Capacity, Used, Room int64
	// Free is what its file system has left, the reserve included.
	Free int64 `msg:",omitempty"`
	// Problem is empty while the disk works.
	Problem string `msg:",omitempty"`
	// Retiring says that its pieces are moving to the server's other disks. Once they have, it is no longer reported.
	Retiring bool `msg:",omitempty"`
}

// Retire asks after one of a server's further disks. With Begin the server empties it onto the others, and with Undo it
// takes it into use again. Either may be repeated.
type Retire struct {
	Dir         string
	Begin, Undo bool
}
