package api

import (
	"strings"
	"time"

	"baton.example/baton/internal/proto/record"
)

// Follow says which files' changes a consumer wants, among those that its key may read. It is the same in every pass.
type Follow struct {
	Bucket string `json:"bucket,omitempty"`
	Prefix string `json:"prefix,omitempty"`
	// Parts, if not zero, deals the buckets among so many consumers, of which this is number Part, from zero.
	Part  uint32 `json:"part,omitempty"`
	Parts uint32 `json:"parts,omitempty"`
}

// Pass asks for the changes since a checkpoint.
type Pass struct {
	Follow
	// Checkpoint is empty in a consumer's first pass.
	Checkpoint []byte `json:"checkpoint,omitempty"`
	// FromNow, in a first pass, asks only for the writes that begin once it has returned. No resync is needed then.
	FromNow bool `json:"from_now,omitempty"`
	// Sent is the consumer's own clock, read before it sends the pass. Servers only hand it back, as Resolved.
	Sent time.Time `json:"sent,omitzero"`
}

// Passed answers a Pass. The consumer applies all of it before it saves the checkpoint.
type Passed struct {
	Checkpoint []byte       `json:"checkpoint"`
	Changes    []FileChange `json:"changes"`
	// More says that the next pass need not wait.
	More bool `json:"more"`
	// Created has the buckets that no earlier pass has named.
	Created map[record.BucketID]string `json:"created,omitempty"`
	// Remaining is nil unless a bucket has been deleted. It then has all those that are left, in order.
	Remaining []record.BucketID `json:"remaining,omitzero"`
	// Resync has the routes of which changes may have been missed. The consumer must list them.
	Resync []KeyRange `json:"resync,omitempty"`
	// Behind counts the routes that this pass has not resolved. With no controller it counts the buckets.
	Behind int `json:"behind"`
	// Resolved is the Sent of an earlier pass or of this one, or zero. A consumer that has applied this pass, and its
	// resyncs, has every write that was acknowledged or read before then.
	Resolved time.Time `json:"resolved,omitzero"`
	// Salvages changes with each salvage, and is zero before the first.
	Salvages uint64 `json:"salvages,omitempty"`
}

// KeyRange is a record.Span.
type KeyRange struct {
	Bucket record.BucketID `json:"bucket"`
	From   uint64          `json:"from,string"`
	To     uint64          `json:"to,string"`
}

// FileState is what a read of a key has found.
type FileState string

// The states.
const (
	FileStored  FileState = "stored"
	FileDeleted FileState = "deleted"
	FileMarked  FileState = "marked" // its current version is a delete marker
)

// FileChange is a key's state at some instant of a pass.
type FileChange struct {
	Bucket record.BucketID `json:"bucket"`
	Key    string          `json:"key"`
	State  FileState       `json:"state"`
	// Sequencer is hexadecimal, and rises as text with each change of the key. It is longer once a site has been promoted.
	// It is empty for a key that has no file, if the pass has seen no sign that it ever had one.
	Sequencer string    `json:"sequencer,omitempty"`
	Size      int64     `json:"size,omitempty"`
	ETag      string    `json:"etag,omitempty"`
	VersionID string    `json:"version_id,omitempty"`
	Time      time.Time `json:"time,omitzero"`
	// Source is only for a standby's workers. It is the same at both sites exactly if the copy is current.
	Source string `json:"source,omitempty"`
}

// SequencerOfDelete returns the least that a delete can have after a file's or a marker's. Their last digit is zero.
func SequencerOfDelete(after string) string { return strings.TrimSuffix(after, "0") + "1" }

// Resync asks for a page of the files in a range, from a name on.
type Resync struct {
	Range  KeyRange `json:"range"`
	Prefix string   `json:"prefix,omitempty"`
	From   []byte   `json:"from,omitempty"`
}

// Resynced answers a Resync. Next is the From of the following page, and is empty after the last.
type Resynced struct {
	Files []FileChange `json:"files"`
	Next  []byte       `json:"next,omitempty"`
	// Salvages is as in Passed, and from after the page was read.
	Salvages uint64 `json:"salvages,omitempty"`
}
