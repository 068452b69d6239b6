package object

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/format1"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

// errPartGone means that a part of a file has been deleted, so the file has been replaced.
var errPartGone = errors.New("a part of the file is gone")

// Read returns a file. The first of its bytes are in hand by then.
// Bytes that cannot be had prove nothing (rule B3), so it then reads the record again, unless they are lost (rule D6).
func (s *Service) Read(req Read) (*File, error) {
	var backoff env.Backoff
	for giveUp := s.Runtime.Elapsed() + coord.Patience; ; {
		began := s.Runtime.Elapsed()
		file, err := s.readOnce(req)
		if !errors.Is(err, peers.ErrNoHolder) && !errors.Is(err, errPartGone) {
			return file, err
		}
		if s.Runtime.Elapsed() >= giveUp {
			return nil, fmt.Errorf("%w: %s", coord.ErrUnavailable, err.Error())
		}
		backoff.Wait(s.Runtime, s.Runtime.Elapsed()-began)
	}
}

func (s *Service) readOnce(req Read) (*File, error) {
	found, err := s.Get(coord.Named(req.Bucket, req.Key), req.Range != nil)
	if err != nil {
		return nil, err
	}
	file := &File{Record: found.Record}
	if !file.Live {
		return nil, ErrNoSuchKey
	}
	if req.Range == nil {
		return file, nil
	}
	if offset, length := req.Range(&file.Record); length > 0 {
		oneBlob := req.OneChunk != nil && req.OneChunk()
		if file.Body, err = s.openHeld(&found, offset, length, oneBlob); err != nil {
			return nil, s.verdict(&found, err)
		}
	}
	return file, nil
}

// open returns a range of a file's bytes, whether they are its own or its parts'.
func (s *Service) open(file *record.Entry, offset, length int64, oneBlob bool) (blob.Stream, error) {
	r := &file.Record
	switch {
	case offset < 0 || length > r.Size-offset:
		return nil, fmt.Errorf("%d bytes from %d lie outside a file of %d", length, offset, r.Size)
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
		return s.appendExtents(nil, k, r, offset, length), nil
	}
	m := &multipart{s, k.Bucket, record.Upload{File: k.Name, ID: r.Manifest.Upload}}
	return m.extents(r.Manifest.Parts, offset, length)
}

func (s *Service) appendExtents(extents []blob.Extent, k record.Key, r *record.Record, offset, length int64) []blob.Extent {
	if len(r.OldBlobs) > 0 {
		return format1.Reader{Coord: s.Coordinator, Blobs: s.blobs}.AppendExtents(extents, k, r, offset, length)
	}
	return blob.AppendExtents(extents, r, offset, length)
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
		extents = m.appendExtents(extents, m.key(f.Name), &f.Record, offset, n)
		offset, length = offset+n, length-n
		skipBehind()
		return length > 0
	}

	skipBehind()
	first := m.PartName(parts[0])
	if offset+length > parts[0].Blob.Size {
		err = m.Each(m.ref(m.Name()), m.PartsPrefix(), first, partsPage, take)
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
