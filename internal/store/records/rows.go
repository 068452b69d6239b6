package records

import (
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/seglog"
)

//go:generate go tool codecgen -file rows.go -unexported
//msgp:vartuple journalOp valueOp forgetOp moveOp stateRow entryRow place changeRow markRow tombstoneRow
//msgp:vartuple missingRow segmentRow rangeDeleteRow sizeRow digestRow recordBallot
//msgp:shim seglog.Pos as:uint64 using:uint64/seglog.Pos

// format is the version of everything in this file and in keys.go.
const format = 1

// laneID names a log. Open replays them in this order, so that what was moved finds its row.
type laneID uint8

const (
	oldLane     laneID = iota // format 1's chunks; see oldchunks.go
	journalLane               // batches, with their inline bodies
	movedLane                 // what compaction keeps, apart from new data because it tends to live longer
)

const laneCount = 3

// journalOp is the meta of a frame in the journal. The frame's data is the inline bodies, one after another.
type journalOp struct {
	Clock        time.Duration
	Run          record.Run // not zero if one begins here
	RangeDeletes []record.Span
	Values       []valueOp
	// Entries are without their inline bodies. If Commit is set, the last is the batch's Commit.
	Entries []record.Entry
	Commit  bool
	// Bodies has an element for each entry, whose Pos counts from the start of the frame's data.
	Bodies []place
	Forget *forgetOp
	Notes  []record.Note
	// BucketDeleted is that of the Batch.
	BucketDeleted bool
	// CarriedBodies is as Bodies, with an element for each entry that carries a row.
	CarriedBodies []place
	// Floor is that of the Batch.
	Floor record.WindowNum
}

type valueOp struct {
	Name   string
	Data   []byte
	Delete bool
}

type forgetOp struct {
	Key   record.Key
	Floor record.WindowNum
}

type moveKind uint8

const (
	stageChunk moveKind = iota + 1 // only format 1 wrote these two
	retagBlob
	moveChunk // takes effect only if the store still has the chunk
	moveBody  // takes effect only if the key's record still has Ballot
)

// moveOp is the meta of a frame in the other two lanes. The frame's data is one body.
type moveOp struct {
	Kind   moveKind
	Key    record.Key
	Blob   record.BlobID // of a chunk, as is Index
	Index  uint32
	Tag    record.WindowNum // unused since format 1
	Ballot record.Ballot
	Sum    uint32
}

// place says where a body is. The zero value is nowhere.
type place struct {
	Lane laneID
	Pos  seglog.Pos
	Len  uint32
	Sum  uint32
}

// stateRow is written by every transaction that applies frames.
type stateRow struct {
	Applied [laneCount]seglog.Pos
	Head    record.Seq
	Trimmed record.Seq
	Clock   time.Duration // that of the last batch
	Tick    uint64        // that of the last mark
	Changes uint64        // how many there have ever been
	// FirstDrop is the store's clock at the oldest drop that is yet to be erased, or zero. LastDrop is that of the newest.
	FirstDrop, LastDrop time.Duration
	NotesDrops          bool // false in a store of format 1, whose files may hold anything that it ever dropped
}

type entryRow struct {
	Record  record.Record // without its inline body
	Promise record.Ballot
	Seq     record.Seq // of the last change
	Body    place      // zero if the record has no inline body, or that is lost
}

type changeRow struct {
	Digest record.Digest
	// NoHint marks a line that the change feed passes over (rule F1). Stamp is that of the line's record.
	// A program of format 4 wrote neither, so each of its lines is a hint whose stamp is unknown.
	NoHint bool
	Stamp  record.WindowNum
}

// markRow is the state of the change log just before the first batch of a tick.
type markRow struct {
	Head    record.Seq
	Changes uint64
}

type tombstoneRow struct {
	Floor record.WindowNum
	Seq   record.Seq
}

type missingRow struct{ Since record.Seq }

// rangeDeleteRow hides the entries of a span that were last changed at or before Seq.
type rangeDeleteRow struct {
	Span          record.Span
	Seq           record.Seq
	BucketDeleted bool
}

// sizeRow sums a bucket's live records. Parts leaves out those that were stored before it existed.
type sizeRow struct {
	Files, Bytes, Parts int64
	// Records is about what they take on this disk. It is zero in a row that format 1 or 2 wrote.
	Records int64
}

type segmentRow struct {
	Size int64
	// Live is what it would take to move the bodies that the index points to in this segment.
	Live int64
	// Written is the store's clock at the last append.
	Written time.Duration
	// Swept says that each frame is blank, or holds one body and nothing else. Those that are dead are in deadBodies.
	Swept bool
}

// digestRow reads the start of an entryRow, and recordBallot that of a record. They skip the rest without allocating.
type digestRow struct {
	Record  recordBallot
	Promise record.Ballot
	Seq     record.Seq
}

type recordBallot struct{ Ballot record.Ballot }
