package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"net/url"
	"strconv"
	"sync"
	"time"

	"baton.example/baton/client/shared/concat"
)

const (
	connBuffer = 8 << 10
	mostIdle   = 1024
	maxIdle    = 10 * time.Second // below the idle timeout of any server that we know
)

// answer is as much of a response as the checks need. Closing its body frees the connection.
type answer struct {
	status                   int
	etag, version, versionID string
	timing                   string
	size                     int64 // -1 if the response does not say
	body                     io.ReadCloser
}

// endpoint speaks HTTP/1.1 on the caller's own goroutine. The generator shares its cores with the servers that it
// measures, and net/http's client costs more for a small request than all the rest of the generator.
type endpoint struct {
	url   *url.URL
	trust *tls.Config

	mu   sync.Mutex
	idle []*conn // the last is the most recently used
}

// conn is also the body of its latest response.
type conn struct {
	net.Conn
	endpoint *endpoint
	user     *caller
	reader   *bufio.Reader
	head     []byte
	parts    net.Buffers
	used     time.Time

	content  io.Reader
	sized    io.LimitedReader // the content, if its length is known
	chunked  bool
	reusable bool
}

func (e *endpoint) take(ctx context.Context, deadline time.Time) (*conn, error) {
	e.mu.Lock()
	if last := len(e.idle) - 1; last >= 0 && time.Since(e.idle[last].used) < maxIdle {
		defer e.mu.Unlock()
		c := e.idle[last]
		e.idle = e.idle[:last]
		return c, nil
	}
	e.mu.Unlock()
	e.closeIdle()
	dialer := &net.Dialer{Deadline: deadline}
	dial := dialer.DialContext
	if e.url.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer, Config: e.trust}).DialContext
	}
	raw, err := dial(ctx, "tcp", net.JoinHostPort(e.url.Hostname(), cmp.Or(e.url.Port(), e.url.Scheme)))
	if err != nil {
		return nil, err
	}
	return &conn{Conn: raw, endpoint: e, reader: bufio.NewReaderSize(raw, connBuffer)}, nil
}

func (e *endpoint) closeIdle() {
	e.mu.Lock()
	idle := e.idle
	e.idle = nil
	e.mu.Unlock()
	for _, c := range idle {
		_ = c.Conn.Close()
	}
}

// roundTrip sends r once.
func (e *endpoint) roundTrip(user *caller, r *http.Request, deadline time.Time) (answer, error) {
	c, err := e.take(user.ctx, deadline)
	if err != nil {
		return answer{}, err
	}
	c.user = user
	user.using.Store(c)
	if user.ctx.Err() != nil {
		user.hangUp()
	}
	_ = c.SetDeadline(deadline) // on a closed connection, the write fails too
	// A server may answer before it has read the whole body, so a failed write is no reason not to read.
	writeErr := c.write(r)
	c.reusable = writeErr == nil
	a, err := c.readHead(r.Method)
	if err != nil {
		user.hangUp()
		if user.ctx.Err() == nil && time.Now().Before(deadline) {
			e.closeIdle() // the server has probably died, and taken those with it
		}
		return answer{}, cmp.Or(user.ctx.Err(), writeErr, err)
	}
	return a, nil
}

// write sends the head and the body with one system call where it can, straight from the pool of random bytes.
func (c *conn) write(r *http.Request) error {
	c.head = concat.Append(c.head[:0], r.Method, " ", r.URL.RequestURI(), " HTTP/1.1\r\nHost: ", r.Host, "\r\n")
	if r.Method == http.MethodPut || r.Method == http.MethodPost {
		c.head = concat.Append(c.head, "Content-Length: ", strconv.FormatInt(r.ContentLength, 10), "\r\n")
	}
	for name, values := range r.Header {
		c.head = concat.Append(c.head, name, ": ", values[0], "\r\n")
	}
	c.head = append(c.head, "\r\n"...)
	if r.Body == nil {
		_, err := c.Write(c.head)
		return err
	}
	c.parts = append(make(net.Buffers, 0, 4), c.head)
	whole, atOnce := r.Body.(*body)
	for atOnce && whole.offset < whole.size {
		c.parts = append(c.parts, whole.next(poolSize))
	}
	_, err := c.parts.WriteTo(c.Conn)
	if err == nil && !atOnce {
		_, err = io.Copy(c.Conn, r.Body)
	}
	return err
}

func (c *conn) readHead(method string) (a answer, err error) {
	line, err := c.reader.ReadSlice('\n')
	if err != nil {
		return a, err
	}
	status, ok := bytes.CutPrefix(line, []byte("HTTP/1.1 "))
	if a.status, err = strconv.Atoi(string(status[:min(3, len(status))])); !ok || err != nil {
		return a, fmt.Errorf("the response begins with %.40q", line)
	}
	a.size, a.body, c.chunked = -1, c, false
	for {
		if line, err = c.reader.ReadSlice('\n'); err != nil {
			return a, err
		}
		name, value, isHeader := bytes.Cut(line, []byte(":"))
		if !isHeader {
			break
		}
		is := func(want string) bool { return len(name) == len(want) && bytes.EqualFold(name, []byte(want)) }
		value = bytes.TrimSpace(value)
		switch {
		case is("ETag"):
			a.etag = string(value)
		case is(versionIDHeader):
			a.versionID = string(value)
		case is(versionHeader):
			a.version = string(value)
		case is(timingHeader):
			a.timing = string(value)
		case is("Content-Length"):
			if a.size, err = strconv.ParseInt(string(value), 10, 64); err != nil {
				return a, err
			}
		case is("Transfer-Encoding"):
			c.chunked = true
		case is("Connection"):
			c.reusable = c.reusable && !bytes.EqualFold(value, []byte("close"))
		}
	}
	c.content, c.sized = &c.sized, io.LimitedReader{R: c.reader}
	switch {
	case method == http.MethodHead, a.status == http.StatusNoContent:
		c.chunked = false
	case c.chunked:
		c.content = httputil.NewChunkedReader(c.reader)
	case a.size < 0:
		c.content, c.reusable = c.reader, false
	default:
		c.sized.N = a.size
	}
	return a, nil
}

// Read reads the response's body.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.content.Read(p)
	if errors.Is(err, io.EOF) && c.sized.N > 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// Close reads what is left of the response, and frees the connection.
func (c *conn) Close() (err error) {
	if c.chunked || c.sized.N > 0 {
		_, err = io.Copy(io.Discard, c)
	}
	if c.chunked && err == nil {
		_, err = textproto.NewReader(c.reader).ReadMIMEHeader() // the trailer
	}
	if err != nil || !c.reusable || !c.user.using.CompareAndSwap(c, nil) {
		c.user.hangUp()
		return err
	}
	c.used = time.Now()
	e := c.endpoint
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.idle) == mostIdle {
		return c.Conn.Close()
	}
	e.idle = append(e.idle, c)
	return nil
}
