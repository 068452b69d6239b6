package coord

import "io"

// PacedBody is a Write's Body whose client may be slow. It provides the memory for each chunk, and takes it all back
// when the client falls behind. A Write uses these methods instead of Read, unless the body is inline.
type PacedBody interface {
	// TryNext returns the next size bytes, or nil if they cannot be had promptly.
	// The caller holds fewer than HeldChunks earlier chunks.
	TryNext(size int64) ([]byte, error)
	// Next returns the next size bytes, however long they take. The caller holds no earlier chunk.
	Next(size int64) ([]byte, error)
}

// PacedWriter is a writer of a File's Body whose client may be slow. Its Write does not wait long, and keeps the bytes
// somewhere else if it has to.
type PacedWriter interface {
	// KeepingUp reports whether the caller may fetch more chunks, up to HeldChunks with those that it has.
	KeepingUp() bool
	// CatchUp waits for the client, and then for the memory to fetch a chunk. The caller holds none.
	CatchUp() error
}

// HeldChunks is the most that an upload or a download has in memory.
const HeldChunks = 4

// unpacedBody and unpacedWriter are for a reader and a writer that have no client to wait for.
type (
	unpacedBody   struct{ io.Reader }
	unpacedWriter struct{}
)

func (b unpacedBody) TryNext(size int64) ([]byte, error) { return readBody(b, size) }
func (b unpacedBody) Next(size int64) ([]byte, error)    { return readBody(b, size) }

func (unpacedWriter) KeepingUp() bool { return true }
func (unpacedWriter) CatchUp() error  { return nil }

// ahead returns how many chunks a read asks for at first.
func (r Read) ahead() int {
	if r.OneChunk != nil && r.OneChunk() {
		return 1
	}
	return readAhead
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
