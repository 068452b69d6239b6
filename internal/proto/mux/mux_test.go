package mux

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const ample = 1 << 30

func content(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(b)
	return b
}

// files answers /SIZE, in writes of ?step=BYTES. With ?unknown it gives no length.
func files(w http.ResponseWriter, r *http.Request) {
	size, _ := strconv.Atoi(r.URL.Path[1:])
	step, err := strconv.Atoi(r.URL.Query().Get("step"))
	if !r.URL.Query().Has("unknown") {
		w.Header().Set("Content-Length", r.URL.Path[1:])
	}
	for rest := bytes.NewBuffer(content(size)); rest.Len() > 0; {
		if err != nil {
			step = size
		}
		if _, err := w.Write(rest.Next(step)); err != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
	}
}

func TestManyAnswersArriveWholeAndUnmixed(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		for _, limit := range []int64{0, ample} {
			p := connect(t, secure, limit, files)
			var calls sync.WaitGroup
			for _, size := range []int{0, 1, 4096, baseCredit, 300_000, firstLoan + baseCredit, longWindow + maxData + 1} {
				for _, query := range []string{"", "?unknown", "?step=" + strconv.Itoa(size/50+1)} {
					calls.Go(func() {
						if got, err := p.get(fmt.Sprint("/", size, query)); err != nil || got != string(content(size)) {
							t.Errorf("%d%s: got %d bytes, %v", size, query, len(got), err)
						}
					})
				}
			}
			calls.Wait()
		}
	})
}

func TestAHeadArrivesAsItWouldOverHTTP(t *testing.T) {
	p := connect(t, true, ample, func(w http.ResponseWriter, r *http.Request) {
		w.Header()["ETag"] = []string{fmt.Sprintln(r.Method, r.Host, r.URL.Path, r.URL.RawQuery, r.Header, r.TLS != nil)}
		w.Header()["x-amz-meta-a"] = []string{"1", ""}
		w.Header().Set("Content-Length", "7")
		w.WriteHeader(http.StatusContinue)
		w.WriteHeader(http.StatusPartialContent)
		_, _ = io.WriteString(w, "ignored")
	})
	r := request(t.Context(), http.MethodHead, "/a%2Fb//..?x=%20")
	r.Header = http.Header{"Two": {"é", "b"}, "Content-Length": {"300"}}
	response, err := p.client.RoundTrip(r)
	must(t, err)
	must(t, response.Body.Close())
	const want = "206 7 map[Content-Length:[7] Etag:[HEAD store.test /a/b//.. x=%20 map[Content-Length:[0] Two:[é b]] true\n] X-Amz-Meta-A:[1 ]]"
	if got := fmt.Sprint(response.StatusCode, response.ContentLength, response.Header); got != want || response.Body != http.NoBody {
		t.Errorf("got %s", got)
	}
	r.Header.Set("Large", strings.Repeat("x", maxMessage))
	if _, err := p.fetch(r); !errors.Is(err, ErrNotCarried) {
		t.Errorf("a large head ends with %v", err)
	}
}

func TestNoWriteIsServed(t *testing.T) {
	p := connect(t, false, ample, func(http.ResponseWriter, *http.Request) {})
	for call, served := range map[string]bool{
		"POST /b/k?baton-reserve": true, "GET /b/k": true, "DELETE /b/k": false, "PUT /b/k": false, "POST /b/k?uploads": false,
		"DELETE /b/k?baton-reserve": false, "POST /b/k?uploads=baton-reserve": false,
	} {
		method, target, _ := strings.Cut(call, " ")
		if _, err := p.fetch(request(t.Context(), method, target)); served != (err == nil) {
			t.Errorf("%s ends with %v", call, err)
		}
	}
}

func TestAnAnswerThatBreaksOffIsNeverTakenForWhole(t *testing.T) {
	for name, end := range map[string]func(*pair, net.Conn){
		"its handler panics":    func(*pair, net.Conn) { panic(meantPanic) },
		"its handler hangs up":  func(_ *pair, conn net.Conn) { _ = conn.Close() },
		"its connection closes": func(p *pair, _ net.Conn) { p.server.Close() },
	} {
		var p atomic.Pointer[pair]
		p.Store(connect(t, false, ample, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, "half")
			_ = http.NewResponseController(w).Flush()
			end(p.Load(), r.Context().Value(connKey{}).(net.Conn))
		}))
		if got, err := p.Load().get("/"); err == nil {
			t.Errorf("%s: got %q", name, got)
		}
	}
	short := connect(t, false, ample, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Length", "1") })
	if got, err := short.get("/"); err == nil {
		t.Errorf("a short body is %q", got)
	}
}

// endless writes until that fails, and then says how much it wrote. Any other path gets a file.
func endless(patience time.Duration, wrote chan<- int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/endless" {
			files(w, r)
			return
		}
		total, block := 0, make([]byte, 100_000)
		for err := error(nil); err == nil; {
			_ = r.Context().Value(connKey{}).(net.Conn).SetWriteDeadline(time.Now().Add(patience))
			var n int
			n, err = w.Write(block)
			total += n
		}
		wrote <- total
		<-r.Context().Done()
	}
}

func TestStalledReadersHoldBoundedMemoryAndStallNobody(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		const limit, stalled = 16 << 20, 40
		wrote := make(chan int, stalled)
		p := connect(t, secure, limit, endless(200*time.Millisecond, wrote))
		total := 0
		for range stalled {
			p.open("/endless")
		}
		for range stalled {
			total += <-wrote
		}
		if total > limit+stalled*2*baseCredit || p.memory.Lent() > limit {
			t.Errorf("the server has sent %d bytes, and %d are lent", total, p.memory.Lent())
		}
		if got, err := p.get("/3000000"); err != nil || len(got) != 3_000_000 {
			t.Errorf("another call got %d bytes, %v", len(got), err)
		}
	})
}

func TestGivingUpACallEndsItsHandlerAndNoOther(t *testing.T) {
	began, ended := make(chan struct{}), make(chan struct{})
	p := connect(t, false, ample, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/silent" {
			files(w, r)
			return
		}
		close(began)
		<-r.Context().Done()
		close(ended)
	})
	other := p.open("/9000000")
	ctx, cancel := context.WithCancelCause(t.Context())
	go func() { <-began; cancel(os.ErrClosed) }()
	if _, err := p.fetch(request(ctx, http.MethodGet, "/silent")); !errors.Is(err, os.ErrClosed) {
		t.Errorf("it ends with %v", err)
	}
	<-ended
	if n, err := io.Copy(io.Discard, other); err != nil || n != 9_000_000 {
		t.Errorf("the other got %d bytes, %v", n, err)
	}
}

func getFrame(id callID, credit uint32, target string) []byte {
	head := appendText(appendText(appendText(nil, http.MethodGet), target), "store.test")
	return append(header{kindHTTP, id, uint32(len(head)), credit}.appendTo(nil), head...)
}

// The gateway has given all the credit that there is, and is then paused.
func TestAGatewayThatReadsNothingHoldsNoWriterPastItsDeadlineAndSmallAnswersGoFirst(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		wrote, answered := make(chan int, 1), make(chan struct{})
		p := serve(t, secure, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/10" {
				defer close(answered)
			}
			endless(200*time.Millisecond, wrote)(w, r)
		})
		_, err := p.near.Write(getFrame(1, muchLeft, "/endless"))
		must(t, err)
		<-wrote
		_, err = p.near.Write(append(getFrame(2, muchLeft, "/9000000"), getFrame(3, 0, "/10")...))
		must(t, err)
		<-answered
		large := uint32(0)
		for from := bufio.NewReader(p.near); ; {
			h, err := readHeader(from)
			must(t, err)
			if h.call == 3 {
				break
			} else if h.call == 2 {
				large += h.length
			}
			_, err = from.Discard(int(h.length))
			must(t, err)
		}
		if large > baseCredit+maxData { // a machine that stalls may have ended the first before the socket was full
			t.Errorf("the small answer came after %d bytes of a large one", large)
		}
	})
}

func TestACallThatWasGivenUpBeforeItWasReadIsNotServed(t *testing.T) {
	p := serve(t, false, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/wanted" {
			t.Errorf("%s is served", r.URL)
		}
	})
	_, err := p.near.Write(append(header{kind: kindReset, call: 1}.appendTo(getFrame(1, 0, "/late")), getFrame(2, 0, "/wanted")...))
	must(t, err)
	if h, err := readHeader(bufio.NewReader(p.near)); err != nil || h.call != 2 {
		t.Errorf("got %+v, %v", h, err)
	}
}

func TestARevokedKeyLosesItsConnectionAtItsNextMessage(t *testing.T) {
	p := connect(t, false, ample, files)
	download := p.open("/9000000")
	p.revoked.Store(true)
	if n, err := io.Copy(io.Discard, download); err == nil {
		t.Errorf("a download got all its %d bytes", n)
	}
	if err := <-p.served; !errors.Is(err, ErrUntrusted) {
		t.Errorf("the connection ends with %v", err)
	}
	p.eventually("the gateway sees it end", p.client.Closed) // the download's reset may come first
}

func TestAServerThatStopsFinishesItsAnswers(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		p := connect(t, secure, ample, files)
		download := p.open("/9000000")
		stopped := make(chan error, 1)
		go func() { stopped <- p.server.Shutdown(context.Background()) }()
		p.eventually("the gateway has been told", p.client.Retired)
		if _, err := p.get("/1"); !errors.Is(err, ErrNotCarried) || len(stopped) > 0 {
			t.Errorf("a new call ends with %v, and the server has stopped %d times", err, len(stopped))
		}
		if n, err := io.Copy(io.Discard, download); err != nil || n != 9_000_000 {
			t.Errorf("the download got %d bytes, %v", n, err)
		}
		must(t, <-stopped)
	})
}

func TestAServerStopsWithoutAGatewayThatIsPaused(t *testing.T) {
	for target, finishes := range map[string]bool{"/10": true, "/9000000": false} {
		p := serve(t, false, files)
		_, err := p.near.Write(getFrame(1, 0, target))
		must(t, err)
		_, err = p.near.Read(make([]byte, 1))
		must(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		if !finishes {
			cancel()
		}
		if err := p.server.Shutdown(ctx); finishes != (err == nil) {
			t.Errorf("%s: it ends with %v", target, err)
		}
		cancel()
	}
}

func TestASilentServersConnectionIsRetiredAndItsCallsGoOnWaiting(t *testing.T) {
	p := &pair{TB: t}
	var far net.Conn
	p.near, far = sockets(t, false)
	p.addClient(ample)
	waiting, err := p.client.begin(t.Context(), kindHTTP, nil, true)
	must(t, err)
	defer func() { _ = waiting.Close() }()
	for range silentChecks {
		p.client.Check()
	}
	if !p.client.Retired() || p.client.Closed() {
		t.Fatalf("retired: %t, closed: %t", p.client.Retired(), p.client.Closed())
	}
	_, err = far.Write(append(header{kindData, 1, 4, 0}.appendTo(nil), "late"...))
	must(t, err)
	if got, err := io.ReadAll(waiting); err != nil || string(got) != "late" {
		t.Errorf("got %q, %v", got, err)
	}
	p.eventually("the connection is closed", p.client.Closed)
}

func TestASlowAnswerIsNoSilenceAndAnIdleConnectionCloses(t *testing.T) {
	p := connect(t, false, ample, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	slow, err := p.client.begin(t.Context(), kindHTTP, getFrame(1, 0, "/")[headerBytes:], true)
	must(t, err)
	for range 3 * silentChecks {
		p.client.Check()
		p.eventually("the ping has come back", p.client.heard.Load)
		p.client.Check()
	}
	must(t, slow.Close())
	if p.client.Retired() {
		t.Fatal("it is retired")
	}
	for range idleChecks + 1 {
		p.client.Check()
	}
	if <-p.served == nil || !p.client.Closed() {
		t.Error("it is not closed")
	}
}

func TestAServerThatSendsPastItsCreditLosesItsConnection(t *testing.T) {
	p := &pair{TB: t}
	var far net.Conn
	p.near, far = sockets(t, false)
	p.addClient(0)
	flooded, err := p.client.begin(t.Context(), kindHTTP, nil, true)
	must(t, err)
	defer func() { _ = flooded.Close() }()
	_, err = far.Write(append(header{kindData, 1, baseCredit + 1, 0}.appendTo(nil), make([]byte, baseCredit+1)...))
	must(t, err)
	if got, err := io.ReadAll(flooded); err == nil || len(got) > 0 {
		t.Errorf("got %d bytes, %v", len(got), err)
	}
}

func TestAProofHoldsForOneChallengeClusterAndSession(t *testing.T) {
	near, far := sockets(t, true)
	another, _ := sockets(t, true)
	proof := Proof("secret", "1", "2", near)
	if proof != Proof("secret", "1", "2", far) {
		t.Error("the two ends disagree")
	}
	for i, other := range []string{
		Proof("other", "1", "2", near), Proof("secret", "3", "2", near), Proof("secret", "1", "3", near),
		Proof("secret", "12", "", near), Proof("secret", "1", "2", another),
	} {
		if other == proof {
			t.Errorf("variant %d has the same proof", i)
		}
	}
}
