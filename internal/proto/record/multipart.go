package record

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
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
	Attempt  uint64 // random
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

// Uploads and parts are records under internal names. A file's name is UTF-8, which never has the byte 0xFF:
//
//	upload:  0xFF 'u'  FILE  0x00 0x01  id
//	part:    0xFF 'p'  FILE  0x00 0x01  id  number  attempt
//
// FILE is the file's name with each 0x00 written as 0x00 0xFF, so that internal names sort as their files' do.
const (
	// FirstInternal is above the name of every file, and below every internal name.
	FirstInternal = "\xff"

	uploadMark  = FirstInternal + "u"
	partMark    = FirstInternal + "p"
	escapedZero = "\x00\xff"
	endOfFile   = "\x00\x01"
)

// Internal reports whether a name is not a file's.
func Internal(name string) bool { return strings.HasPrefix(name, FirstInternal) }

// IsPart reports whether a name is that of a part.
func IsPart(name string) bool { return strings.HasPrefix(name, partMark) }

// Upload names a multipart upload within its bucket.
//
//msgp:ignore Upload
type Upload struct {
	File string
	ID   UploadID
}

// AllParts starts the names of all parts.
const AllParts = partMark

// UploadsPrefix starts the names of the uploads whose files have a prefix.
func UploadsPrefix(prefix string) string { return uploadMark + escape(prefix) }

// UploadsOf starts the names of one file's uploads.
func UploadsOf(file string) string { return UploadsPrefix(file) + endOfFile }

// Claimed reports whether an upload's record says that a Complete has claimed it.
func Claimed(state *Record) bool { return state.Meta.ETag != "" }

func escape(file string) string { return strings.ReplaceAll(file, "\x00", escapedZero) }

// Name returns the name of the upload's record.
func (u Upload) Name() string { return UploadsOf(u.File) + string(u.ID[:]) }

// PartsPrefix starts the names of all the upload's parts.
func (u Upload) PartsPrefix() string { return partMark + escape(u.File) + endOfFile + string(u.ID[:]) }

// NumberPrefix starts the names of the upload's parts that have one number.
func (u Upload) NumberPrefix(number uint16) string {
	return string(binary.BigEndian.AppendUint16([]byte(u.PartsPrefix()), number))
}

// PartName returns the name of a part's record, under which its bytes are stored too.
func (u Upload) PartName(p Part) string {
	return string(binary.BigEndian.AppendUint64([]byte(u.NumberPrefix(p.Number)), p.Attempt))
}

// ParseInternal returns the upload that an internal name belongs to. The part's Number is 0 for the upload's own record.
func ParseInternal(name string) (u Upload, p Part) {
	file, rest, _ := strings.Cut(name[min(len(uploadMark), len(name)):], endOfFile)
	u.File = strings.ReplaceAll(file, escapedZero, "\x00")
	if part := []byte(rest[copy(u.ID[:], rest):]); len(part) == 2+8 {
		p = Part{Number: binary.BigEndian.Uint16(part), Attempt: binary.BigEndian.Uint64(part[2:])}
	}
	return u, p
}
