package client

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/client/shared/extension"
)

const (
	maxResumes = 3
	// maxSilence is how long a download waits on a server that seems gone, if no other server sends the rest.
	maxSilence = 30 * time.Second
	// askAgainAfter is the pause after other servers have failed to send the rest.
	askAgainAfter = time.Second
)

// goodProgress is how many bytes between two breaks show that they have not the same cause.
const goodProgress = 256 << 10

var errReplaced = errors.New("the file has been replaced or deleted")

// download is a file's body that goes on from another server if its own dies or falls silent.
type download struct {
	origin    *call
	etag      string // empty for a document, which can only be given up
	save      save
	ticket    atomic.Pointer[[]string] // the latest by which a gateway may fetch the rest
	next, end int64                    // the offsets in the file of the next byte, and past the last
	// resumes counts those since the download last made good progress, at the offset progressed.
	resumes    int
	progressed int64

	source   atomic.Pointer[responseBody]
	watchdog *time.Timer
	mu       sync.Mutex // guards Close, a change of source, and rearming the watchdog
	reading  bool
	closed   bool
	quiet    time.Time // when the watchdog first fired during this Read
	// spare is the rest from another server, from the offset spareFrom on. It is asked for if the source is suspect or seems gone.
	spare     *responseBody
	spareFrom int64
	spares    int // how many there have been
	asking    bool
	replaced  bool // no other server has this content
}

// save names the write that has made a file. Two saves can be made to share an ETag.
type save struct{ version, first, id string }

func saveOf(response *http.Response) save {
	h := response.Header
	version := h.Get(extension.VersionHeader)
	return save{version, cmp.Or(h.Get(extension.FirstVersionHeader), version), h.Get("X-Amz-Version-Id")}
}

// is allows for a version that has become current again.
func (s save) is(other save) bool {
	return s.version == other.version || s.first == other.first
}

// watched returns the body of a document that is not held. It fails once its server has been gone for maxSilence.
func (k *call) watched(body *responseBody) *download {
	d := &download{origin: k, replaced: true}
	d.source.Store(body)
	return d
}

func (d *download) keepTicket(response *http.Response) {
	if ticket := response.Header[extension.TicketHeader]; ticket != nil {
		d.ticket.Store(&ticket)
	}
}

// makeResumable leaves alone a response whose body cannot be resumed.
func (k *call) makeResumable(response *http.Response) {
	d := &download{origin: k, etag: response.Header.Get("Etag"), save: saveOf(response)}
	if !k.bringsFile(response) || response.ContentLength <= 0 {
		return
	}
	if response.StatusCode == http.StatusPartialContent {
		if _, err := fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-", &d.next); err != nil {
			return
		}
	} else if response.StatusCode != http.StatusOK {
		return
	}
	d.end, d.progressed = d.next+response.ContentLength, d.next
	d.keepTicket(response)
	d.source.Store(response.Body.(*responseBody))
	response.Body = d
}

func (d *download) Read(p []byte) (int, error) {
	return d.advance(func(source *responseBody) (int, error) { return source.Read(p) })
}

// advance takes the next bytes from the source, or from another if that fails.
func (d *download) advance(take func(*responseBody) (int, error)) (int, error) {
	for {
		d.watch(true)
		n, err := take(d.source.Load())
		d.watch(false)
		d.next += int64(n)
		if err == nil || d.etag == "" || d.next == d.end {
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
	d.reading, d.quiet = reading, time.Time{}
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
	c, from := d.origin.client, d.source.Load().call.winner
	now := c.options.Now()
	if d.quiet.IsZero() {
		d.quiet = now
	}
	idle := now.Sub(d.quiet) + quietSpan
	// If no other server is known, keep waiting for this one.
	gone := from.server.gone(idle) && c.servers.knowsOtherThan(from.server)
	if gone && idle > maxSilence {
		from.cancel(errSilent)
		return
	}
	late := idle > quietSpan+c.hedging.reads.hedgeDelay() && from.response.Header[extension.PacedHeader] == nil
	switch {
	case d.asking, d.replaced, d.spare != nil, d.spares == maxResumes:
	case gone:
		d.asking = true
		go d.hedge(from, d.next)
	case (from.server.doubted(idle) || late) && d.spares == 0 && d.origin.afford(from.server.hedgeReason()):
		d.asking = true
		c.hedges.Add(1)
		go d.hedge(from, d.next)
	}
	if from.server.probing.Load() { // a watchdog hears no alarm
		d.watchdog.Reset(minHedgeDelay)
	} else {
		d.watchdog.Reset(quietSpan)
	}
}

// hedge leaves a server only once another has begun to send the rest. If the file has been replaced, none can,
// but the first may only be slow, and then it still has the old content.
func (d *download) hedge(from *attempt, offset int64) {
	rest, err := d.askForRest(from.server, offset)
	replaced := errors.Is(err, errReplaced)
	if err != nil && !replaced {
		time.Sleep(askAgainAfter)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.asking, d.replaced = false, replaced
	if err != nil {
		return
	}
	if d.closed || d.source.Load().call.winner != from {
		_ = rest.Close()
		return
	}
	d.spare, d.spareFrom = rest, offset
	d.spares++
	from.cancel(errSilent)
}

// resume goes on from another server.
func (d *download) resume() (err error) {
	d.mu.Lock()
	closed, rest, from := d.closed, d.spare, d.spareFrom
	d.spare = nil
	if d.next-d.progressed >= goodProgress {
		d.progressed, d.resumes, d.spares = d.next, 0, min(d.spares, 1)
	}
	d.mu.Unlock()
	if rest != nil {
		if _, err := io.CopyN(io.Discard, rest, d.next-from); err != nil {
			_, rest = rest.Close(), nil
		}
	}
	if rest == nil {
		d.resumes++
		if closed || d.resumes > maxResumes {
			return errors.New("it is closed, or has broken off too often")
		}
		if rest, err = d.askForRest(d.source.Load().call.winner.server, d.next); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return errors.Join(errors.New("it is closed"), rest.Close())
	}
	d.dropSpare()
	_ = d.source.Swap(rest).Close()
	d.origin.client.resumes.Add(1)
	return nil
}

// askForRest asks any server but one for the same save from an offset on. A version outlasts later saves, but asking
// by its id takes a right that the caller may lack.
func (d *download) askForRest(excluded *server, offset int64) (*responseBody, error) {
	asked := d.origin.query.Get(versionParam)
	rest, err := d.askForVersion(excluded, offset, asked)
	if errors.Is(err, errReplaced) && asked == "" && d.save.id != "" {
		return d.askForVersion(excluded, offset, d.save.id)
	}
	return rest, err
}

// askForVersion takes an empty version for the current one.
func (d *download) askForVersion(excluded *server, offset int64, version string) (*responseBody, error) {
	first, query := d.origin, ""
	header := http.Header{
		"Range": {fmt.Sprintf("bytes=%d-%d", offset, d.end-1)}, "If-Match": {d.etag},
	}
	if ticket := d.ticket.Load(); ticket != nil {
		header[extension.TicketHeader] = *ticket
	}
	if via := first.request.Header[extension.ViaHeader]; via != nil {
		header[extension.ViaHeader] = via
	}
	if version != "" {
		query = url.Values{versionParam: {version}}.Encode()
	}
	k, err := first.client.ownCall(first.request.Context(), http.MethodGet, "/"+first.bucket+"/"+first.key, query, header)
	if err != nil {
		return nil, err
	}
	k.excluded, k.budget = excluded, first.budget
	response, err := k.run()
	if err != nil {
		return nil, err
	}
	partial := response.StatusCode == http.StatusPartialContent && k.bringsFile(response)
	same := partial && d.save.is(saveOf(response))
	if same && response.ContentLength == d.end-offset {
		d.keepTicket(response)
		return response.Body.(*responseBody), nil
	}
	_ = response.Body.Close()
	if partial && !same || response.StatusCode == http.StatusPreconditionFailed || response.StatusCode == http.StatusNotFound {
		return nil, errReplaced
	}
	return nil, fmt.Errorf("asking for the rest got %s", response.Status)
}

// dropSpare is called with the lock held.
func (d *download) dropSpare() {
	if d.spare != nil {
		_, d.spare = d.spare.Close(), nil
	}
}

func (d *download) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	d.dropSpare()
	return d.source.Load().Close()
}
