package record

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

//msgp:vartuple Manifest Part

// UploadID names a multipart upload: the time of its creation, so that a key's uploads list in order, and 8 random bytes.
type UploadID [16]byte

// NewUploadID returns the id of an upload that is created now.
func NewUploadID(now time.Time, random uint64) (id UploadID) {
	binary.BigEndian.PutUint64(id[:8], uint64(now.UnixNano()))
	binary.BigEndian.PutUint64(id[8:], random)
	return id
}

// Created returns when the upload began, by the cluster's time.
func (id UploadID) Created() time.Time { return time.Unix(0, int64(binary.BigEndian.Uint64(id[:8]))) }

// Manifest is the body of a file that was uploaded in parts. It owns no bytes: each part stays a record of its own.
type Manifest struct {
	Upload UploadID
	Parts  []Part // in order of number. Listings leave them out.
}

// Part is one upload of one part. Its record is written once, so sending a part again never replaces bytes.
type Part struct {
	Number   uint16
	Attempt  uint64 // random, or from the reservation
	Blob     Blob   // only its Size counts: the part's own record names its blobs
	Checksum string // means nothing below the S3 layer
}

// Of reports whether m, which may be nil, was made from an upload.
func (m *Manifest) Of(id UploadID) bool { return m != nil && m.Upload == id }

// Names reports whether m, which may be nil, holds a part of an upload.
func (m *Manifest) Names(id UploadID, p Part) bool {
	if !m.Of(id) {
		return false
	}
	i, found := slices.BinarySearchFunc(m.Parts, p.Number, func(p Part, n uint16) int { return cmp.Compare(p.Number, n) })
	return found && m.Parts[i].Attempt == p.Attempt
}
