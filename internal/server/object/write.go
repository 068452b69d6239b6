package object

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
)

// Write stores or deletes a file, and returns the version that readers will see. coord.Written says when that is zero.
func (s *Service) Write(req Write) (record.Version, error) {
	_, bucket, err := s.FindBucket(req.Bucket)
	if err != nil {
		return record.Version{}, err
	}
	content, err := s.store(record.Key{Bucket: bucket.ID, Name: req.Key}, &req)
	if err != nil {
		return record.Version{}, err
	}
	defer content.end()
	return s.commit(coord.Named(req.Bucket, req.Key), content, &req)
}

// content is a write's value, whose bytes have been taken from the client.
type content struct {
	key    record.Key
	value  record.Record
	upload *blob.Upload // nil for a tombstone or an inline body
	named  bool         // a record that names its blobs has been sent
}

func (c *content) end() {
	if c.upload != nil {
		c.upload.End(c.named)
	}
}

// store reads a write's body into blobs, or into the value itself if it is small.
func (s *Service) store(k record.Key, req *Write) (c *content, err error) {
	c = &content{key: k}
	if req.Body == nil {
		return c, nil
	}
	if req.Size > record.MaxBlobSize {
		// This only spares the upload. The check that counts comes after the body, which may take hours.
		if err := s.quotaOf(k, req.Size).checkRoom(); err != nil {
			return nil, err
		}
	}
	// A file of parts is read from a listing of them, which has no inline bodies.
	if req.Size == 0 || req.Size <= record.InlineLimit && !record.IsPart(k.Name) {
		c.value.Inline, err = blob.ReadAll(req.Body, req.Size)
		if req.Digest != nil {
			req.Digest.Write(c.value.Inline)
		}
	} else {
		c.upload, err = s.blobs.Upload(k, req.Body, req.Size, req.Digest)
	}
	if err != nil {
		return nil, explain(err)
	}
	c.value.Live, c.value.Size = true, req.Size
	if c.value.Meta, err = req.Describe(); err != nil {
		c.end()
		return nil, err
	}
	return c, nil
}

// commit writes the record that names a content, within its bucket's quota.
func (s *Service) commit(ref coord.Ref, c *content, req *Write) (record.Version, error) {
	if c.value.Live {
		room, err := s.quotaOf(c.key, c.value.Size).takeRoom()
		if err != nil {
			return record.Version{}, err
		}
		defer room.end()
	}
	w := coord.Write{Value: c.value, If: req.If, Abandoned: req.Abandoned, Call: req.Call, Reserved: req.Reserved}
	if c.upload != nil {
		w.Bytes = c.upload
	}
	c.named = true // until the outcome says otherwise, so that a panic releases nothing
	written, err := s.put(ref, w)
	c.named = written.Sent
	if err != nil {
		return record.Version{}, explain(err)
	}
	return written.Record.Origin, nil
}

// put writes a record, and frees the parts of the file that it replaces.
func (s *Service) put(ref coord.Ref, w coord.Write) (coord.Written, error) {
	written, err := s.Put(ref, w)
	if err == nil && written.Replaced != nil {
		(&multipart{s, written.Key.Bucket, record.Upload{File: written.Key.Name, ID: written.Replaced.Upload}}).tidySoon()
	}
	return written, err
}

// explain gives an error of package blob the name by which a front end knows it.
func explain(err error) error {
	switch {
	case errors.Is(err, blob.ErrFull):
		return fmt.Errorf("%w: %w", coord.ErrFull, err)
	case errors.Is(err, blob.ErrUnavailable):
		return fmt.Errorf("%w: %w", coord.ErrUnavailable, err)
	}
	return err
}
