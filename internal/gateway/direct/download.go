package direct

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob/reader"
	"baton.example/baton/internal/sys/buffer"
)

// ErrRepeat means that the first blob of an answer cannot be had by its pass. The request must be repeated, and take no
// passes: its file may have been replaced or lost, which only a server can tell (rule G6).
var ErrRepeat = errors.New("the first blob cannot be read by its pass")

// Call is a GET whose server has answered with passes, and the gateway around it. Only NextPass blocks.
type Call interface {
	// NextPass returns nil if none has come, unless it is to wait.
	NextPass(wait bool) (*wire.Pass, error)
	// Receipt tells the server that the blob of its oldest pass is in hand, or else that it must send all the rest.
	Receipt(got bool)
	// Ask calls done once, within a few seconds. Without mayDial it fails at once if the holder has no connection.
	Ask(endpoint string, call *wire.HolderCall, mayDial bool, done func(*wire.Reply, error))
	// Borrow reports whether there is memory for a blob. There always is for one that is needed. Repay follows each loan.
	Borrow(bytes int64, needed bool) bool
	Repay(bytes int64)
	// Hedge reports whether the gateway's budget has paid for a second request for some bytes.
	Hedge(bytes int64, doubted bool) bool
	// Grace is how much longer than usual a holder must be given, since the gateway itself is slow.
	Grace() time.Duration
}

// Download reads the blobs of one call. One task uses it, and any may Interrupt it.
type Download struct {
	holders *Holders
	call    Call
	// ahead has the passes whose blobs are not in hand, and readings the reads of the first of them.
	ahead    []*wire.Pass
	readings []*reader.Reading
	// end is the offset at which the next pass must begin. None follows once sawLast is set.
	end     int64
	sawLast bool
	// failure ends it for good, or the next blob could take the place of the one that has failed.
	failure error

	mu          sync.Mutex
	awaited     *reader.Reading
	interrupted bool
}

// Open returns a download that has no pass yet. The caller must Close it.
func (h *Holders) Open(call Call) *Download { return &Download{holders: h, call: call} }

// Expect begins to read by an early pass, while its server has the record confirmed (rule G7). It uses only the call's gateway.
func (d *Download) Expect(early *wire.Pass) {
	if early.Last && early.Offset == 0 {
		d.Begin(early)
	}
}

// Begin takes the answer's first pass, and comes before Next. It reports whether that was expected. If not, what has been read is dropped.
func (d *Download) Begin(first *wire.Pass) (expected bool) {
	if len(d.ahead) > 0 && d.ahead[0].Blob == first.Blob && first.Last && first.Offset == 0 {
		return true
	}
	d.Close()
	d.end = first.Offset
	d.failure = d.add(first)
	if d.failure == nil {
		d.failure = d.readAhead()
	}
	return false
}

func (d *Download) add(p *wire.Pass) error {
	if p.Offset != d.end || p.Blob.Size <= 0 {
		return fmt.Errorf("a pass for %d bytes at offset %d has come in place of one at %d", p.Blob.Size, p.Offset, d.end)
	}
	d.ahead, d.end, d.sawLast = append(d.ahead, p), d.end+p.Blob.Size, p.Last
	return nil
}

// readAhead takes the passes that have come, or waits for one, and begins as many reads as there is memory for.
func (d *Download) readAhead() error {
	for !d.sawLast && len(d.ahead) < wire.PassesAhead {
		p, err := d.call.NextPass(len(d.ahead) == 0)
		if p == nil && len(d.ahead) > 0 {
			break
		} else if err != nil {
			return err
		}
		if err := d.add(p); err != nil {
			return err
		}
	}
	for _, p := range d.ahead[len(d.readings):] {
		if !p.IsWellFormed() || !d.call.Borrow(p.Blob.Size, p.Offset == 0) {
			break
		}
		read := reader.Read{Blob: p.Blob, To: p.Blob.Size, Group: &p.Group, Age: p.Age, CodingAge: p.CodingAge}
		d.readings = append(d.readings, d.holders.reader.Begin(read, &source{d.holders, d.call, p, p.Group.Members()}))
	}
	return nil
}

// Next returns the next blob, whose memory the caller repays. It returns nil if the rest of the body comes from the server.
func (d *Download) Next() (data buffer.List, _ error) {
	if d.failure == nil {
		data, d.failure = d.next()
	}
	return data, d.failure
}

func (d *Download) next() (buffer.List, error) {
	if err := d.readAhead(); err != nil || len(d.ahead) == 0 {
		return nil, err
	}
	pass := d.ahead[0]
	data, err := d.await()
	switch {
	case err == nil:
		d.call.Receipt(true)
		d.ahead = d.ahead[1:]
		return data, nil
	case errors.Is(err, reader.ErrInterrupted):
		return nil, err
	case pass.Offset == 0:
		d.holders.trust.Failed()
		return nil, fmt.Errorf("%w: %w", ErrRepeat, err)
	}
	d.Close()
	d.call.Receipt(false)
	return nil, nil
}

var errNotBegun = errors.New("the pass is of no use, or there is no memory for its blob")

func (d *Download) await() (buffer.List, error) {
	if len(d.readings) == 0 {
		return nil, errNotBegun
	}
	r := d.readings[0]
	d.readings = d.readings[1:]
	d.mu.Lock()
	d.awaited = r
	if d.interrupted {
		r.Interrupt()
	}
	d.mu.Unlock()
	data, err := r.Wait()
	if err != nil {
		d.call.Repay(r.Blob.Size)
	}
	return data, err
}

// Interrupt fails the present wait for holders, and any later one.
func (d *Download) Interrupt() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.interrupted = true
	if d.awaited != nil {
		d.awaited.Interrupt()
	}
}

// Close gives up the blobs that Next has not returned.
func (d *Download) Close() {
	for _, r := range d.readings {
		r.Abandon()
		d.call.Repay(r.Blob.Size)
	}
	d.ahead, d.readings, d.sawLast = nil, nil, true
}
