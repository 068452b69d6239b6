package coord

import (
	"bytes"
	"errors"

	"baton.example/baton/internal/proto/record"
)

// A multipart upload is a set of ordinary records on its file's route, so the rules carry it through every handover.
// Its own record is live until the upload ends. That record's ETag is empty while the upload is open, and is
// the file's once a Complete has claimed it. Parts are deleted only after the upload has ended: see Tidy.

// errChanged fails a swap.
var errChanged = errors.New("the upload's record has changed")

// Part is a part as it was stored.
type Part struct {
	record.Part
	Meta   record.Meta
	Origin record.Version // of the parts that share a number, the highest counts
}

// OpenUpload is an upload that has not ended, with what was given at its creation.
type OpenUpload struct {
	record.Upload
	Headers []record.Header
}

// multipart is one call's handle on an upload. It names the bucket by id, so all its steps meet the same bucket.
type multipart struct {
	*Coordinator
	bucket record.BucketID
	record.Upload
}

// findUpload returns the upload's record. With ErrNoSuchUpload the handle is still good.
func (c *Coordinator) findUpload(bucket string, u record.Upload) (*multipart, record.Record, error) {
	o := c.newOp(bucket, record.Key{Name: u.Name()})
	state, err := o.uploadState()
	return &multipart{c, o.key.Bucket, u}, state, err
}

func (o *op) uploadState() (record.Record, error) {
	r, err := (&reader{op: o}).resolve()
	if err == nil && !r.Live {
		err = ErrNoSuchUpload
	}
	return r, err
}

func (m *multipart) op(name string) *op { return m.newOp("", record.Key{Bucket: m.bucket, Name: name}) }

func (m *multipart) read(name string) (record.Record, error) {
	return (&reader{op: m.op(name)}).resolve()
}

// state returns the upload's record, unless the upload has ended.
func (m *multipart) state() (record.Record, error) { return m.op(m.Name()).uploadState() }

func claimed(state *record.Record) bool { return state.Meta.ETag != "" }

// bodiless is a write of a live record with no bytes.
func bodiless(meta record.Meta) Write {
	return Write{Body: bytes.NewReader(nil), Describe: func() (record.Meta, error) { return meta, nil }}
}

// swap makes a write to the upload's record, if that is still the one that was written as from.
func (m *multipart) swap(from record.Version, w Write) (record.Version, error) {
	w.If = func(present *record.Record) error {
		if !present.Live || present.Origin != from {
			return errChanged
		}
		return nil
	}
	return m.op(m.Name()).writer(w).write()
}

// CreateUpload begins a multipart upload, and keeps the headers for its Complete.
func (c *Coordinator) CreateUpload(bucket, key string, headers []record.Header) (record.UploadID, error) {
	u := record.Upload{File: key, ID: record.NewUploadID(c.Peers.ClusterTime(), c.Runtime.Uint64())}
	_, err := c.newOp(bucket, record.Key{Name: u.Name()}).writer(bodiless(record.Meta{Headers: headers})).write()
	return u.ID, err
}

// WritePart stores a part. prepare is given the upload's headers, and returns the part's Body, Size, Digest, Describe and Abandoned.
func (c *Coordinator) WritePart(bucket string, u record.Upload, number uint16, prepare func([]record.Header) (Write, error)) error {
	m, state, err := c.findUpload(bucket, u)
	if err != nil {
		return err
	} else if claimed(&state) {
		return ErrNoSuchUpload
	}
	req, err := prepare(state.Meta.Headers)
	if err != nil {
		return err
	}
	defer m.keepAlive(state)()
	w := m.op(u.PartName(record.Part{Number: number, Attempt: c.Runtime.Uint64()})).writer(req)
	defer w.releaseUnsent()
	if err := w.takeBody(); err != nil {
		return err
	}
	// The body may have taken hours.
	if _, err := m.state(); err != nil {
		return err
	}
	w.progressed()
	_, err = w.conclude()
	return err
}

const partsPage = 1024

// eachPart yields the parts whose names have a prefix, superseded ones included.
func (m *multipart) eachPart(prefix, from string, yield func(Part) bool) error {
	return m.op(m.Name()).each(prefix, from, partsPage, func(f Listed) bool {
		p := Part{Meta: f.Record.Meta, Origin: f.Record.Origin}
		if _, p.Part = record.ParseInternal(f.Name); len(f.Record.Blobs) > 0 {
			p.Blob = f.Record.Blobs[0]
		}
		return yield(p)
	})
}

// parts returns the latest part of each number from one on, up to a limit, and the upload's record.
func (m *multipart) parts(from uint16, limit int) (parts []Part, state record.Record, err error) {
	err = m.eachPart(m.PartsPrefix(), m.NumberPrefix(from), func(p Part) bool {
		switch last := len(parts) - 1; {
		case last >= 0 && parts[last].Number == p.Number:
			if p.Origin.Above(parts[last].Origin) {
				parts[last] = p
			}
		case len(parts) == limit:
			return false
		default:
			parts = append(parts, p)
		}
		return true
	})
	if err == nil {
		// This comes second: if the upload has not ended by now, no part was deleted under the listing.
		state, err = m.state()
	}
	return parts, state, err
}

// Parts returns up to limit parts from a number on, and the upload's headers.
func (c *Coordinator) Parts(bucket string, u record.Upload, from uint16, limit int) ([]Part, []record.Header, error) {
	m, _, err := c.findUpload(bucket, u)
	if err != nil {
		return nil, nil, err
	}
	parts, state, err := m.parts(from, limit)
	return parts, state.Meta.Headers, err
}

// Uploads returns the first uploads, up to a limit above 0, whose files have a prefix, in order of file and then of id from one on.
func (c *Coordinator) Uploads(bucket, prefix string, from record.Upload, limit int) (uploads []OpenUpload, err error) {
	err = c.newOp(bucket, record.Key{}).each(record.UploadsPrefix(prefix), from.Name(), max(limit, 128), func(f Listed) bool {
		u, _ := record.ParseInternal(f.Name)
		uploads = append(uploads, OpenUpload{u, f.Record.Meta.Headers})
		return len(uploads) < limit
	})
	return uploads, err
}
