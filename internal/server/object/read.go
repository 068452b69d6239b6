package object

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

// opener reads a File's record, and opens its bytes.
type opener struct {
	Locator
	rt            env.Runtime
	req           Read
	file          *File
	key           record.Key
	began, giveUp time.Duration // the last read of the record, and the end of all attempts
	backoff       env.Backoff
}

// Read returns a file's record.
func (s *Service) Read(c access.Caller, req Read) (*File, error) {
	r := s.newOpener(c, req)
	if err := r.readRecord(); err != nil {
		return nil, err
	}
	return r.file, nil
}

func (s *Service) newOpener(c access.Caller, req Read) *opener {
	records := s.Gate.PassTo(c, access.ToDownload(req.Version), req.Key).Records
	r := &opener{Locator: s.Locator(records), rt: s.rt, req: req, giveUp: s.rt.Elapsed() + coord.Patience}
	r.file = &File{Opener: r}
	return r
}

func (r *opener) readRecord() error {
	r.began = r.rt.Elapsed()
	ref := coord.Named(r.req.Bucket, r.req.Key)
	if r.req.Early != nil && r.req.Version.IsZero() {
		ref.Glimpse = r.passEarly
	}
	found, err := findVersion(r.records, ref, r.req.Version, r.req.ToOpen)
	if err := cmp.Or(err, found.requireFile()); err != nil {
		return err
	}
	r.key, r.file.Record, r.file.Version = found.Key, found.Record, r.req.Version
	if found.head.Record.History != nil {
		r.file.Version = found.ref()
	}
	return nil
}

func (r *opener) passEarly(own *record.Entry) {
	if file := &own.Record; file.Live && !file.Lost && file.Manifest == nil && len(file.Blobs) == 1 {
		extents := r.files.Layout(nil, own.Key.OfBytes(), file, 0, file.Size)
		if pass := r.files.Blobs.EarlyPass(extents, r.req.Sealer); pass != nil {
			r.req.Early.PassEarly(pass)
		}
	}
}

func (v *version) requireFile() error {
	switch {
	case v.Record.IsMarker():
		return &MarkerError{v.ref(), v.Record.Meta.Modified}
	case !v.Record.Live:
		return ErrNoSuchKey
	}
	return nil
}

// Open implements Opener. Bytes that cannot be had prove nothing (rule B3), so it then reads the record again,
// unless they are lost (rule D6).
func (r *opener) Open(offset, length int64, oneBlob bool) (blob.Stream, error) {
	assert.True(r.req.ToOpen, "a file is opened only if its record came with its inline body")
	if length == 0 {
		return nil, nil
	}
	found := &record.Entry{Key: r.key, Record: r.file.Record}
	body, err := r.openHeld(found, offset, length, oneBlob)
	if err == nil {
		return body, nil
	}
	switch err = r.verdict(found, err); {
	case !errors.Is(err, peers.ErrNoHolder) && !errors.Is(err, ErrPartGone):
		return nil, err
	case errors.Is(err, turns.ErrRefused): // asking again would only add to the load
		return nil, fmt.Errorf("%w: %w", coord.ErrUnavailable, turns.ErrRefused)
	case r.rt.Elapsed() >= r.giveUp:
		return nil, fmt.Errorf("%w: %s", coord.ErrUnavailable, err.Error())
	}
	r.backoff.Wait(r.rt, r.rt.Elapsed()-r.began)
	return nil, cmp.Or(r.readRecord(), ErrReread)
}

// open returns a range of a file's bytes, whether they are its own or its parts'.
func (r *opener) open(file *record.Entry, offset, length int64, oneBlob bool) (blob.Stream, error) {
	value := &file.Record
	switch {
	case offset < 0 || length > value.Size-offset:
		return nil, fmt.Errorf("%d bytes from %d lie outside a file of %d", length, offset, value.Size)
	case value.IsInline() && value.Lost:
		return nil, ErrLost
	case value.IsInline():
		return blob.Bytes(value.Inline[offset : offset+length]), nil
	}
	extents, err := r.Extents(file, offset, length)
	if err == nil && value.Lost {
		err = r.askOnce(file, extents, length == value.Size)
	}
	if err != nil {
		return nil, err
	}
	verdict := func(failure error) error {
		if err := r.verdict(file, failure); errors.Is(err, ErrLost) {
			return err
		}
		return nil
	}
	if r.req.Sealer != nil && !value.Lost {
		if passing, err := r.files.Blobs.OpenPassing(extents, r.req.Sealer); passing != nil {
			passing.Verdict = verdict
			return passing, err
		}
	}
	download, err := r.files.Blobs.Open(extents, oneBlob)
	download.Verdict = verdict
	return download, err
}
