package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/sys/arrival"
	"baton.example/baton/internal/sys/cork"
)

// continueWait is how long a request that expects 100 Continue waits for it.
const continueWait = time.Second

// link is a connection to a server.
type link struct {
	transport *Transport
	host      string
	socket    *cork.Conn
	conn      net.Conn // the socket, or TLS on it
	reader    *bufio.Reader
	head      bytes.Buffer
	idleSince time.Time
	release   func() // gives up its place among the transport's links, once
}

func (l *link) close() {
	_ = l.socket.Close() // closing TLS writes, and so may wait for the server
	l.release()
}

// usable is for an idle link. If that has anything to read, its server has closed it.
func (l *link) usable() bool {
	return l.reader.Buffered() == 0 && !arrival.Polls(l.socket, unix.POLLIN)
}

// trip is one request's use of a link. It is also the body of the response.
type trip struct {
	link *link
	ctx  context.Context //nolint:containedctx // that of the request, since Read has none
	// unwatch keeps the context from closing the link, and reports whether it was in time.
	unwatch func() bool
	// halves counts the request and the response, until each has ended in good order. The link is then used again.
	halves atomic.Int32

	body    io.Reader
	ended   atomic.Bool // the response has
	last    bool        // the link takes no further request
	arrived bool        // all of the body is in the link's buffer
}

func (l *link) exchange(r *http.Request) (*http.Response, error) {
	t := &trip{link: l, ctx: r.Context(), unwatch: context.AfterFunc(r.Context(), l.close)}
	t.halves.Store(2)
	if err := l.sendHead(r); err != nil {
		return nil, t.end(err)
	}
	var wanted chan bool
	if r.ContentLength == 0 {
		t.endHalf()
	} else {
		wanted = make(chan bool, 1)
		go t.sendBody(r, wanted)
	}
	response, err := t.awaitResponse(r, wanted)
	if err != nil {
		return nil, t.end(err)
	}
	t.body, t.last = response.Body, response.Close
	t.arrived = 0 <= response.ContentLength && response.ContentLength <= int64(l.reader.Buffered())
	if response.Body == http.NoBody {
		_ = t.end(io.EOF)
	} else {
		response.Body = t
	}
	return response, nil
}

// sendHead passes on the request's header as it is, but for the length. net/http would add to it, and would give a
// length of 0 to an upload that has none, which a server must refuse.
func (l *link) sendHead(r *http.Request) error {
	l.head.Reset()
	fmt.Fprintf(&l.head, "%s %s HTTP/1.1\r\nHost: %s\r\n", r.Method, r.URL.RequestURI(), cmp.Or(r.Host, r.URL.Host))
	_ = r.Header.WriteSubset(&l.head, map[string]bool{"Content-Length": true}) // a buffer takes everything
	if r.ContentLength < 0 {
		l.head.WriteString("Transfer-Encoding: chunked\r\n")
	} else if r.ContentLength > 0 || r.Header["Content-Length"] != nil {
		fmt.Fprintf(&l.head, "Content-Length: %d\r\n", r.ContentLength)
	}
	l.head.WriteString("\r\n")
	_, err := l.conn.Write(l.head.Bytes())
	return err
}

// awaitResponse returns the final response. It tells wanted whether the first was a 100 Continue.
func (t *trip) awaitResponse(r *http.Request, wanted chan<- bool) (*http.Response, error) {
	for {
		response, err := http.ReadResponse(t.link.reader, r)
		interim := err == nil && response.StatusCode < http.StatusOK
		select {
		case wanted <- interim:
		default:
		}
		if !interim {
			return response, err
		}
	}
}

// sendBody runs beside awaitResponse, since a server may answer before it has read the body.
func (t *trip) sendBody(r *http.Request, wanted <-chan bool) {
	defer func() { _ = r.Body.Close() }()
	send := true
	if r.Header["Expect"] != nil {
		select {
		case send = <-wanted:
		case <-time.After(continueWait):
		}
	}
	if !send {
		return // the link is closed when the request's context ends
	}
	err := t.link.copyBody(r)
	switch failed, _ := errors.AsType[*net.OpError](err); {
	case err == nil:
		t.endHalf()
	case failed == nil || failed.Op != "write": // a server that takes no more may have answered
		t.link.close()
	}
}

func (l *link) copyBody(r *http.Request) error {
	through := l.transport.buffers.Get(sendBytes)
	defer through.Release()
	if r.ContentLength < 0 {
		chunks := httputil.NewChunkedWriter(l.conn)
		if _, err := io.CopyBuffer(corking{l.socket, chunks}, r.Body, through.Bytes()); err != nil {
			return err
		}
		_, err := io.WriteString(l.conn, "0\r\n\r\n")
		return err
	}
	to := io.Writer(l.socket)
	if l.conn != l.socket {
		to = corking{l.socket, l.conn}
	}
	n, err := io.CopyBuffer(to, io.LimitReader(r.Body, r.ContentLength), through.Bytes())
	if err == nil && n < r.ContentLength {
		return io.ErrUnexpectedEOF
	}
	return err
}

// corking makes one system call of each write to something that frames it.
type corking struct {
	socket *cork.Conn
	to     io.Writer
}

func (c corking) Write(p []byte) (int, error) {
	c.socket.Cork()
	n, err := c.to.Write(p)
	return n, errors.Join(err, c.socket.Uncork())
}

func (t *trip) Read(p []byte) (int, error) {
	n, err := t.body.Read(p)
	if err != nil {
		err = t.end(err)
	}
	return n, err
}

func (t *trip) Close() error {
	if t.arrived && !t.ended.Load() {
		_, _ = io.Copy(io.Discard, t) // which saves the link
	}
	_ = t.end(http.ErrBodyReadAfterClose)
	return nil
}

// end ends the response, which is whole if err is io.EOF. It returns the error that the caller should see.
func (t *trip) end(err error) error {
	whole := err == io.EOF //nolint:errorlint // a reader returns exactly this
	if first := t.ended.CompareAndSwap(false, true); first && whole && !t.last {
		t.endHalf()
	} else if first {
		t.unwatch()
		t.link.close()
	}
	if whole {
		return err
	}
	return cmp.Or(context.Cause(t.ctx), err)
}

func (t *trip) endHalf() {
	if t.halves.Add(-1) == 0 && t.unwatch() {
		t.link.transport.putBack(t.link)
	}
}
