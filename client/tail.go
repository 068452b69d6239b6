package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
)

// A write that is sent only once gives way to all that came after its reservation, since the network may have held it back.
// So the client reserves again when it has sent the body, and sends that token last.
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
	long := k.size() < 0 || k.size() > hugeUpload
	return k.sender != nil && uploads && long && response.Header[extension.TailHeader] != nil
}

// tail reads as the bytes that follow a body.
type tail struct {
	// renew returns a newer token or date, or "" if the write has to make do with the one that it has.
	renew    func(context.Context) string
	placedAt time.Time
	ctx      context.Context //nolint:containedctx // that of the attempt, whose Read has none
	rest     io.Reader
}

// follow appends the tail to an attempt's request. Whatever the body has beyond its length comes last, for the transport to complain of.
func (t tail) follow(r *http.Request, u *upload) {
	t.ctx = r.Context()
	body := io.Reader(u.source)
	if r.ContentLength > 0 {
		body = io.LimitReader(body, r.ContentLength)
		r.ContentLength += extension.TailBytes
	}
	u.source = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(body, &t, u.source), u.source}
	if r.Header[extension.OnceHeader] != nil { // a dated call may be of a kind that acts without its tail
		u.size += extension.TailBytes
	}
}

func (t *tail) Read(p []byte) (int, error) {
	if t.rest == nil {
		t.rest = strings.NewReader(fmt.Sprintf("%-*s", extension.TailBytes, t.text()))
	}
	return t.rest.Read(p)
}

func (t *tail) text() string {
	if time.Since(t.placedAt) < freshFor {
		return ""
	}
	ctx, cancel := context.WithTimeout(t.ctx, tailPatience)
	defer cancel()
	return t.renew(ctx)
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
	response, _, err := r.run(ctx)
	if err != nil {
		return ""
	}
	_ = response.Body.Close()
	if s := r.sender; s != nil && (s.HungUp() || !extension.InTime(s.Waited())) {
		return "" // the sender may have left before this reservation was made (rule L7)
	}
	return response.Header.Get(extension.ReservationHeader)
}
