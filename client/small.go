package client

import (
	"bytes"
	"errors"
	"io"
	"math/bits"
	"net/http"
	"sync"

	"baton.example/baton/client/shared/extension"
)

// smallDownload is the size up to which an attempt reads a file's body whole, as part of its answer. Such a GET is
// hedged and failed over until its last byte, and so ends whole even if its server goes and its file is replaced.
const (
	smallDownloadBits = 20
	smallDownload     = 1 << smallDownloadBits
)

// get runs a GET of a file.
func (k *call) get() (*http.Response, error) {
	if k.sender != nil {
		k.request.Header.Set(extension.TicketHeader, extension.TicketWanted)
	}
	k.downloads = true
	response, err := k.run()
	if err == nil && !k.winner.held {
		k.makeResumable(response)
	}
	return response, err
}

// mayHold reports whether an attempt is to read a response's body into memory. Any goroutine may call it.
func (k *call) mayHold(response *http.Response) bool {
	small := 0 < response.ContentLength && response.ContentLength <= smallDownload
	return k.downloads && small && response.StatusCode < 300 && (k.sender == nil || k.sender.Hold(response.ContentLength))
}

// bufferPools has a pool of *[]byte for each power of two.
type bufferPools [smallDownloadBits + 1]sync.Pool

// hold reads a body into memory, and closes it.
func (p *bufferPools) hold(body io.ReadCloser, size int) (io.ReadCloser, error) {
	defer func() { _ = body.Close() }()
	power := bits.Len(uint(size - 1))
	buffer, _ := p[power].Get().(*[]byte)
	if buffer == nil {
		buffer = new(make([]byte, 1<<power))
	}
	held, content := &heldBody{pool: &p[power], buffer: buffer}, (*buffer)[:size]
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
