package blob

import (
	"fmt"
	"io"
)

// PacedBody is an upload's body whose client may be slow. It provides the memory for each blob, and takes it all back
// when the client falls behind. An upload uses these methods instead of Read.
type PacedBody interface {
	// TryNext returns the next size bytes, or nil if they cannot be had promptly.
	// The caller holds fewer than HeldBlobs earlier blobs.
	TryNext(size int64) ([]byte, error)
	// Next returns the next size bytes, however long they take. The caller holds no earlier blob.
	Next(size int64) ([]byte, error)
}

// PacedWriter is a writer of a download whose client may be slow. Its Write does not wait long, and keeps the bytes
// somewhere else if it has to.
type PacedWriter interface {
	// KeepingUp reports whether the caller may fetch more blobs, up to HeldBlobs with those that it has.
	KeepingUp() bool
	// CatchUp waits for the client, and then for the memory to fetch a blob. The caller holds none.
	CatchUp() error
}

// HeldBlobs is the most that an upload or a download has in memory.
const HeldBlobs = 4

// unpacedBody and unpacedWriter are for a reader and a writer that have no client to wait for.
type (
	unpacedBody   struct{ io.Reader }
	unpacedWriter struct{}
)

func (b unpacedBody) TryNext(size int64) ([]byte, error) { return ReadAll(b, size) }
func (b unpacedBody) Next(size int64) ([]byte, error)    { return ReadAll(b, size) }

func (unpacedWriter) KeepingUp() bool { return true }
func (unpacedWriter) CatchUp() error  { return nil }

// ReadAll reads a body of known size.
func ReadAll(body io.Reader, size int64) ([]byte, error) {
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, fmt.Errorf("reading the body: %w", err)
	}
	return data, nil
}

func pacedBody(r io.Reader) PacedBody {
	if paced, ok := r.(PacedBody); ok {
		return paced
	}
	return unpacedBody{r}
}

func pacedWriter(w io.Writer) PacedWriter {
	if paced, ok := w.(PacedWriter); ok {
		return paced
	}
	return unpacedWriter{}
}
