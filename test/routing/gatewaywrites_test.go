package routing

import (
	"bufio"
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"mime/multipart"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/gateway"
	"baton.example/baton/internal/server/coord"
)

func (c *cluster) signed(method, url string, body io.Reader, headers ...string) *http.Request {
	r, err := http.NewRequestWithContext(c.Context(), method, url, body)
	c.must(err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Set(name, value)
	}
	c.must(sigv4.NewKeyring(sigv4.Credentials{AccessKey: "access", SecretKey: "secret"}).Sign(r, time.Now()))
	return r
}

// send returns the status and body of the answer to a request, or 0 and the error.
func send(r *http.Request) (int, string) { return sendBy(&http.Transport{DisableKeepAlives: true}, r) }

func sendBy(transport http.RoundTripper, r *http.Request) (int, string) {
	response, err := transport.RoundTrip(r)
	if err != nil {
		return 0, err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(body)
}

func (c *cluster) answers(r *http.Request, want int) {
	c.Helper()
	if status, body := send(r); status != want || want < 400 && strings.Contains(body, "<Error>") {
		c.Errorf("got %d %s, want %d", status, body, want)
	}
}

func (c *cluster) form(url, content string) *http.Request {
	const next = "http://app.test/done"
	in := &s3.PutObjectInput{Bucket: new(bucket), Key: new("k")}
	signed, err := s3.NewPresignClient(c.sdk).PresignPostObject(c.Context(), in, func(o *s3.PresignPostOptions) {
		o.Conditions = []any{map[string]string{"success_action_redirect": next}}
	})
	c.must(err)
	signed.Values["success_action_redirect"] = next
	var body bytes.Buffer
	w := multipart.NewWriter(&body)
	for name, value := range signed.Values {
		c.must(w.WriteField(name, value))
	}
	c.must(w.WriteField("file", content))
	c.must(w.Close())
	r, err := http.NewRequestWithContext(c.Context(), http.MethodPost, url, &body)
	c.must(err)
	r.Header.Set("Content-Type", w.FormDataContentType())
	return r
}

func isWrite(r *http.Request) bool {
	return r.Method != http.MethodGet && !r.URL.Query().Has(extension.ReserveParam)
}

// injectIntoFirstWrite hands one request to f, and no reservation.
func (c *cluster) injectIntoFirstWrite(f fault) {
	var hit atomic.Bool
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if isWrite(r) && hit.CompareAndSwap(false, true) {
			f(id, w, r, front)
		} else {
			front.ServeHTTP(w, r)
		}
	})
}

// freezeAtFirstWrite has a server take a whole write, and then answer nothing. It serves the write when wake is called.
func (c *cluster) freezeAtFirstWrite() (wake func()) {
	var frozen atomic.Int64
	rest := make(chan func(), 1)
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if isWrite(r) && frozen.CompareAndSwap(0, int64(id)) {
			body, _ := io.ReadAll(r.Body)
			late := r.Clone(c.Context())
			late.RequestURI, late.URL.Scheme, late.URL.Host = "", "http", c.servers[id-1].Listener.Addr().String()
			if r.ContentLength != 0 {
				late.Body = io.NopCloser(bytes.NewReader(body))
			}
			rest <- func() { send(late) }
		}
		if frozen.Load() == int64(id) {
			c.pause()
		}
		front.ServeHTTP(w, r)
	})
	return func() {
		c.inject(nil)
		(<-rest)()
	}
}

func TestEveryKindOfWriteLeavesAFrozenServerAndUndoesNothingWhenThatWakes(t *testing.T) {
	large := strings.Repeat("0123456789a", hugeUpload/4)
	chunks := fmt.Sprintf("%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n", len(large), large, crc32Of(large))
	for name, test := range map[string]struct {
		request func(c *cluster, url string) *http.Request
		status  int
		want    string // what "k" then holds
	}{
		"a large PUT": {func(c *cluster, url string) *http.Request {
			return c.signed(http.MethodPut, url+"/k", strings.NewReader(large), "Expect: 100-continue")
		}, http.StatusOK, large},
		"chunks of no known length": {func(c *cluster, url string) *http.Request {
			return c.signed(http.MethodPut, url+"/k", io.MultiReader(strings.NewReader(chunks)),
				"X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Trailer: x-amz-checksum-crc32",
				"X-Amz-Decoded-Content-Length: "+strconv.Itoa(len(large)))
		}, http.StatusOK, large},
		"a copy": {func(c *cluster, url string) *http.Request {
			c.must(c.put("source", strings.NewReader(large)))
			return c.signed(http.MethodPut, url+"/k", nil, "X-Amz-Copy-Source: "+bucket+"/source")
		}, http.StatusOK, large},
		"a form": {func(c *cluster, url string) *http.Request { return c.form(url, large) }, http.StatusSeeOther, large},
		"DeleteObjects": {func(c *cluster, url string) *http.Request {
			keys := "<Object><Key>k</Key></Object>"
			for i := range 999 {
				keys += fmt.Sprintf("<Object><Key>%0100d</Key></Object>", i)
			}
			return c.signed(http.MethodPost, url+"?delete", strings.NewReader("<Delete>"+keys+"</Delete>"))
		}, http.StatusOK, ""},
		"a call on the bucket": {func(c *cluster, url string) *http.Request {
			const rules = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>" +
				"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
			return c.signed(http.MethodPut, url+"?cors", strings.NewReader(rules))
		}, http.StatusOK, "old"},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			_, url := c.stock(gateway.MaxKept)
			r := test.request(c, url+"/"+bucket)
			wake := c.freezeAtFirstWrite()
			c.answers(r, test.status)
			if got, _ := c.get("k"); got != test.want { // a missing file has no content
				t.Errorf("the key holds %.40q", got)
			}
			c.must(c.put("k", strings.NewReader("later")))
			wake()
			c.holds("k", "later")
		})
	}
}

func TestAnUploadGoesOnElsewhereWhileItsClientIsStillSending(t *testing.T) {
	c := startWithoutHedges(t)
	_, url := c.stock(gateway.MaxKept)
	half := strings.Repeat("0123456789a", hugeUpload/4)
	body, feed := io.Pipe()
	broken := make(chan struct{})
	c.injectIntoFirstWrite(func(_ int, _ http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.CopyN(io.Discard, r.Body, hugeUpload)
		close(broken)
		panic(http.ErrAbortHandler)
	})
	go func() {
		_, _ = io.WriteString(feed, half)
		<-broken
		_, _ = io.WriteString(feed, half)
		_ = feed.Close()
	}()
	r := c.signed(http.MethodPut, url+"/"+bucket+"/k", body)
	r.ContentLength = int64(2 * len(half))
	c.answers(r, http.StatusOK)
	c.holds("k", half+half)
}

// The server that is asked for the reservation is paused, and so is every other.
func TestAGatewayDatesAWriteWhoseReservationComesLate(t *testing.T) {
	c := startWithoutHedges(t)
	var age atomic.Int64
	pause := sync.OnceFunc(func() { time.Sleep(coord.Lenient + quietSpan) })
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.URL.Query().Has(extension.ReserveParam) {
			pause()
		}
		if date, err := strconv.ParseInt(r.Header.Get(extension.TimeHeader), 10, 64); err == nil {
			age.Store(c.now().UnixNano() - date)
		}
		front.ServeHTTP(w, r)
	})
	c.must(c.putThroughGateway(gateway.MaxKept, "new"))
	if sent := c.arrived(http.MethodPut); len(sent) != 1 || sent[0].token != "" || !coord.Overdue(time.Duration(age.Load())) {
		t.Errorf("the servers got %+v, dated %v ago", sent, time.Duration(age.Load()))
	}
}

func TestAFailedConditionNeedsNoUploadThroughAGateway(t *testing.T) {
	c := start(t)
	_, url := c.stock(gateway.MaxKept)
	c.inject(nil)
	body := bytes.NewReader(make([]byte, 8*hugeUpload))
	c.answers(c.signed(http.MethodPut, url+"/"+bucket+"/k", body, "If-None-Match: *"), http.StatusPreconditionFailed)
	if sent := c.arrived(http.MethodPut); len(sent) != 0 {
		t.Errorf("the servers got %+v", sent)
	}
}

func TestTheGoClientsReservationPassesThroughAGateway(t *testing.T) {
	c := startWithoutHedges(t)
	_, url := c.stock(gateway.MaxKept)
	var given atomic.Value
	behind, err := client.New(client.Options{
		Endpoints: []string{url}, AccessKey: "access", SecretKey: "secret",
		Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPut {
				given.Store(r.Header.Get(extension.ReservationHeader))
			}
			return (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
		}),
	})
	c.must(err)
	defer behind.Close()
	c.injectIntoFirstWrite(loseTheAnswer)
	in := &s3.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: strings.NewReader("new")}
	_, err = s3.New(s3.Options{}, behind.Configure).PutObject(t.Context(), in)
	c.must(err)
	if sent := c.arrived(http.MethodPut); len(sent) != 2 || sent[0].token != given.Load() || sent[1].token != given.Load() {
		t.Errorf("the client had %v, and the servers got %+v", given.Load(), sent)
	}
	c.holds("k", "new")
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAGatewayKeepsTheClientOfALongCopyWaiting(t *testing.T) {
	for outcome, succeeds := range map[string]bool{"<CopyObjectResult></CopyObjectResult>": true, "<Error></Error>": false} {
		t.Run(outcome, func(t *testing.T) {
			c := start(t)
			_, url := c.stock(gateway.MaxKept)
			heard := make(chan struct{})
			c.injectFirst(len(c.servers), http.MethodPut, func(_ int, w http.ResponseWriter, _ *http.Request, _ http.Handler) {
				_, _ = io.WriteString(w, xml.Header)
				_ = http.NewResponseController(w).Flush()
				<-heard
				_, _ = io.WriteString(w, outcome)
			})
			r := c.signed(http.MethodPut, url+"/"+bucket+"/copy", nil, "X-Amz-Copy-Source: "+bucket+"/k")
			response, err := (&http.Client{Timeout: time.Minute}).Do(r)
			close(heard)
			c.must(err)
			defer func() { _ = response.Body.Close() }()
			body, err := io.ReadAll(response.Body)
			document := strings.TrimSpace(strings.TrimPrefix(string(body), xml.Header))
			if succeeds != (err == nil) || succeeds && document != outcome {
				t.Errorf("the client reads %q, and %v", body, err)
			}
		})
	}
}

func TestAGatewayKeepsNoStrangersBody(t *testing.T) {
	c := start(t)
	g, url := c.startGateway(gateway.MaxKept)
	var most atomic.Int64
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		most.Add(g.Held())
		if isWrite(r) && r.Header.Get(extension.ReservationHeader) == "forged" && r.Header["Expect"] == nil {
			t.Errorf("the body of %s %s is on its way", r.Method, r.URL)
		}
		front.ServeHTTP(w, r)
	})
	for target, method := range map[string]string{"/k": "PUT", "?delete": "POST", "?cors": "PUT", "": "POST"} {
		r := c.signed(method, url+"/"+bucket+target, bytes.NewReader(make([]byte, 100_000)))
		r.Header.Set("X-Amz-Date", time.Now().Add(time.Minute).UTC().Format("20060102T150405Z"))
		r.Header.Set(extension.ReservationHeader, "forged")
		if status, body := send(r); status/100 != 4 || most.Load() != 0 {
			t.Errorf("%s %s held %d bytes, and got %d %s", method, target, most.Load(), status, body)
		}
	}
	c.answers(c.signed(http.MethodPut, url+"/"+bucket+"/k", strings.NewReader("new")), http.StatusOK)
	if most.Load() == 0 {
		t.Error("a known caller's body is not counted either")
	}
}

func TestARefusedUploadKeepsItsConnectionToAGateway(t *testing.T) {
	c := start(t)
	_, url := c.stock(gateway.MaxKept)
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	c.must(err)
	defer func() { _ = conn.Close() }()
	answers := bufio.NewReader(conn)
	for range 2 {
		r := c.signed(http.MethodPut, url+"/"+bucket+"/k", bytes.NewReader(make([]byte, hugeUpload)), "If-None-Match: *")
		c.must(r.Write(conn))
		response, err := http.ReadResponse(answers, r)
		c.must(err)
		c.must(response.Body.Close())
		if response.StatusCode != http.StatusPreconditionFailed || response.Close {
			t.Fatalf("got %s; the connection closes: %v", response.Status, response.Close)
		}
	}
}

// A server stores a form's file without waiting for what follows it.
func TestAFormThatLacksOnlyItsEndIsNotSaidToHaveFailed(t *testing.T) {
	c := startWithoutHedges(t)
	_, url := c.stock(0)
	content := strings.Repeat("x", 2*extension.LeadBytes)
	r := c.form(url+"/"+bucket, content)
	never, feed := io.Pipe()
	defer func() { _ = feed.Close() }()
	padding := strings.Repeat(" ", hugeUpload/8) // so that no buffer holds the form back
	r.Body = io.NopCloser(io.MultiReader(r.Body, strings.NewReader(padding), never))
	r.ContentLength += int64(len(padding)) + 1
	c.injectIntoFirstWrite(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		front.ServeHTTP(httptest.NewRecorder(), r)
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_ = conn.Close()
		}
	})
	c.answers(r, http.StatusInternalServerError)
	c.holds("k", content)
}

// The server passes every probe, as one does just after it has been cut off.
func TestASmallDeleteObjectsIsHedgedForBeingLate(t *testing.T) {
	c := start(t)
	_, url := c.stock(gateway.MaxKept)
	c.injectIntoFirstWrite(func(int, http.ResponseWriter, *http.Request, http.Handler) { c.pause() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	keys := strings.NewReader("<Delete><Object><Key>k</Key></Object></Delete>")
	c.answers(c.signed(http.MethodPost, url+"/"+bucket+"?delete", keys).WithContext(ctx), http.StatusOK)
}
