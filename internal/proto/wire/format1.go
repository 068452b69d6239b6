package wire

import "baton.example/baton/internal/proto/record"

// FetchOld asks for the bytes [From, To) of a chunk from format 1, which come back as the Attachment.
type FetchOld struct {
	Key      record.Key
	Blob     record.BlobID
	Index    uint32
	From, To int64
	// Hold says that a download will want more of the file, which is therefore kept for a grace period.
	Hold bool
}

// DropOld says that no record which can win names any of a key's chunks.
type DropOld struct{ Key record.Key }

// OldBytes is what a server still holds in format 1.
type OldBytes struct {
	Bytes int64 // an upper bound
	// Problem says why a file could not be migrated at the last attempt, and Stuck counts such files.
	Problem string `msg:",omitempty"`
	Stuck   int    `msg:",omitempty"`
}
