package blob

import (
	"fmt"
	"io"
)

// HeldBlobs is the most that an upload or a download has in memory.
const HeldBlobs = 4

// Body is an upload's bytes, whose client may be slow. It provides the memory for each blob, and takes it all back
// when the client falls behind. Read is for a body that is too small for a blob.
type Body interface {
	io.Reader
	// TryNext returns the next size bytes, or nil if they cannot be had promptly.
	// The caller holds fewer than HeldBlobs earlier blobs.
	TryNext(size int64) ([]byte, error)
	// Next returns the next size bytes, however long they take. The caller holds no earlier blob.
	Next(size int64) ([]byte, error)
}

// Sink takes a download, whose client may be slow. Its Write does not wait long, and keeps the bytes somewhere else if it has to.
type Sink interface {
	io.Writer
	// KeepingUp reports whether the caller may fetch more blobs, up to HeldBlobs with those that it has.
	KeepingUp() bool
	// CatchUp waits for the client, and then for the memory to fetch a blob. The caller holds none.
	CatchUp() error
}

// Stream is bytes that are ready to be downloaded, once.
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

func (b plainBody) TryNext(size int64) ([]byte, error) { return ReadAll(b, size) }
func (b plainBody) Next(size int64) ([]byte, error)    { return ReadAll(b, size) }
func (plainSink) KeepingUp() bool                      { return true }
func (plainSink) CatchUp() error                       { return nil }

// ReadAll reads a body of known size.
func ReadAll(body io.Reader, size int64) ([]byte, error) {
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, fmt.Errorf("reading the body: %w", err)
	}
	return data, nil
}
