package object

import (
	"errors"
	"fmt"
	"math"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

// Completion is a request to make a file of an upload's parts.
type Completion struct {
	Bucket string
	record.Upload
	// ETag is the file's, and is not empty. Completions with the same ETag are attempts at one thing.
	ETag string
	// Assemble is given the upload's headers and the latest part of each number. It picks the file's parts, in order
	// of number, and describes the file. It may be called several times.
	Assemble func(headers []record.Header, stored []Part) ([]record.Part, record.Meta, error)
	// If, Call, Abandoned and Reserved are as in a Write.
	Call      coord.Call
	If        func(present *record.Record) error
	Abandoned func() bool
	Reserved  *coord.Reservation
}

// errCompleted fails the write of a file that another attempt has written.
var errCompleted = errors.New("the file has been written")

// Complete claims the upload, writes the file and ends the upload. It moves no bytes, and returns the file's record.
// It may be repeated, for as long as the upload has not ended or the file has not been replaced.
func (s *Service) Complete(req Completion) (record.Record, error) {
	m, _, err := s.findUpload(req.Bucket, req.Upload)
	var file record.Record
	if err == nil {
		file, err = m.complete(&req)
	}
	if !errors.Is(err, ErrNoSuchUpload) && !errors.Is(err, errCompleted) || errors.Is(err, coord.ErrIndeterminate) {
		return file, err
	}
	if file, err = m.read(m.File); err != nil {
		return record.Record{}, err
	} else if !file.Manifest.Of(m.ID) || file.Meta.ETag != req.ETag {
		return record.Record{}, ErrNoSuchUpload
	}
	return file, nil
}

// claim is a Complete's hold on an upload, which no Abort can then win.
type claim struct {
	origin record.Version
	// alone is set if the upload was open. Until the claim is taken over, no other attempt can write the file.
	alone   bool
	headers []record.Header
	file    record.Record
}

func (m *multipart) complete(req *Completion) (record.Record, error) {
	held, err := m.claim(req)
	if err != nil {
		return record.Record{}, err
	}
	written, err := m.put(m.ref(m.File), m.gated(coord.Write{Value: held.file, Waited: m.waited(), Abandoned: req.Abandoned, Call: req.Call, Reserved: req.Reserved, If: func(present *record.Record) error {
		if present.Manifest.Of(m.ID) {
			return errCompleted
		}
		if req.If != nil {
			if err := req.If(present); err != nil {
				return err
			}
		}
		// Tidy must not delete a part that a late Complete then names. This check runs after the round has left its promise.
		// So whoever ends the upload and then reads the file has either made it fail, or meets the promise and settles the round.
		_, err := m.state()
		return err
	}}))
	switch {
	case errors.Is(err, coord.ErrIndeterminate):
	case err == nil, errors.Is(err, errCompleted):
		// The file is stored whether or not this succeeds. An upload that is left claimed expires like any other.
		_ = m.remove(m.Name())
		m.tidySoon()
	case held.alone:
		// If this fails, the upload stays claimed, and can still be completed or aborted.
		_, _ = m.swap(held.origin, bodiless(record.Meta{Headers: held.headers}))
	}
	return written.Record, err
}

func (m *multipart) claim(req *Completion) (*claim, error) {
	for giveUp := m.rt.Elapsed() + coord.Patience; m.rt.Elapsed() < giveUp; {
		stored, state, err := m.parts(1, math.MaxUint16)
		if err != nil {
			return nil, err
		} else if claimed(&state) && state.Meta.ETag != req.ETag {
			return nil, ErrNoSuchUpload
		}
		held := &claim{alone: !claimed(&state), headers: state.Meta.Headers}
		held.file = record.Record{Live: true, Manifest: &record.Manifest{Upload: m.ID}}
		if held.file.Manifest.Parts, held.file.Meta, err = req.Assemble(held.headers, stored); err != nil {
			return nil, err
		}
		for _, p := range held.file.Manifest.Parts {
			held.file.Size += p.Blob.Size
		}
		w := bodiless(record.Meta{ETag: req.ETag, Headers: held.headers})
		w.Abandoned = req.Abandoned
		if held.origin, err = m.swap(state.Origin, w); !errors.Is(err, errChanged) {
			return held, err
		}
	}
	return nil, fmt.Errorf("%w: %s", coord.ErrUnavailable, errChanged.Error())
}

const (
	// claimWait is how long an Abort waits for a Complete that is under way.
	claimWait = 5 * time.Second
	claimPoll = 20 * time.Millisecond
)

// Abort ends an upload. If it returns nil, no file was or will be made of the upload.
func (s *Service) Abort(bucket string, u record.Upload) error {
	m, state, err := s.findUpload(bucket, u)
	for began := s.rt.Elapsed(); err == nil; state, err = m.state() {
		waited := s.rt.Elapsed() - began
		if waited > coord.Patience {
			return fmt.Errorf("%w: %s", coord.ErrUnavailable, errChanged.Error())
		}
		if claimed(&state) && waited < claimWait {
			env.Sleep(s.rt, max(claimPoll, waited/4))
			continue
		}
		if _, err := m.swap(state.Origin, m.gated(coord.Write{})); errors.Is(err, errChanged) {
			continue
		} else if err != nil {
			return err
		}
		m.tidySoon()
		if claimed(&state) {
			return fmt.Errorf("%w: the upload has ended, but a stalled Complete may have written its file", coord.ErrIndeterminate)
		}
		return nil
	}
	return err
}
