package routing

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
)

func tokensOf(arrivals []arrival) (tokens []string) {
	for _, a := range arrivals {
		tokens = append(tokens, a.token)
	}
	return tokens
}

// seekOnly is a body that the SDK can rewind for a retry, but that two attempts cannot read at once.
type seekOnly struct{ io.ReadSeeker }

// The first attempt lands unanswered, and someone overwrites it. The second must not bring the first back.
func TestAttemptsTakeEffectOnce(t *testing.T) {
	for name, write := range map[string]func(*cluster) error{
		"PUT by failover":        func(c *cluster) error { return c.put("k", strings.NewReader("first")) },
		"PUT by the SDK's retry": func(c *cluster) error { return c.put("k", seekOnly{strings.NewReader("first")}) },
		"DELETE by failover": func(c *cluster) error {
			_, err := c.sdk.DeleteObject(c.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("k")})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithoutHedges(t)
			c.injectFirst(1, strings.Fields(name)[0], func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				defer func() { _ = c.put("k", strings.NewReader("second")) }()
				loseTheAnswer(id, w, r, front)
			})
			c.must(write(c))
			c.holds("k", "second")
		})
	}
}

func TestUnreservedWritesAreNeverSentTwice(t *testing.T) {
	conditional := func(c *cluster) error {
		_, err := c.sdk.PutObject(c.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: strings.NewReader("new"), IfMatch: new("*")})
		return err
	}
	stream := func(c *cluster) error { _, err := c.plainPut(3, strings.NewReader("new"), nil); return err }
	for name, test := range map[string]struct {
		write func(*cluster) error
		fault fault
		start func(*testing.T, client.Options) *cluster
	}{
		"conditional, unanswered": {conditional, loseTheAnswer, startOld},
		"conditional, 500":        {conditional, answer(500), startOld},
		"stream":                  {stream, loseTheAnswer, startWith},
	} {
		t.Run(name, func(t *testing.T) {
			c := test.start(t, client.Options{})
			c.injectFirst(1, http.MethodPut, test.fault)
			err := test.write(c)
			if sent := c.arrived(http.MethodPut); !errors.Is(err, client.ErrIndeterminate) || len(sent) != 1 || sent[0].token != "" && !sent[0].once {
				t.Errorf("%v after %+v", err, c.arrived(http.MethodPut))
			}
		})
	}
	t.Run("but they may be if the first was refused", func(t *testing.T) {
		c := startOld(t, client.Options{})
		c.injectFirst(1, http.MethodPut, answer(http.StatusServiceUnavailable))
		c.must(conditional(c))
	})
	t.Run("or never left", func(t *testing.T) {
		c := start(t)
		for _, s := range c.servers[:3] {
			s.Close()
		}
		c.client.Close() // drops its idle connections, so that the next attempt has to dial
		c.must(stream(c))
		c.holds("k", "new")
	})
}

func TestAnExpiredReservation(t *testing.T) {
	expire := func(c *cluster) fault {
		return func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			c.backend.RaiseFloor()
			front.ServeHTTP(w, r)
		}
	}
	for name, body := range map[string]io.Reader{"is replaced, then by one that outlasts handovers": strings.NewReader("new"), "also by the SDK's retries": seekOnly{strings.NewReader("new")}} {
		t.Run(name, func(t *testing.T) {
			c := startWithoutHedges(t)
			c.injectFirst(100, http.MethodPut, expire(c))
			c.must(c.put("k", body))
			c.holds("k", "new")
			sent := c.arrived(http.MethodPut)
			if tokens := slices.Compact(tokensOf(sent)); len(sent) != 3 || len(tokens) != 3 || slices.Contains(tokens, "") || sent[1].once || !sent[2].once {
				t.Errorf("sent as %+v", sent)
			}
		})
	}
	t.Run("ends a write that may have landed", func(t *testing.T) {
		c := startWithoutHedges(t)
		c.injectFirst(1, http.MethodPut, func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			defer c.backend.RaiseFloor()
			loseTheAnswer(id, w, r, front)
		})
		if err := c.put("k", strings.NewReader("new")); !errors.Is(err, client.ErrIndeterminate) || len(c.arrived(http.MethodPut)) != 3 {
			t.Errorf("%v after %+v", err, c.arrived(http.MethodPut))
		}
		if tokens := slices.Compact(tokensOf(c.arrived(http.MethodPut))); len(tokens) != 1 {
			t.Errorf("a write in doubt has had the reservations %q", tokens)
		}
	})
	for name, write := range map[string]func(*cluster) error{
		"a PUT":             func(c *cluster) error { return c.put("k", strings.NewReader("new")) },
		"a PUT that seeks":  func(c *cluster) error { return c.put("k", seekOnly{strings.NewReader("new")}) },
		"a conditional PUT": func(c *cluster) error { return c.create("new", "first") },
		"a DELETE": func(c *cluster) error {
			_, err := c.sdk.DeleteObject(c.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("k")})
			return err
		},
	} {
		t.Run("is not given up early for "+name+" that may have landed", func(t *testing.T) {
			c := startWithoutHedges(t)
			var lost atomic.Bool
			c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				switch {
				case !isWrite(r), lost.Load() && r.Header[extension.InDoubtHeader] != nil:
					front.ServeHTTP(w, r)
				case lost.CompareAndSwap(false, true):
					loseTheAnswer(id, w, r, front)
				default:
					answer(extension.StatusExpired)(id, w, r, front)
				}
			})
			c.must(write(c))
		})
	}
	t.Run("waits for the attempt that a hedge overtook", func(t *testing.T) {
		c := start(t)
		var arrivals atomic.Int64
		refused := make(chan struct{})
		c.injectFirst(2, http.MethodPut, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			if arrivals.Add(1) == 1 {
				c.backend.RaiseFloor()
				<-refused
				time.Sleep(50 * time.Millisecond)
			} else {
				defer close(refused)
				c.backend.RaiseFloor()
			}
			front.ServeHTTP(w, r)
		})
		c.must(c.put("k", strings.NewReader("new")))
		c.holds("k", "new")
	})
	t.Run("does not end a slow upload whose server paused", func(t *testing.T) {
		c := start(t)
		var paused atomic.Int64
		c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			if r.Method == http.MethodPut && paused.CompareAndSwap(0, int64(id)) {
				c.backend.RaiseFloor()
			}
			if paused.Load() == int64(id) {
				c.pause()
			}
			front.ServeHTTP(w, r)
		})
		content, opened := strings.Repeat("x", 30), 0
		open := func() io.Reader {
			opened++
			if opened > 2 {
				return strings.NewReader(content)
			}
			return newTrickle(content)
		}
		_, err := c.plainPut(len(content), open(), open)
		c.must(err)
		c.holds("k", content)
	})
	t.Run("does not end one that was cut off", func(t *testing.T) {
		c := start(t)
		c.injectFirst(1, http.MethodPut, func(_ int, w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			c.backend.RaiseFloor()
			// Aborting the handler would not do: net/http reads the rest of the body first.
			if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
				_ = conn.Close()
			}
		})
		open := func() io.Reader { return newTrickle("0123456789") }
		_, err := c.plainPut(10, open(), open)
		c.must(err)
		c.holds("k", "0123456789")
	})
}

func TestDefiniteFailuresSaySo(t *testing.T) {
	c := startWithoutHedges(t)
	_, err := c.sdk.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("absent"), Key: new("k")})
	if err == nil || !strings.Contains(err.Error(), "NoSuchBucket") || errors.Is(err, client.ErrIndeterminate) {
		t.Errorf("no bucket: %v", err)
	}
	broken := errors.New("the caller's reader failed")
	open := func() io.Reader { return iotest.ErrReader(broken) }
	if _, err := c.plainPut(3, open(), open); !errors.Is(err, broken) || errors.Is(err, client.ErrIndeterminate) || c.client.Stats().Failovers > 0 {
		t.Errorf("a broken body: %v, %+v", err, c.client.Stats())
	}
	c.injectFirst(100, http.MethodPut, answer(http.StatusServiceUnavailable))
	if err := c.put("k", strings.NewReader("new")); err == nil || errors.Is(err, client.ErrIndeterminate) {
		t.Errorf("unavailable: %v", err)
	}
	c.holds("k", "old")
}

func TestACopyIsSentWithoutAReservation(t *testing.T) {
	c := startOld(t, client.Options{})
	c.must(c.put("k", strings.NewReader("first")))
	_, err := c.sdk.CopyObject(c.Context(), &s3.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new(bucket + "/k")})
	c.must(err)
	c.holds("copy", "first")
}

// The copy has been made when its answer breaks off. A second one would undo whatever was written in between.
func TestAWriteWhoseAnswerBreaksOffIsIndeterminate(t *testing.T) {
	c := startOld(t, client.Options{})
	c.injectFirst(1, http.MethodPut, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		front.ServeHTTP(interrupted{w, func() {
			_ = c.put("copy", strings.NewReader("later"))
			if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
				_ = conn.(*net.TCPConn).SetLinger(0) // a reset, which the SDK takes as a reason to retry
				_ = conn.Close()
			}
		}}, r)
	})
	_, err := c.sdk.CopyObject(c.Context(), &s3.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new(bucket + "/k")})
	if !errors.Is(err, client.ErrIndeterminate) {
		t.Errorf("got %v", err)
	}
	c.holds("copy", "later")
}

// A server refuses a signature that is over 15 minutes old, and an upload can take longer.
func TestALongUploadIsSentAgainWithAFreshSignature(t *testing.T) {
	open := func() io.Reader { return strings.NewReader("new") }
	for name, write := range map[string]func(*cluster) error{
		"SDK":       func(c *cluster) error { return c.put("k", open()) },
		"RoundTrip": func(c *cluster) error { _, err := c.plainPut(3, open(), open); return err },
	} {
		for event, status := range map[string]int{"fails": http.StatusServiceUnavailable, "finds its reservation expired": 0} {
			t.Run(name+"/the server "+event, func(t *testing.T) {
				c := startWithoutHedges(t)
				c.injectFirst(1, http.MethodPut, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
					refusal := &httptest.ResponseRecorder{Code: status}
					if status == 0 {
						c.backend.RaiseFloor()
						front.ServeHTTP(refusal, r)
					}
					c.skip(20 * time.Minute)
					w.WriteHeader(refusal.Code)
				})
				c.must(write(c))
				c.skip(-20 * time.Minute)
				c.holds("k", "new")
			})
		}
	}
}
