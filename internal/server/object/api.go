// Package object has files as users see them: their bytes and their record together, multipart uploads, quotas, rights and buckets.
package object

import (
	"errors"
	"fmt"
	"hash"
	"sync/atomic"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
)

// The errors that a front end tells apart, beside those of package coord. With each, the request has changed nothing.
var (
	ErrBucketExists = errors.New("the bucket exists")
	ErrNoSuchKey    = errors.New("no such key")
	ErrPrecondition = errors.New("the condition does not hold")
	// ErrNoSuchUpload means that the upload was never created, or has been completed, aborted or has expired.
	ErrNoSuchUpload = errors.New("no such upload")
	// ErrDenied means that the access key has been revoked, or has no right on the bucket that now has the name.
	ErrDenied = errors.New("the access key does not allow this")
	// ErrRevoked is the ErrDenied of a key that has been revoked.
	ErrRevoked = fmt.Errorf("%w: it has been revoked", ErrDenied)
	// ErrOverQuota means that a write would take its bucket past its quota. The text around it is for the bucket's users.
	ErrOverQuota = errors.New("the bucket is at its quota")
)

// Service runs users' requests. Its methods block, and are safe for concurrent use.
// Listings and reservations concern records only, so those are the Coordinator's own.
type Service struct {
	*coord.Coordinator
	blobs *blob.Client
	holds *blob.Holds
	// As copies a Service, so all state is behind pointers.
	recency *recency
	meters  *meters
	tidying *atomic.Int32
}

// New returns a Service.
func New(records *coord.Coordinator, blobs *blob.Client) *Service {
	return &Service{
		Coordinator: records, blobs: blobs, holds: blob.NewHolds(records.Peers),
		recency: new(recency), meters: new(meters), tidying: new(atomic.Int32),
	}
}

// Write is a request to store or delete a file.
type Write struct {
	Bucket, Key string
	// Body is nil for a delete. Otherwise it holds exactly Size bytes. Its errors are returned wrapped.
	Body blob.Body
	Size int64
	// Digest, when set, is written the body in order, by other tasks while more is read. Only Describe may look at it.
	Digest hash.Hash
	// Describe is called once, after the body's last byte has been read and digested. If it fails, nothing is stored.
	// The date that it returns is not used: a file has that of its version.
	Describe func() (record.Meta, error)

	// These are as in a coord.Write.
	If        func(present *record.Record) error
	Abandoned func() bool
	Call      coord.Call
	Reserved  *coord.Reservation
}

// File is the winning record of a key. Users see its Origin as the file's version.
type File struct {
	record.Record
	// Body reads the bytes asked for. It is nil if none were.
	Body blob.Stream
}

// Read is a request for a file.
type Read struct {
	Bucket, Key string
	// Range, when set, picks the bytes to read once the record is known. It may be called several times.
	// A length of 0 reads nothing. Without Range only the record is read.
	Range func(*record.Record) (offset, length int64)
	// OneChunk, when set, is asked after Range whether there is memory for only the first blob. Otherwise more are read ahead.
	OneChunk func() bool
}
