package mux

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/cork"
)

func readOf(seal string, bytes int64) *wire.HolderCall {
	return &wire.HolderCall{Seal: seal, Get: &wire.GetCopy{To: bytes}}
}

// ask returns a channel for the outcome of a call to the holder.
func (p *pair) ask(call *wire.HolderCall) <-chan error {
	outcome := make(chan error, 1)
	p.client.Ask(call, func(reply *wire.Reply, err error) {
		defer reply.Release()
		if err == nil && (reply.Problem != call.Seal || int64(reply.Payload.Len()) != call.Bytes()) {
			err = errors.New("the answer is another")
		}
		outcome <- err
	})
	return outcome
}

func TestACallToTheHolderEndsWithItsAnswerItsTimeoutOrItsKey(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		p := connect(t, secure, ample, nil)
		silent := p.ask(readOf(silentSeal, 1))
		for _, size := range []int64{0, 1, baseCredit, maxData, 1 << 20} {
			must(t, <-p.ask(readOf("seal", size)))
		}
		for range askChecks + 1 {
			must(t, <-p.ask(readOf("seal", 1)))
			p.client.Check()
		}
		if err := <-silent; !errors.Is(err, wire.ErrTimeout) {
			t.Errorf("a call that got no answer ended with %v", err)
		}
		p.revoked.Store(true)
		if <-p.ask(readOf("seal", 1)) == nil || !errors.Is(<-p.served, ErrUntrusted) {
			t.Error("a gateway reads after its key has gone")
		}
	})
}

func TestAConnectionCanAskItsHolderForOnlySoMuch(t *testing.T) {
	const asked = maxAsked>>20 + 1
	p, outcomes := connect(t, false, ample, nil), make(chan error, asked)
	for range asked {
		p.client.Ask(readOf(silentSeal, 1<<20), func(_ *wire.Reply, err error) { outcomes <- err })
	}
	if err := <-outcomes; !errors.Is(err, ErrNotCarried) {
		t.Errorf("the call that found no room ended with %v", err)
	}
}

func TestOnlyADownloadWithMemoryGetsPassesAndItsBytesFollowTheirRefusal(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(contentLength, "4")
		if stream := r.Context().Value(connKey{}).(*cork.Conn).Conn.(PassStream); stream.TakesPasses() {
			stream.PassEarly(&wire.Pass{Seal: "early"})
			stream.Pass(&wire.Pass{Seal: "seal"}, false)
			must(t, http.NewResponseController(w).Flush())
			if got, err := stream.Receipt(time.Minute); got || err != nil {
				return
			}
		}
		_, _ = io.WriteString(w, "body")
	}
	for limit, offered := range map[int64]bool{ample: true, firstLoan - 1: false} {
		p := connect(t, false, limit, handler)
		if body, err := p.get("/"); body != "body" || err != nil {
			t.Errorf("a request that takes no passes got %q, %v", body, err)
		}
		foretold := false
		response, passes, err := p.client.Download(request(t.Context(), http.MethodGet, "/"), func(p *wire.Pass) { foretold = p.Seal == "early" })
		must(t, err)
		if offered != (passes != nil) || offered != foretold {
			t.Fatalf("with a memory of %d, a download has the passes %v", limit, passes)
		} else if offered {
			if pass, err := passes.NextPass(true); err != nil || pass.Seal != "seal" {
				t.Errorf("the pass is %+v, %v", pass, err)
			}
			passes.Receipt(false)
		}
		body, err := io.ReadAll(response.Body)
		must(t, errors.Join(err, response.Body.Close()))
		if string(body) != "body" {
			t.Errorf("the body is %q", body)
		}
	}
}
