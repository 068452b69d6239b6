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

// putBack writes an entry's bytes to the cluster, in the parts that give it the same ETag.
func (v *Vault) putBack(ctx context.Context, to *remote.Store, w remote.Write, e *entry, buffer *bytes.Buffer) error {
	s := &stored{vault: v, bucket: w.Bucket, entry: e}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	defer s.stop(nil)
	defer s.close()
	var err error
	if len(e.Parts) > 0 || e.Size > largestPut {
		err = s.putParts(to, w)
	} else {
		err = s.putWhole(to, w, buffer)
	}
	if cause, ofVault := errors.AsType[vaultError](context.Cause(s.ctx)); ofVault {
		return cause
	} else if err != nil {
		return fmt.Errorf("writing to the cluster: %w", err)
	}
	return nil
}

func (s *stored) putWhole(to *remote.Store, w remote.Write, buffer *bytes.Buffer) error {
	var digests http.Header
	if sum := md5In(s.entry.ETag); sum != nil {
		digests = contentMD5(sum)
	}
	if len(s.entry.Chunks) == 1 && digests != nil {
		return s.putSmall(to, w, digests, buffer)
	}
	_, err := to.Put(s.ctx, w, io.NewSectionReader(s, 0, s.entry.Size), digests)
	return err
}

// putSmall leaves the check to the cluster, which stores nothing that fails the MD5 in digests.
// The SHA-256 would take a third of the restore's CPU, so it serves only to explain a refusal.
func (s *stored) putSmall(to *remote.Store, w remote.Write, digests http.Header, buffer *bytes.Buffer) error {
	o := s.entry.Chunks[0].in(s.bucket)
	data, err := s.vault.get(s.ctx, object{Name: o.Name}, buffer)
	if err != nil {
		s.stop(vaultError{err})
		return err
	}
	if _, err = to.Put(s.ctx, w, bytes.NewReader(data), digests); err != nil && digestOf(data) != o.SHA256 {
		s.stop(vaultError{o.spoilt()})
	}
	return err
}

func (s *stored) putParts(to *remote.Store, w remote.Write) (err error) {
	parts := s.entry.Parts
	for left := s.entry.Size; s.entry.Parts == nil && left > 0; left -= largestPut {
		parts = append(parts, min(left, largestPut))
	}
	w.Header = remote.AskingForChecksum(w.Header)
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
		return &remote.Error{Status: http.StatusBadRequest, Code: "BadDigest", Message: "Its ETag would differ."}
	}
	_, err = upload.Complete(s.ctx)
	return err
}
