package object

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
)

// errPartGone means that a part of a file has been deleted, so the file has been replaced.
var errPartGone = errors.New("a part of the file is gone")

// opener reads a File's record, and opens its bytes.
type opener struct {
	*Service
	req           Read
	file          *File
	key           record.Key
	began, giveUp time.Duration // the last read of the record, and the end of all attempts
	backoff       env.Backoff
}

// Read returns a file's record.
func (s *Service) Read(req Read) (*File, error) {
	r := &opener{Service: s, req: req, giveUp: s.rt.Elapsed() + coord.Patience}
	r.file = &File{Opener: r}
	if err := r.readRecord(); err != nil {
		return nil, err
	}
	return r.file, nil
}

func (r *opener) readRecord() error {
	r.began = r.rt.Elapsed()
	found, err := r.Records.Get(coord.Named(r.req.Bucket, r.req.Key), r.req.ToOpen)
	if err == nil && !found.Record.Live {
		return ErrNoSuchKey
	}
	r.key, r.file.Record = found.Key, found.Record
	return err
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
	case !errors.Is(err, peers.ErrNoHolder) && !errors.Is(err, errPartGone):
		return nil, err
	case r.rt.Elapsed() >= r.giveUp:
		return nil, fmt.Errorf("%w: %s", coord.ErrUnavailable, err.Error())
	}
	r.backoff.Wait(r.rt, r.rt.Elapsed()-r.began)
	return nil, cmp.Or(r.readRecord(), ErrReread)
}

// open returns a range of a file's bytes, whether they are its own or its parts'.
func (s *Service) open(file *record.Entry, offset, length int64, oneBlob bool) (blob.Stream, error) {
	r := &file.Record
	switch {
	case offset < 0 || length > r.Size-offset:
		return nil, fmt.Errorf("%d bytes from %d lie outside a file of %d", length, offset, r.Size)
	case r.IsInline() && r.Lost:
		return nil, ErrLost
	case r.IsInline():
		return blob.Bytes(r.Inline[offset : offset+length]), nil
	}
	extents, err := s.extentsOf(file, offset, length)
	if err == nil && r.Lost {
		err = s.askOnce(file, extents, length == r.Size)
	}
	if err != nil {
		return nil, err
	}
	download, err := s.blobs.Open(extents, oneBlob)
	download.Verdict = func(failure error) error {
		if err := s.verdict(file, failure); errors.Is(err, ErrLost) {
			return err
		}
		return nil
	}
	return download, err
}

// extentsOf returns a range of a file that is not inline.
func (s *Service) extentsOf(file *record.Entry, offset, length int64) ([]blob.Extent, error) {
	k, r := file.Key, &file.Record
	if r.Manifest == nil {
		return s.layout(nil, k, r, offset, length), nil
	}
	m := &multipart{s, k.Bucket, record.Upload{File: k.Name, ID: r.Manifest.Upload}}
	return m.extents(r.Manifest.Parts, offset, length)
}

// extents reads the records of all the parts in a range before the download begins, since replacing the file deletes them at once.
func (m *multipart) extents(parts []record.Part, offset, length int64) (extents []blob.Extent, err error) {
	skipBehind := func() {
		for len(parts) > 0 && offset >= parts[0].Blob.Size {
			offset, parts = offset-parts[0].Blob.Size, parts[1:]
		}
	}
	take := func(f coord.Listed) bool {
		if f.Name != m.PartName(parts[0]) {
			return f.Name < m.PartName(parts[0]) // an attempt that the file does not use, unless the part is missing
		}
		n := min(length, f.Record.Size-offset)
		extents = m.layout(extents, m.key(f.Name), &f.Record, offset, n)
		offset, length = offset+n, length-n
		skipBehind()
		return length > 0
	}

	skipBehind()
	first := m.PartName(parts[0])
	if offset+length > parts[0].Blob.Size {
		err = m.Records.Each(m.ref(m.Name()), m.PartsPrefix(), first, partsPage, take)
	} else {
		var part record.Record
		if part, err = m.read(first); err == nil && part.Live {
			take(coord.Listed{Name: first, Record: part})
		}
	}
	if err == nil && length > 0 {
		err = errPartGone
	}
	return extents, err
}
