package client

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const maxResumes = 3

// download is a file's body that goes on from another server if its own dies or falls silent.
type download struct {
	origin    *call
	etag      string
	next, end int64 // the offsets in the file of the next byte, and past the last
	resumes   int

	source   atomic.Pointer[responseBody]
	watchdog *time.Timer
	mu       sync.Mutex // guards Close, a change of source, and rearming the watchdog
	reading  bool
	closed   bool
}

func (k *call) makeResumable(response *http.Response) {
	d := &download{origin: k, etag: response.Header.Get("Etag")}
	if d.etag == "" || response.ContentLength <= 0 {
		return
	}
	if response.StatusCode == http.StatusPartialContent {
		if _, err := fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-", &d.next); err != nil {
			return
		}
	} else if response.StatusCode != http.StatusOK {
		return
	}
	d.end = d.next + response.ContentLength
	d.source.Store(response.Body.(*responseBody))
	response.Body = d
}

func (d *download) Read(p []byte) (int, error) {
	for {
		d.watch(true)
		n, err := d.source.Load().Read(p)
		d.watch(false)
		d.next += int64(n)
		if err == nil || d.next == d.end {
			return n, err
		}
		if resumeErr := d.resume(); resumeErr != nil {
			return n, fmt.Errorf("baton: the download broke off (%w) and cannot go on: %w", err, resumeErr)
		}
		if n > 0 {
			return n, nil
		}
	}
}

// watch runs the watchdog only while the caller waits for bytes. A slow reader is no sign of a slow server.
func (d *download) watch(reading bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reading = reading
	switch {
	case !reading:
		d.watchdog.Stop()
	case d.watchdog == nil:
		d.watchdog = time.AfterFunc(quietSpan, d.onNoAnswer)
	default:
		d.watchdog.Reset(quietSpan)
	}
}

func (d *download) onNoAnswer() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.reading {
		return
	}
	// If no other server is known, keep waiting for this one.
	if from := d.source.Load().call.winner; from.server.gone() && d.origin.client.servers.knowsOtherThan(from.server) {
		from.cancel()
	} else {
		d.watchdog.Reset(quietSpan)
	}
}

// resume asks for the rest of the same content. If-Match keeps it from splicing two versions.
func (d *download) resume() error {
	d.mu.Lock()
	closed := d.closed
	d.mu.Unlock()
	d.resumes++
	if closed || d.resumes > maxResumes {
		return errors.New("it is closed, or has broken off too often")
	}
	c, r := d.origin.client, d.origin.request
	k, err := c.ownCall(r.Context(), http.MethodGet, r.URL.Path, "", http.Header{
		"Range": {fmt.Sprintf("bytes=%d-%d", d.next, d.end-1)}, "If-Match": {d.etag},
	})
	if err != nil {
		return err
	}
	k.excluded = d.source.Load().call.winner.server
	response, err := k.run()
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed || response.StatusCode != http.StatusPartialContent || response.ContentLength != d.end-d.next {
		_ = response.Body.Close()
		return fmt.Errorf("asking for the rest got %s", response.Status)
	}
	_ = d.source.Swap(response.Body.(*responseBody)).Close()
	c.resumes.Add(1)
	return nil
}

func (d *download) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	return d.source.Load().Close()
}
