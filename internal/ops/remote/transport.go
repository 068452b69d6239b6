package remote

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
	// silence is how long a connection may move no byte.
	silence = time.Minute
	// briefSilence takes its place in an Impatient call, unless that has a long body under way.
	briefSilence = 4 * time.Second
	dialWait     = 10 * time.Second
	// bufferBytes holds the headers and a small file, which then take one system call.
	bufferBytes = 16 << 10
	// writeBytes bounds one write, which must end within silence on a slow link too.
	writeBytes = 512 << 10
	// mostAnswers bounds those to one call, of which all but the last are interim.
	mostAnswers = 1000
)

// transport makes each call on the caller's goroutine, and has ceased to read the request's body when it returns.
// http.Transport hands a call to two other goroutines, and copies its body 32 KiB at a time.
// journal/decisions/the-cost-of-a-copied-file.md has the figures.
type transport struct {
	trust *tls.Config

	mu sync.Mutex
	// idle has, for each host, at most as many connections as it has had calls at once.
	idle map[string][]*connection
}

func newTransport(trust *tls.Config) *transport {
	return &transport{trust: trust, idle: map[string][]*connection{}}
}

type impatientKey struct{}

// Impatient has a call turn to another server if one has stalled. It is for calls that take a server next to no time.
func Impatient(ctx context.Context) context.Context {
	return context.WithValue(ctx, impatientKey{}, true)
}

func silenceFor(ctx context.Context, bodyBytes int64) time.Duration {
	if ctx.Value(impatientKey{}) != nil && bodyBytes <= heldBytes {
		return briefSilence
	}
	return silence
}

// RoundTrip implements http.RoundTripper.
func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx := r.Context()
	c, err := t.connect(ctx, r.URL)
	if err != nil {
		return nil, err
	}
	unwatch := context.AfterFunc(ctx, c.close)
	c.silence = silenceFor(ctx, r.ContentLength)
	answer, err := c.exchange(r)
	if err != nil {
		unwatch()
		c.close()
		t.dropIdle(r.URL.Host) // the server may have closed them all, and each would cost an attempt
		return nil, cmp.Or(ctx.Err(), err)
	}
	c.silence = silenceFor(ctx, answer.ContentLength)
	reusable := !answer.Close && !c.broken
	answer.Body = &answerBody{Reader: answer.Body, ended: answer.Body == http.NoBody, release: func(ended bool) {
		if unwatch() && ended && reusable {
			t.keep(r.URL.Host, c)
		} else {
			c.close()
		}
	}}
	return answer, nil
}

func (t *transport) connect(ctx context.Context, to *url.URL) (*connection, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if c := t.takeIdle(to.Host); c != nil {
		return c, nil
	}
	dialer := &net.Dialer{Timeout: min(dialWait, silenceFor(ctx, 0))}
	dial := dialer.DialContext
	if to.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer, Config: t.trust}).DialContext
	}
	socket, err := dial(ctx, "tcp", net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), to.Scheme)))
	if err != nil {
		return nil, err
	}
	c := &connection{socket: socket}
	c.in, c.out = bufio.NewReaderSize(c, bufferBytes), bufio.NewWriterSize(c, bufferBytes)
	return c, nil
}

func (t *transport) takeIdle(host string) *connection {
	t.mu.Lock()
	defer t.mu.Unlock()
	idle := t.idle[host]
	if len(idle) == 0 {
		return nil
	}
	t.idle[host] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (t *transport) keep(host string, c *connection) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.idle[host] = append(t.idle[host], c)
}

func (t *transport) dropIdle(host string) {
	t.mu.Lock()
	idle := t.idle[host]
	delete(t.idle, host)
	t.mu.Unlock()
	for _, c := range idle {
		c.close()
	}
}

// answerBody frees its connection when it is closed.
type answerBody struct {
	io.Reader
	ended   bool
	release func(ended bool)
}

func (b *answerBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.ended = err == io.EOF
	if err != nil && !b.ended {
		_ = b.Close()
	}
	return n, err
}

func (b *answerBody) Close() error {
	if b.release != nil {
		b.release(b.ended)
		b.release = nil
	}
	return nil
}

// connection fails once it is silent. A timeout of the whole call would cut a long transfer.
type connection struct {
	socket  net.Conn
	in      *bufio.Reader
	out     *bufio.Writer
	silence time.Duration
	// broken is set once a write has failed.
	broken bool
}

// exchange also reads the answer if the connection has broken, since a store may refuse a body that it has not read.
func (c *connection) exchange(r *http.Request) (*http.Response, error) {
	sendErr := r.Write(c.out)
	if sendErr == nil {
		sendErr = c.out.Flush()
	}
	if sendErr != nil && !c.broken {
		return nil, sendErr
	}
	for range mostAnswers {
		answer, err := http.ReadResponse(c.in, r)
		if err != nil {
			return nil, cmp.Or(sendErr, err)
		}
		if answer.StatusCode >= http.StatusOK {
			return answer, nil
		}
		_ = answer.Body.Close() // an interim answer has none
	}
	return nil, fmt.Errorf("the store has sent %d interim answers, and no final one", mostAnswers)
}

func (c *connection) close() { _ = c.socket.Close() }

func (c *connection) Read(p []byte) (int, error) {
	_ = c.socket.SetDeadline(time.Now().Add(c.silence)) // if this fails, so does the read
	return c.socket.Read(p)
}

func (c *connection) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		_ = c.socket.SetDeadline(time.Now().Add(c.silence))
		var n int
		n, err = c.socket.Write(p[written:min(written+writeBytes, len(p))])
		written += n
	}
	c.broken = err != nil
	return written, err
}

// ReadFrom sends a body that is in memory from where it is.
func (c *connection) ReadFrom(body io.Reader) (int64, error) {
	if limited, ok := body.(*io.LimitedReader); ok {
		if inMemory, ok := limited.R.(*bytes.Reader); ok && int64(inMemory.Len()) == limited.N {
			return inMemory.WriteTo(c)
		}
	}
	return io.Copy(struct{ io.Writer }{c}, body)
}
