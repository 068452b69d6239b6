package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"
)

const (
	connBuffer = 8 << 10
	maxIdle    = 10 * time.Second // below the idle timeout of any server that we know
)

// endpoint sends HTTP/1.1 requests on the caller's own goroutine. http.Transport passes each one through two more,
// which doubles the cost of a small request.
type endpoint struct {
	url   *url.URL
	trust *tls.Config

	mu   sync.Mutex
	idle []*conn // the last is the most recently used
}

type conn struct {
	net.Conn
	reader *bufio.Reader
	head   bytes.Buffer
	used   time.Time
}

func (e *endpoint) take(ctx context.Context) (*conn, error) {
	e.mu.Lock()
	if last := len(e.idle) - 1; last >= 0 && time.Since(e.idle[last].used) < maxIdle {
		defer e.mu.Unlock()
		c := e.idle[last]
		e.idle = e.idle[:last]
		return c, nil
	}
	e.mu.Unlock()
	e.closeIdle()
	dial := new(net.Dialer).DialContext
	if e.url.Scheme == "https" {
		dial = (&tls.Dialer{Config: e.trust}).DialContext
	}
	raw, err := dial(ctx, "tcp", net.JoinHostPort(e.url.Hostname(), cmp.Or(e.url.Port(), e.url.Scheme)))
	if err != nil {
		return nil, err
	}
	return &conn{Conn: raw, reader: bufio.NewReaderSize(raw, connBuffer)}, nil
}

func (e *endpoint) closeIdle() {
	e.mu.Lock()
	idle := e.idle
	e.idle = nil
	e.mu.Unlock()
	for _, c := range idle {
		_ = c.Close()
	}
}

// roundTrip sends r once. Closing the response's body frees the connection.
func (e *endpoint) roundTrip(r *http.Request) (*http.Response, error) {
	ctx := r.Context()
	c, err := e.take(ctx)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	// A server may answer before it has read the whole body, so a failed write is no reason not to read.
	writeErr := c.write(r)
	response, err := http.ReadResponse(c.reader, r)
	if err != nil {
		stop()
		_ = c.Close()
		if ctx.Err() == nil {
			e.closeIdle() // the server has probably died, and taken those with it
		}
		return nil, cmp.Or(ctx.Err(), writeErr, err)
	}
	response.Body = &responseBody{ReadCloser: response.Body, endpoint: e, conn: c, stop: stop, reusable: writeErr == nil && !response.Close}
	return response, nil
}

// write sends the head and the body with one system call where it can, straight from the pool of random bytes.
func (c *conn) write(r *http.Request) error {
	c.head.Reset()
	fmt.Fprintf(&c.head, "%s %s HTTP/1.1\r\nHost: %s\r\n", r.Method, r.URL.RequestURI(), r.Host)
	if r.Method == http.MethodPut {
		fmt.Fprintf(&c.head, "Content-Length: %d\r\n", r.ContentLength)
	}
	_ = r.Header.Write(&c.head) // a buffer never fails
	c.head.WriteString("\r\n")
	parts := net.Buffers{c.head.Bytes()}
	whole, atOnce := r.Body.(*body)
	for atOnce && whole.offset < whole.size {
		parts = append(parts, whole.next(poolSize))
	}
	_, err := parts.WriteTo(c.Conn)
	if err == nil && !atOnce && r.Body != nil {
		_, err = io.Copy(c.Conn, r.Body)
	}
	return err
}

type responseBody struct {
	io.ReadCloser
	endpoint *endpoint
	conn     *conn
	stop     func() bool
	reusable bool
}

func (b *responseBody) Close() error {
	err := b.ReadCloser.Close() // reads what is left
	if !b.stop() || err != nil || !b.reusable {
		_ = b.conn.Close()
		return err
	}
	b.conn.used = time.Now()
	b.endpoint.mu.Lock()
	defer b.endpoint.mu.Unlock()
	b.endpoint.idle = append(b.endpoint.idle, b.conn)
	return nil
}
