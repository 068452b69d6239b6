package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"baton.example/baton/internal/ops/remote"
)

// largestPut is S3's limit on a file that is sent whole, and on a part.
const largestPut = 5 << 30

// stored is a file's bytes in the vault. It has one chunk in memory, and hands out none that fails its digest.
type stored struct {
	ctx    context.Context
	stop   context.CancelCauseFunc
	vault  *Vault
	bucket string
	entry  *entry

	buffer *bytes.Buffer
	loaded int // the chunk that data is, counted from 1
	data   []byte
}

// vaultError tells a failed read of the vault from a failed write to the cluster.
type vaultError struct{ cause error }

func (e vaultError) Error() string { return e.cause.Error() }

// chunk ends the whole write if the vault fails, since no other attempt at the cluster would help.
func (s *stored) chunk(i int) (_ []byte, err error) {
	if s.ctx.Err() == nil && s.loaded != i+1 {
		s.loaded = i + 1
		if s.data, err = s.vault.get(s.ctx, s.entry.Chunks[i].in(s.bucket), s.buffer); err != nil {
			s.stop(vaultError{err})
		}
	}
	return s.data, context.Cause(s.ctx)
}

// ReadAt is called within the file's size.
func (s *stored) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		data, err := s.chunk(int(at / chunkBytes))
		if err != nil {
			return n, err
		}
		n += copy(p[n:], data[at%chunkBytes:])
	}
	return n, nil
}

// putBack writes an entry's bytes to the cluster, in the parts that give it the same ETag.
func (v *Vault) putBack(ctx context.Context, to *remote.Store, w remote.Write, e *entry, buffer *bytes.Buffer) error {
	s := &stored{vault: v, bucket: w.Bucket, entry: e, buffer: buffer}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	defer s.stop(nil)
	var err error
	if len(e.Parts) > 0 || e.Size > largestPut {
		err = s.putParts(to, w)
	} else {
		err = s.putWhole(to, w)
	}
	if cause, ofVault := errors.AsType[vaultError](context.Cause(s.ctx)); ofVault {
		return cause
	} else if err != nil {
		return fmt.Errorf("writing to the cluster: %w", err)
	}
	return nil
}

func (s *stored) putWhole(to *remote.Store, w remote.Write) error {
	var body remote.Payload = io.NewSectionReader(s, 0, s.entry.Size)
	if len(s.entry.Chunks) == 1 {
		data, err := s.chunk(0)
		if err != nil {
			return err
		}
		body = bytes.NewReader(data)
	}
	var digests http.Header
	if sum := md5In(s.entry.ETag); sum != nil {
		digests = contentMD5(sum)
	}
	_, err := to.Put(s.ctx, w, body, digests)
	return err
}

func (s *stored) putParts(to *remote.Store, w remote.Write) (err error) {
	parts := s.entry.Parts
	for left := s.entry.Size; s.entry.Parts == nil && left > 0; left -= largestPut {
		parts = append(parts, min(left, largestPut))
	}
	upload, err := to.Begin(s.ctx, w)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			upload.Abort(s.ctx)
		}
	}()
	var offset int64
	for _, size := range parts {
		if err := upload.Send(s.ctx, io.NewSectionReader(s, offset, size), nil); err != nil {
			return err
		}
		offset += size
	}
	if s.entry.Parts != nil && upload.ETag() != s.entry.ETag {
		return &remote.Error{Status: http.StatusBadRequest, Code: "BadDigest", Message: "The parts do not match the ETag."}
	}
	_, err = upload.Complete(s.ctx)
	return err
}
