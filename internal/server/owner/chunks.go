package owner

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
)

// LooseBlob is a blob in the record store that its key's record does not name.
type LooseBlob = records.LooseBlob

// Chunks is the part of the record store that keeps blobs. It changes no record, so no fence applies.
type Chunks interface {
	Missing(record.Key, record.Blob) ([]uint32, error)
	Stage(k record.Key, id record.BlobID, index uint32, tag record.WindowNum, data []byte) *Ticket
	Retag(record.Key, record.BlobID, record.WindowNum) *Ticket
	Loose(from record.Key, yield func(LooseBlob) bool) error
	DropBlob(b LooseBlob, seen record.Version) error
}

// Chunks returns the blobs that are kept with the records.
func (o *Owner) Chunks() Chunks { return o.Store }
