package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"

	"baton.example/baton/internal/ops/remote"
)

// stored streams a file's chunks from the vault. Fetching each chunk whole would leave the upload silent meanwhile,
// and over a slow link the cluster would hang up. A chunk's last bytes come only if all of it matches its digest,
// so the upload of a damaged file never ends.
type stored struct {
	ctx    context.Context
	stop   context.CancelCauseFunc
	vault  *Vault
	bucket string
	entry  *entry

	// download is of the chunk that has the file's byte at offset, or nil. sum has that chunk's bytes before offset.
	download *remote.Download
	offset   int64
	sum      hash.Hash
}

// vaultError tells a failed read of the vault from a failed write to the cluster.
type vaultError struct{ cause error }

func (e vaultError) Error() string { return e.cause.Error() }

// ReadAt is called within the file's size. If the vault fails, it ends the whole write, which no retry would help.
func (s *stored) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		piece := p[n:min(len(p), n+int(chunkBytes-at%chunkBytes))]
		if err := s.readWithinChunk(piece, at); err != nil {
			s.stop(vaultError{err})
			return n, err
		}
		n += len(piece)
	}
	return n, nil
}

func (s *stored) readWithinChunk(p []byte, at int64) (err error) {
	o, start := s.entry.Chunks[at/chunkBytes].in(s.bucket), at-at%chunkBytes
	end := min(start+chunkBytes, s.entry.Size)
	if s.download == nil || s.offset != at {
		s.close()
		if s.download, err = s.vault.store.Get(s.ctx, remote.Read{Bucket: s.vault.bucket, Key: o.Name}); err != nil {
			return o.unread(err)
		}
		if length := s.download.Length; length >= 0 && length != end-start {
			return o.spoilt()
		}
		s.sum = sha256.New()
		if _, err := io.CopyN(s.sum, s.download, at-start); err != nil {
			return o.unread(err)
		}
	}
	if _, err := io.ReadFull(io.TeeReader(s.download, s.sum), p); err != nil {
		return o.unread(err)
	}
	s.offset = at + int64(len(p))
	if s.offset < end {
		return nil
	}
	s.close()
	if hex.EncodeToString(s.sum.Sum(nil)) != o.SHA256 {
		return o.spoilt()
	}
	return nil
}

func (s *stored) close() {
	if s.download != nil {
		_ = s.download.Close()
		s.download = nil
	}
}
