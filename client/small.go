package client

import (
	"errors"
	"io"
	"math/bits"
	"net"
	"net/http"
	"sync"

	"baton.example/baton/client/shared/extension"
)

// smallDownload is the size up to which an attempt reads a file's body whole, as part of its answer. Such a GET is
// hedged and failed over until its last byte, and so ends whole even if its server goes and its file is replaced.
const (
	smallDownloadBits = 20
	smallDownload     = 1 << smallDownloadBits
	// largestDocument is the same for any other answer, such as a listing.
	largestDocument = 64 << 20
)

// get runs a GET of a file.
func (k *call) get() (*http.Response, error) {
	if k.sender != nil || k.client.options.SessionToken != "" { // a session may have no right to name a version
		k.request.Header.Set(extension.TicketHeader, extension.TicketWanted)
		k.budget = &Budget{k.client, k.sender}
	} else if k.request.Header[extension.TicketHeader] == nil {
		k.request.Header.Set(extension.TicketHeader, extension.TicketIfPublic)
	}
	k.downloads = true
	response, err := k.run()
	if err == nil && !k.winner.held {
		k.makeResumable(response)
	}
	return response, err
}

// bringsFile reports whether a response's body is some of a file, and not a document.
func (k *call) bringsFile(response *http.Response) bool {
	return k.request.Method == http.MethodGet && response.StatusCode < 300 && response.Header.Get("Etag") != ""
}

// bringsDocument reports whether a response has a body that is no file's.
func (k *call) bringsDocument(response *http.Response) bool {
	return k.request.Method != http.MethodHead && response.ContentLength != 0 && response.Body != http.NoBody && !k.bringsFile(response)
}

// mayHold reports whether an attempt is to read a response's body into memory. Any goroutine may call it.
func (k *call) mayHold(response *http.Response) bool {
	size, document := response.ContentLength, k.bringsDocument(response)
	switch {
	case size <= 0:
		return false
	case document && size <= extension.LeadBytes: // a proxy would take as much to pass it on
		return true
	}
	fits := document && size <= largestDocument || k.downloads && k.bringsFile(response) && size <= smallDownload
	return fits && (k.sender == nil || k.sender.Hold(size))
}

// bufferPools has a pool of *[]byte for each power of two.
type bufferPools [smallDownloadBits + 1]sync.Pool

// hold reads a body into memory, and closes it.
func (p *bufferPools) hold(body io.ReadCloser, size int) (io.ReadCloser, error) {
	defer func() { _ = body.Close() }()
	if lender, ok := body.(Lender); ok {
		return borrow(lender, size)
	}
	held, capacity := new(heldBody), size
	if power := bits.Len(uint(size - 1)); power < len(p) {
		held.pool, capacity = &p[power], 1<<power
		held.buffer, _ = held.pool.Get().(*[]byte)
	}
	if held.buffer == nil {
		held.buffer = new(make([]byte, capacity))
	}
	content := (*held.buffer)[:size]
	if _, err := io.ReadFull(body, content); err != nil {
		return nil, errors.Join(err, held.Close())
	}
	held.rest = net.Buffers{content}
	return held, nil
}

// heldBody is a body in memory.
type heldBody struct {
	pool *sync.Pool // nil for a large one

	mu     sync.Mutex // a body may be closed while it is read
	closed bool
	buffer *[]byte
	loans  []func() // in place of a buffer
	rest   net.Buffers
}

func (b *heldBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		return 0, http.ErrBodyReadAfterClose
	}
	return b.rest.Read(p)
}

// WriteTo spares io.Copy its buffer.
func (b *heldBody) WriteTo(w io.Writer) (int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		return 0, http.ErrBodyReadAfterClose
	}
	if parts, ok := w.(interface{ WriteParts([][]byte) (int64, error) }); ok { // which saves system calls
		rest := b.rest
		b.rest = nil
		return parts.WriteParts(rest)
	}
	return b.rest.WriteTo(w)
}

func (b *heldBody) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.buffer != nil && b.pool != nil {
		b.pool.Put(b.buffer)
	}
	for _, release := range b.loans {
		release()
	}
	b.closed, b.buffer, b.loans = true, nil, nil
	return nil
}
