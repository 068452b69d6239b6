package transport

import (
	"bytes"
	"io"
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/budget"
)

// CutTail makes a request look like one whose body lacks its last bytes. ReadTail returns those.
func (x *Exchange) CutTail(hidden int64) {
	r := x.R.Clone(x.R.Context()) // net/http goes by its own copy for what is left to read
	r.Header.Del(extension.TailHeader)
	r.Header.Del(extension.SharedTailHeader)
	whole := r.Body
	if r.ContentLength < 0 {
		body := &allButTail{from: whole, size: int(hidden)}
		r.Body, x.tail = io.NopCloser(body), func() ([]byte, error) { return body.held, nil }
	} else {
		r.ContentLength -= hidden
		r.Header.Set("Content-Length", strconv.FormatInt(r.ContentLength, 10))
		r.Body = io.NopCloser(io.LimitReader(whole, r.ContentLength))
		x.tail = func() ([]byte, error) {
			x.R.Body = whole
			defer func(received int64) { x.Received = received }(x.Received) // the tail is the gateway's, and not the client's
			return io.ReadAll(x)
		}
	}
	x.R = r
}

// allButTail reads a body of unknown length, and always holds its last size bytes back.
type allButTail struct {
	from io.Reader
	size int
	held []byte
}

func (b *allButTail) Read(p []byte) (n int, err error) {
	p = p[:min(len(p), budget.FreeBytes)]
	for n == 0 && err == nil && len(p) > 0 {
		n, err = b.from.Read(p)
		b.held = append(b.held, p[:n]...)
		n = copy(p, b.held[:max(len(b.held)-b.size, 0)])
		b.held = append(b.held[:0], b.held[n:]...)
	}
	return n, err
}

// ReadTail returns the text of the first tail, if there is one, once the body has been read.
func (x *Exchange) ReadTail() (string, error) {
	if x.tail == nil {
		return "", nil
	}
	if _, err := io.Copy(io.Discard, x); err != nil {
		return "", ReadFailure(err)
	}
	tail, err := x.tail()
	if err != nil {
		return "", ReadFailure(err)
	}
	x.tail = nil
	return string(bytes.TrimRight(tail[:min(len(tail), extension.TailBytes)], " ")), nil
}
