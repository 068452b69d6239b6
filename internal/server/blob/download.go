package blob

import (
	"errors"

	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

// readAhead is how many extents are on their way while one is being written.
const readAhead = HeldBlobs - 1

// AbsentError is the failure to read an extent that every server says it lacks.
type AbsentError struct{ Extent Extent }

func (e *AbsentError) Error() string { return e.Unwrap().Error() }
func (e *AbsentError) Unwrap() error { return peers.ErrAbsent }

// Download streams extents.
type Download struct {
	*Client
	// Verdict, if set, is told of each failure in the middle of the stream. It may return an error that ends it at once.
	Verdict func(failure error) error

	// left are the extents that are not yet in hand. The first of them have been asked for.
	left   []Extent
	asked  []arrival
	inHand buffer.List
}

// Open returns one or more extents as a stream, with the first of them fetched. With oneBlob, it asks for no others yet.
// If it fails, the file may have been replaced, which only its record can tell.
func (c *Client) Open(extents []Extent, oneBlob bool) (*Download, error) {
	d := &Download{Client: c, left: extents}
	d.askAhead(!oneBlob)
	err := d.receive()
	if err != nil {
		d.abandon()
	}
	return d, err
}

// abandon gives up the extents that have been asked for.
func (d *Download) abandon() {
	for _, a := range d.asked {
		a.Abandon()
	}
	d.asked = nil
}

// askAhead asks for the next extent, and with more for those after it too.
func (d *Download) askAhead(more bool) {
	wanted := 1
	if more {
		wanted = readAhead
	}
	for len(d.asked) < min(wanted, len(d.left)) {
		d.asked = append(d.asked, d.fetch(d.left[len(d.asked)]))
	}
}

// receive takes the next extent in hand.
func (d *Download) receive() (err error) {
	d.inHand, err = d.asked[0].Wait()
	d.asked[0] = arrived{}
	if errors.Is(err, peers.ErrAbsent) {
		return &AbsentError{d.left[0]}
	} else if err != nil {
		return err
	}
	d.asked, d.left = d.asked[1:], d.left[1:]
	return nil
}

// insist is receive in the middle of a stream, which cannot turn to a newer file. Each try goes by the newest config.
func (d *Download) insist() error {
	var backoff env.Backoff
	for giveUp := d.Runtime.Elapsed() + patience; ; d.asked[0] = d.fetch(d.left[0]) {
		began := d.Runtime.Elapsed()
		err := d.receive()
		if err == nil || d.Runtime.Elapsed() >= giveUp {
			return err
		}
		if d.Verdict != nil {
			if final := d.Verdict(err); final != nil {
				return final
			}
		}
		backoff.Wait(d.Runtime, d.Runtime.Elapsed()-began)
	}
}

// SendTo follows the blobs from holder to holder.
func (d *Download) SendTo(client Sink) (written int64, err error) {
	defer d.abandon()
	for {
		if d.inHand == nil {
			if err := d.awaitNext(client); err != nil {
				return written, err
			}
		}
		if client.KeepingUp() {
			d.askAhead(true)
		}
		n, err := writeParts(client, d.inHand.Bytes())
		written += n
		d.inHand.Release()
		d.inHand = nil
		if err != nil || len(d.left) == 0 {
			return written, err
		}
	}
}

func (d *Download) awaitNext(client Sink) error {
	if len(d.asked) == 0 {
		if err := client.CatchUp(); err != nil {
			return err
		}
		d.askAhead(client.KeepingUp())
	}
	return d.insist()
}
