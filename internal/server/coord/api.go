// Package coord runs client requests against the owners of a route: rules 2 to 4, conditional writes, listings and
// multipart uploads, within an access key's rights and a bucket's quota. Any server coordinates any request.
package coord

import (
	"errors"
	"fmt"
	"hash"
	"io"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// The errors that a front end tells apart. With any but ErrIndeterminate, the request has changed nothing.
var (
	ErrNoSuchBucket   = errors.New("no such bucket")
	ErrBucketExists   = errors.New("the bucket exists")
	ErrBucketNotEmpty = errors.New("the bucket is not empty")
	ErrNoSuchKey      = errors.New("no such key")
	ErrPrecondition   = errors.New("the condition does not hold")
	// ErrConflict means that a conditional write lost to a rival. Its condition may hold, so it is worth sending again.
	ErrConflict    = errors.New("another write to the key came first")
	ErrFull        = errors.New("the servers that own this key are out of disk space")
	ErrUnavailable = errors.New("too few servers answered")
	ErrAbandoned   = errors.New("the client has gone")
	// ErrNoSuchUpload means that the upload was never created, or has been completed, aborted or has expired.
	ErrNoSuchUpload = errors.New("no such upload")
	// ErrDenied means that the access key has been revoked, or has no right on the bucket that now has the name.
	ErrDenied = errors.New("the access key does not allow this")
	// ErrRevoked is the ErrDenied of a key that has been revoked.
	ErrRevoked = fmt.Errorf("%w: it has been revoked", ErrDenied)
	// ErrOverQuota means that a write would take its bucket past its quota. The text around it is for the bucket's users.
	ErrOverQuota = errors.New("the bucket is at its quota")
	// ErrReservationExpired means that the floor, or a conditional write, has passed the reservation.
	// Other attempts may have taken effect.
	ErrReservationExpired = errors.New("the reservation has expired")
	ErrIndeterminate      = errors.New("the write may or may not have taken effect")
)

// Write is a request to store or delete a file.
type Write struct {
	Bucket, Key string
	// Body is nil for a delete. Otherwise it holds exactly Size bytes. Its errors are returned wrapped.
	Body io.Reader
	Size int64
	// Digest, when set, is written the body in order, by other tasks while more is read. Only Describe may look at it.
	Digest hash.Hash
	// Describe is called once, after the body's last byte has been read and digested. If it fails, nothing is stored.
	// The date that it returns is not used: a file has that of its version.
	Describe func() (record.Meta, error)
	// If, when set, must accept the present record (which is not Live if there is no file) for the write to happen.
	// It may be called several times. The error that it returns is the write's.
	If func(present *record.Record) error
	// Abandoned reports whether the client has stopped waiting. It must ask the connection itself, not a cached state.
	Abandoned func() bool
	// Call, when set, is the client's name for a conditional write, and is the same in each of its retries.
	// A retry with the same content succeeds if it finds that the call has taken effect.
	Call string
	// Reserved, when set, makes this one of several attempts that take effect once between them. It excludes If.
	Reserved *Reservation
}

// Reservation is a version chosen ahead of a write. A front end must protect it from forgery.
type Reservation struct {
	Bucket  record.BucketID
	Version record.Version
	Floor   record.WindowNum
	At      config.Time
	Config  config.Version // one that has fixed the version's window
}

// File is the winning record of a key. Users see its Origin as the file's version.
type File struct {
	record.Record
	// Body reads the bytes asked for. It is nil if none were.
	Body io.WriterTo
}

// Read is a request for a file.
type Read struct {
	Bucket, Key string
	// Range, when set, picks the bytes to read once the record is known. It may be called several times.
	// A length of 0 reads nothing. Without Range only the record is read.
	Range func(*record.Record) (offset, length int64)
	// OneChunk, when set, is asked after Range whether there is memory for only the first chunk. Otherwise more are read ahead.
	OneChunk func() bool
}

// Listed is one file of a listing. Its record has no body.
type Listed struct {
	Name   string
	Record record.Record
}

// Page is a run of a listing. Unless it is the last, it is full, and Next is where the following one starts.
type Page struct {
	Files []Listed
	Next  string
	Last  bool
}
