package blob

import (
	"fmt"
	"io"
	"net"

	"baton.example/baton/internal/sys/buffer"
)

// HeldBlobs is the most that an upload or a download has in memory.
const HeldBlobs = 4

// Body is an upload's bytes, whose client may be slow. It answers to a budget for the memory of each blob, and takes it
// all back when the client falls behind. Read is for a body that is too small for a blob.
type Body interface {
	io.Reader
	// TryNext returns the next size bytes, or none if they cannot be had promptly.
	// The caller holds fewer than HeldBlobs earlier blobs.
	TryNext(pool *buffer.Pool, size int64) (buffer.Buffer, error)
	// Next returns the next size bytes, however long they take. The caller holds no earlier blob.
	Next(pool *buffer.Pool, size int64) (buffer.Buffer, error)
}

// Sink takes a download, whose client may be slow. Its Write does not wait long, and keeps the bytes somewhere else if it has to.
type Sink interface {
	io.Writer
	// KeepingUp reports whether the caller may fetch more blobs, up to HeldBlobs with those that it has.
	KeepingUp() bool
	// CatchUp waits for the client, and then for the memory to fetch a blob. The caller holds none.
	CatchUp() error
}

// PartsWriter is a Sink that takes the shards of a blob together, which saves it a copy or system calls.
type PartsWriter interface {
	WriteParts(parts [][]byte) (int64, error)
}

func writeParts(to Sink, parts net.Buffers) (int64, error) {
	if w, ok := to.(PartsWriter); ok {
		return w.WriteParts(parts)
	}
	return parts.WriteTo(to)
}

// Stream is bytes that are ready to be downloaded. Its user calls SendTo exactly once, which releases their memory.
type Stream interface {
	SendTo(Sink) (written int64, err error)
}

// Bytes is a Stream that is all in memory.
type Bytes []byte

// SendTo writes the bytes at once.
func (b Bytes) SendTo(to Sink) (int64, error) {
	n, err := to.Write(b)
	return int64(n), err
}

// From returns a Body that has no client to wait for.
func From(r io.Reader) Body { return plainBody{r} }

// Into returns a Sink that has no client to wait for.
func Into(w io.Writer) Sink { return plainSink{w} }

type (
	plainBody struct{ io.Reader }
	plainSink struct{ io.Writer }
)

func (b plainBody) TryNext(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
	return b.Next(pool, size)
}

func (b plainBody) Next(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
	data := pool.Get(int(size))
	if _, err := io.ReadFull(b, data.Bytes()); err != nil {
		data.Release()
		return buffer.Buffer{}, fmt.Errorf("reading the body: %w", err)
	}
	return data, nil
}

func (plainSink) KeepingUp() bool { return true }
func (plainSink) CatchUp() error  { return nil }

// ReadAll reads a body of known size.
func ReadAll(body io.Reader, size int64) ([]byte, error) {
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, fmt.Errorf("reading the body: %w", err)
	}
	return data, nil
}
