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

// tail reads as the bytes that follow a body.
type tail struct {
	reserving  reserving
	ctx        context.Context //nolint:containedctx // that of the attempt, whose Read has none
	reservedAt time.Time
	rest       io.Reader
}

// follow appends the tail to an attempt's request. Whatever the body has beyond its length comes last, for the transport to complain of.
func (t tail) follow(r *http.Request, u *upload) {
	t.ctx = r.Context()
	u.source = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(u.source, u.size), &t, u.source), u.source}
	u.size += extension.TailBytes
	r.ContentLength = u.size
}

func (t *tail) Read(p []byte) (int, error) {
	if t.rest == nil {
		t.rest = strings.NewReader(fmt.Sprintf("%-*s", extension.TailBytes, t.newerToken()))
	}
	return t.rest.Read(p)
}

// newerToken returns "" if the write has to make do with the one that it has.
func (t *tail) newerToken() string {
	if time.Since(t.reservedAt) < freshFor {
		return ""
	}
	ctx, cancel := context.WithTimeout(t.ctx, tailPatience)
	defer cancel()
	response, _, err := t.reserving.run(ctx)
	if err != nil {
		return ""
	}
	_ = response.Body.Close()
	if s := t.reserving.sender; s != nil && (s.HungUp() || !extension.InTime(s.Waited())) {
		return "" // the sender may have left before this reservation was made (rule L7)
	}
	return response.Header.Get(extension.ReservationHeader)
}
