package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
)

// A write goes beneath all that came after its reservation, since the network may have held it back. But an upload
// must take its place at its last byte. So the client reserves again when it has sent the body, and sends that token last.
// No attempt takes effect without its tail, and all have the same one, so they still take effect once.
// A gateway's dated upload would be late after a second, though its sender is still sending. Its tail is a newer date.

const (
	// freshFor is how long a reservation is too new to be worth replacing.
	freshFor = 20 * time.Millisecond
	// tailPatience bounds the wait for the new one.
	tailPatience = 5 * time.Second
)

// mayHaveTail is for a write that has got a reservation in a response.
func (k *call) mayHaveTail(response *http.Response) bool {
	return k.request.Method == http.MethodPut && k.request.ContentLength > 0 && response.Header[extension.TailHeader] != nil
}

// mayHaveDatedTail is for a write that has got a date in a response.
func (k *call) mayHaveDatedTail(response *http.Response) bool {
	uploads := k.request.Method == http.MethodPut || k.isForm()
	long := k.size() < 0 || k.size() > hugeUpload || k.reservable() && k.size() > 0
	return k.sender != nil && uploads && long && response.Header[extension.TailHeader] != nil
}

// mayShareTail is mayHaveTail for a reservation that several attempts carry.
func (k *call) mayShareTail(response *http.Response) bool {
	uploads := k.request.Method == http.MethodPut && hasBody(k.request) || k.isForm()
	return uploads && k.request.ContentLength != 0 && response.Header.Get(extension.TailHeader) == extension.SharedTail
}

// tail is what follows the body in every attempt under one reservation or date.
type tail struct {
	// renew returns a newer token or date, or "" if the write has to make do with the one that it has.
	renew func(context.Context) string
	// fresh reports, at the body's end, whether the write's place is as good as a new one.
	fresh func() bool

	turn   chan struct{} // is full while an attempt uses the fields below
	chosen bool
	text   string
}

func newTail(renew func(context.Context) string, fresh func() bool) *tail {
	return &tail{renew: renew, fresh: fresh, turn: make(chan struct{}, 1)}
}

// freshForAMoment returns a tail's fresh for a place that has just been given.
func freshForAMoment() func() bool {
	placed := time.Now()
	return func() bool { return time.Since(placed) < freshFor }
}

// tailOfReservation returns the tail for the reservation that a request has just got. A gateway that gets no newer token
// sends the date of its sender's last byte. The server then refuses to put the write beneath an earlier one.
func (k *call) tailOfReservation(r reserving, response *http.Response) *tail {
	if r.sender == nil {
		return newTail(r.newerToken, freshForAMoment())
	}
	datable := response.Header.Get(extension.TailHeader) == extension.SharedTail
	reservedAt, got := response.Header.Get(extension.TimeHeader), time.Now()
	renew := func(ctx context.Context) string {
		if token := r.newerToken(ctx); token != "" || !datable {
			return token
		}
		return cmp.Or(k.newerDate(ctx), backdated(reservedAt, r.sender.Waited()-time.Since(got)))
	}
	return newTail(renew, func() bool { return time.Since(r.began) <= r.sender.Waited() })
}

// follow appends the tail to an attempt's request. Whatever the body has beyond its length comes last, for the transport to complain of.
func (t *tail) follow(r *http.Request, u *upload) {
	body, end := io.Reader(u.source), &tailReader{tail: t, ctx: r.Context()}
	if r.ContentLength > 0 {
		end.body = &io.LimitedReader{R: body, N: r.ContentLength}
		body = end.body
		r.ContentLength += extension.TailBytes
	}
	u.source = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(body, end, u.source), u.source}
	if r.Header[extension.OnceHeader] != nil { // any other call may be of a kind that acts without its tail
		u.size += extension.TailBytes
	}
}

// choose returns the text, which the first attempt to reach the body's end chooses for all.
func (t *tail) choose(attempt context.Context) (string, error) {
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
	case <-attempt.Done():
		return "", context.Cause(attempt)
	}
	if !t.chosen && !t.fresh() {
		ctx, cancel := context.WithTimeout(attempt, tailPatience)
		defer cancel()
		text := t.renew(ctx)
		if err := context.Cause(attempt); err != nil {
			return "", err
		}
		t.text = text
	}
	t.chosen = true
	return t.text, nil
}

// tailReader is one attempt's reader of a tail.
type tailReader struct {
	tail *tail
	ctx  context.Context   //nolint:containedctx // that of the attempt, whose Read has none
	body *io.LimitedReader // nil if the body has no known length
	rest io.Reader
}

func (r *tailReader) Read(p []byte) (int, error) {
	if r.body != nil && r.body.N > 0 {
		return 0, io.EOF // the body is short, and the tail must not pass for the rest of it
	}
	if r.rest == nil {
		text, err := r.tail.choose(r.ctx)
		if err != nil {
			return 0, err
		}
		r.rest = strings.NewReader(fmt.Sprintf("%-*s", extension.TailBytes, text))
	}
	return r.rest.Read(p)
}

// newerDate is a tail's renew. It dates the sender's last byte.
func (k *call) newerDate(ctx context.Context) string {
	response, _, err := k.askTime(ctx)
	if err != nil {
		return ""
	}
	_ = response.Body.Close()
	now := response.Header.Get(extension.TimeHeader)
	if now == "" || k.sender.HungUp() {
		return ""
	}
	return backdated(now, k.sender.Waited())
}

// newerToken is a tail's renew.
func (r reserving) newerToken(ctx context.Context) string {
	if r.senderMayHaveLeft() {
		return "" // other writes would wait for a ballot that is never used
	}
	r.header = r.header.Clone()
	r.header.Set(extension.PlacedHeader, "true")
	response, _, err := r.run(ctx)
	if err != nil {
		return ""
	}
	_ = response.Body.Close()
	if r.senderMayHaveLeft() {
		return "" // and perhaps before this reservation was made (rule P1)
	}
	return response.Header.Get(extension.ReservationHeader)
}

func (r reserving) senderMayHaveLeft() bool {
	return r.sender != nil && (r.sender.HungUp() || !extension.InTime(r.sender.Waited()))
}
