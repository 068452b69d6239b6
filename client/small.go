package client

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"

	"baton.example/baton/client/shared/extension"
)

// smallDownload is the size up to which a body is read whole before the caller sees its response.
// Until then the GET can start again, which is the only way on if its server goes and the file has been replaced.
const smallDownload = 1 << 20

// get runs a GET of a file. After maxResumes fresh starts, it treats a small body like a large one.
func (k *call) get() (*http.Response, error) {
	if k.sender != nil {
		k.request.Header.Set(extension.TicketHeader, extension.TicketWanted)
	}
	for restarts := 0; ; restarts++ {
		again := *k
		response, err := k.run()
		if err != nil {
			return nil, err
		}
		d := k.makeResumable(response)
		if d == nil || response.ContentLength > smallDownload || hasBody(k.request) || restarts == maxResumes {
			return response, nil
		}
		if k.sender != nil && !k.sender.Hold(response.ContentLength) {
			return response, nil
		}
		d.restartable = true
		response.Body, err = k.client.hold(d, int(response.ContentLength))
		if err == nil {
			return response, nil
		}
		if !errors.Is(err, errReplaced) {
			return nil, err
		}
		k.client.failovers.Add(1)
		again.excluded = k.winner.server
		k = &again
	}
}

// hold reads a body into memory, and closes it.
func (c *Client) hold(body io.ReadCloser, size int) (io.ReadCloser, error) {
	defer func() { _ = body.Close() }()
	buffer, _ := c.buffers.Get().(*[]byte)
	if buffer == nil || cap(*buffer) < size {
		buffer = new(make([]byte, size))
	}
	held, content := &heldBody{pool: &c.buffers, buffer: buffer}, (*buffer)[:size]
	if _, err := io.ReadFull(body, content); err != nil {
		return nil, errors.Join(err, held.Close())
	}
	held.rest.Reset(content)
	return held, nil
}

// heldBody is a body in a pooled buffer.
type heldBody struct {
	pool *sync.Pool

	mu     sync.Mutex // a body may be closed while it is read
	buffer *[]byte    // nil once closed
	rest   bytes.Reader
}

func (b *heldBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.buffer == nil {
		return 0, http.ErrBodyReadAfterClose
	}
	return b.rest.Read(p)
}

// WriteTo spares io.Copy its buffer.
func (b *heldBody) WriteTo(w io.Writer) (int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.buffer == nil {
		return 0, http.ErrBodyReadAfterClose
	}
	return b.rest.WriteTo(w)
}

func (b *heldBody) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.buffer != nil {
		b.pool.Put(b.buffer)
		b.buffer = nil
	}
	return nil
}
