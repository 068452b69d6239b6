package routing

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/gateway"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/cork"
)

// A write whose reservation comes late goes to one server only (rule P1). A removal by id may go to any number.
func TestARemovalWithALateReservationOutlastsItsServer(t *testing.T) {
	c := startWithoutHedges(t)
	_, url := c.stock(gateway.MaxKept)
	url += "/" + bucket
	version := record.VersionRef{ID: record.Ballot{Window: 1, Counter: 1}}
	var lost atomic.Bool
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.URL.Query().Has(extension.ReserveParam) {
			time.Sleep(coord.Lenient + 100*time.Millisecond) // the promise's bound
		}
		if isWrite(r) && r.Header.Get(extension.TimeHeader) == "" {
			t.Error("the removal has no date, by which to spare later tags")
		}
		if isWrite(r) && lost.CompareAndSwap(false, true) {
			loseTheAnswer(id, w, r, front)
		} else {
			front.ServeHTTP(w, r)
		}
	})
	if status, body := send(c.signed(http.MethodDelete, url+"/k?versionId="+version.String(), nil)); status != http.StatusNoContent {
		t.Errorf("got %d %s", status, body)
	}
}

// startPipedGateway starts a gateway in fake time, and returns what send is to others.
func (c *cluster) startPipedGateway() func(*http.Request) (int, string) {
	listener := &pipes{address: &net.TCPAddr{}, dialed: make(chan net.Conn), closed: make(chan struct{})}
	server := c.newGatewayOn(c.options.Transport, gateway.MaxKept).Server()
	go func() { _ = server.Serve(cork.NewBuffers(4 << 10).Listener(listener)) }()
	c.Cleanup(func() { _ = server.Close() })
	dial := func(context.Context, string, string) (net.Conn, error) { return listener.dial() }
	return func(r *http.Request) (int, string) {
		return sendBy(&http.Transport{DisableKeepAlives: true, DialContext: dial}, r)
	}
}

// The lock may be lifted before the silent server wakes, so the other's refusal does not hold for both.
func TestALocksRefusalReachesAStockClientThoughAServerIsSilent(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		send := c.startPipedGateway()
		remove := func() (int, string) {
			version := record.VersionRef{ID: record.Ballot{Window: 1, Counter: 1}}
			order := fmt.Sprintf("<Delete><Object><Key>%s</Key><VersionId>%v</VersionId></Object></Delete>", s3test.LockedKey, version)
			return send(c.signed(http.MethodPost, "http://127.0.0.1/"+bucket+"?delete", strings.NewReader(order)))
		}
		if status, body := remove(); !strings.Contains(body, "AccessDenied") {
			c.Fatalf("with no fault: %d %s", status, body)
		}
		var silent atomic.Int64
		c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			if isWrite(r) {
				silent.CompareAndSwap(0, int64(id))
			}
			if silent.Load() == int64(id) {
				_, _ = io.Copy(io.Discard, r.Body) // as its socket would
				c.pause()
			}
			front.ServeHTTP(w, r)
		})
		var broken error
		if status, body := remove(); status == http.StatusInternalServerError {
			broken = fmt.Errorf("got %d %s", status, body)
		} else if !strings.Contains(body, "AccessDenied") {
			c.Fatalf("got %d %s", status, body)
		}
		known.Bug(c, broken)
	})
}
