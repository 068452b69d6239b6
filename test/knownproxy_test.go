//go:build known && browser

package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/known"
)

func TestHAProxyBreaksOffAWriteIfItsServerFreezes(t *testing.T) {
	t.Parallel()
	var broken error
	if sendToAServerThatFreezes(t, http.MethodPut, "saved") == 0 {
		broken = errors.New("the write is still waiting")
	}
	known.Bug(t, broken)
}

// Every call is a write. In a mix, a frozen server gets so few calls that all of them may be reads.
func TestNoCallBehindHAProxyWaitsForAFrozenServer(t *testing.T) {
	o := smallStorm(storm.Pause, haproxyConfig)
	o.Rate = 50
	o.Workload.Puts, o.Workload.Deletes, o.Workload.Heads, o.Workload.Lists = 1, 0, 0, 0
	known.Bug(t, waitedOver(singleFaultLimit, "call", stormWithSickServer(t, o).Span))
}

// A write that fails leaves the AWS CLI's thread unable to use TLS, and the CLI then skips files in silence.
func TestHAProxyTakesTheRestOfAnUploadWhoseServerHasDied(t *testing.T) {
	const size = 256 << 20
	conn := stubBehindHAProxy(t, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.CopyN(io.Discard, r.Body, 1<<20)
		panic(http.ErrAbortHandler)
	})
	_, err := fmt.Fprintf(conn, "PUT /files/k HTTP/1.1\r\nHost: any\r\nContent-Length: %d\r\n\r\n", size)
	must(t, err)
	step := make([]byte, 1<<20)
	for sent := 0; sent < size && err == nil; sent += len(step) {
		_, err = conn.Write(step)
	}
	known.Bug(t, err)
}
