// Package crowd puts many slow uploads and downloads on one server, and checks every byte of them.
package crowd

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"baton.example/baton/client/shared/sigv4"
)

const (
	// step is how much a slow client moves at a time.
	step = 8 << 10
	// leastSeconds slows the transfers of small files further, which would otherwise be over in a moment.
	leastSeconds = 5
)

// Crowd is a number of slow clients. Each has a connection of its own and never retries.
type Crowd struct {
	Endpoint    string // without TLS
	Credentials sigv4.Credentials
	Bucket      string
	// Each client takes the next of the Sizes, and keeps to it.
	Uploaders, Downloaders int
	Sizes                  []int
	// Rate is each client's bytes a second. Hurry lifts it.
	Rate int
	// Ramp is the time over which the clients start.
	Ramp time.Duration

	// Moving counts the transfers that are under way, and Done those that have succeeded.
	Moving, Done atomic.Int64

	hurried atomic.Bool
	keyring *sigv4.Keyring
	client  *http.Client
	files   []file
}

type file struct {
	content []byte
	etag    string
}

// smallWindow makes a socket on loopback behave like one on a slow link. By default the two kernels' buffers would
// swallow several MB, and the server would never notice that the client is slow.
func smallWindow(_, _ string, c syscall.RawConn) error {
	var err error
	controlErr := c.Control(func(fd uintptr) {
		err = errors.Join(
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10),
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400),
		)
	})
	return errors.Join(err, controlErr)
}

// Prepare creates the bucket and the files to download.
func (c *Crowd) Prepare(ctx context.Context) error {
	c.keyring = sigv4.NewKeyring(c.Credentials)
	c.client = &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{Control: smallWindow}).DialContext, DisableKeepAlives: true}}
	if err := c.call(ctx, http.MethodPut, "", nil, 0, func(*http.Response) error { return nil }); err != nil {
		return err
	}
	for i, size := range c.Sizes {
		content := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(content) // it never fails
		c.files = append(c.files, file{content, fmt.Sprintf(`"%x"`, md5.Sum(content))})
		if err := c.put(ctx, fmt.Sprint("down-", i), c.files[i], bytes.NewReader(content)); err != nil {
			return err
		}
	}
	return nil
}

// Hurry makes every client finish its transfer at full speed, and start no other.
func (c *Crowd) Hurry() { c.hurried.Store(true) }

// Run has each client transfer a file again and again, until Hurry or its first failure. It returns the failures.
func (c *Crowd) Run(ctx context.Context) []error {
	var (
		clients  sync.WaitGroup
		mu       sync.Mutex
		failures []error
	)
	start := func(count int, transfer func(context.Context, int) error) {
		for i := range count {
			clients.Go(func() {
				time.Sleep(c.Ramp * time.Duration(i) / time.Duration(count))
				if err := c.repeat(ctx, i, transfer); err != nil {
					mu.Lock()
					defer mu.Unlock()
					failures = append(failures, err)
				}
			})
		}
	}
	start(c.Uploaders, c.upload)
	start(c.Downloaders, c.download)
	clients.Wait()
	return failures
}

func (c *Crowd) repeat(ctx context.Context, client int, transfer func(context.Context, int) error) error {
	for {
		c.Moving.Add(1)
		err := transfer(ctx, client)
		c.Moving.Add(-1)
		if err != nil {
			return err
		}
		c.Done.Add(1)
		if c.hurried.Load() {
			return nil
		}
	}
}

func (c *Crowd) upload(ctx context.Context, client int) error {
	f := c.files[client%len(c.files)]
	return c.put(ctx, fmt.Sprint("up-", client), f, c.trickle(bytes.NewReader(f.content), f))
}

func (c *Crowd) put(ctx context.Context, key string, f file, body io.Reader) error {
	return c.call(ctx, http.MethodPut, key, body, len(f.content), func(r *http.Response) error {
		if etag := r.Header.Get("ETag"); etag != f.etag {
			return fmt.Errorf("the ETag is %s, not %s", etag, f.etag)
		}
		return nil
	})
}

func (c *Crowd) download(ctx context.Context, client int) error {
	i := client % len(c.files)
	return c.call(ctx, http.MethodGet, fmt.Sprint("down-", i), nil, 0, func(r *http.Response) error {
		body, buffer := c.trickle(r.Body, c.files[i]), make([]byte, step)
		for want := c.files[i].content; len(want) > 0; {
			n, err := io.ReadFull(body, buffer[:min(step, len(want))])
			if err != nil {
				return err
			}
			if !bytes.Equal(buffer[:n], want[:n]) {
				return fmt.Errorf("wrong bytes, %d before the end", len(want))
			}
			want = want[n:]
		}
		return nil
	})
}

func (c *Crowd) call(ctx context.Context, method, key string, body io.Reader, size int, check func(*http.Response) error) error {
	request, err := http.NewRequestWithContext(ctx, method, c.Endpoint+"/"+c.Bucket+"/"+key, body)
	if err != nil {
		return err
	}
	request.ContentLength = int64(size)
	if err := c.keyring.Sign(request, time.Now()); err != nil {
		return err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body) // the status is the failure, however much of this came
		err = fmt.Errorf("%s: %q", response.Status, text)
	} else {
		err = check(response)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", method, key, err)
	}
	return nil
}

// trickle reads so many bytes a second.
type trickle struct {
	crowd *Crowd
	from  io.Reader
	rate  int
}

func (c *Crowd) trickle(from io.Reader, f file) *trickle {
	return &trickle{c, from, max(min(c.Rate, len(f.content)/leastSeconds), 1)}
}

func (t *trickle) Read(p []byte) (int, error) {
	if t.crowd.hurried.Load() {
		return t.from.Read(p)
	}
	n, err := t.from.Read(p[:min(step, len(p))])
	time.Sleep(time.Duration(n) * time.Second / time.Duration(t.rate))
	return n, err
}
