package routing

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/gateway"
)

// putSeekOnly gives the SDK no retry.
func (c *cluster) putSeekOnly(content string) error {
	in := &s3.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: seekOnly{strings.NewReader(content)}}
	_, err := c.sdk.PutObject(c.Context(), in, func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
	return err
}

// saveAhead lets a rival's save begin and end while the network has the whole of an upload.
func (c *cluster) saveAhead(r *http.Request) {
	whole, err := io.ReadAll(r.Body)
	time.Sleep(5 * time.Millisecond)
	if err := errors.Join(err, c.put("k", strings.NewReader("rival"))); err != nil {
		c.Error(err)
	}
	time.Sleep(5 * time.Millisecond)
	r.Body = io.NopCloser(bytes.NewReader(whole))
}

func TestASeekOnlyUploadGoesBeneathNoWriteFromBeforeItArrived(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.injectFirst(1, http.MethodPut, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			c.saveAhead(r)
			front.ServeHTTP(w, r)
		})
		c.must(c.putSeekOnly("new"))
		c.holds("k", "new")
	})
}

// pauseUnderAnUpload pauses the first server that gets a PUT. It shows the next PUT to second.
func (c *cluster) pauseUnderAnUpload(second func(*http.Request)) {
	var paused, puts atomic.Int64
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.Method == http.MethodPut && !paused.CompareAndSwap(0, int64(id)) && puts.Add(1) == 1 {
			second(r)
		}
		if paused.Load() == int64(id) {
			_, _ = io.Copy(io.Discard, r.Body) // as its socket would
			c.pause()
		}
		front.ServeHTTP(w, r)
	})
}

func TestAnUploadLeavesAPausedServerWithNoRetryOfTheSDK(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.pauseUnderAnUpload(func(*http.Request) {})
		c.must(c.putSeekOnly("new"))
		c.holds("k", "new")
	})
}

// The hedge is refused because of the rival, and the reservation has a second left.
func TestAHedgedUploadDoesNotWaitForAPausedServerUntilItsReservationEnds(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.pauseUnderAnUpload(c.saveAhead)
		defer time.AfterFunc(time.Second, c.backend.RaiseFloor).Stop()
		c.must(c.put("k", strings.NewReader("new")))
	})
}

func TestAnUploadWithAnAttemptInDoubtGoesBeneathNoWriteFromBeforeItArrived(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.pauseUnderAnUpload(c.saveAhead)
		c.must(c.put("k", strings.NewReader("new")))
		got, err := c.get("k")
		c.must(err)
		if got != "new" {
			err = errors.New("the file holds " + got)
		}
		known.Bug(t, err)
	})
}

// uploadBesideASave sends a body through a gateway in 500 ms, and saves its key after 250. It returns what the file then holds.
func (c *cluster) uploadBesideASave(firstReservation time.Duration) string {
	door := &pipes{address: &net.TCPAddr{}, dialed: make(chan net.Conn), closed: make(chan struct{})}
	server := &httptest.Server{Listener: door, Config: c.newGatewayOn(c.options.Transport, gateway.MaxKept).Server()}
	server.Start()
	defer server.Close()
	c.injectFirst(1, http.MethodPost, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		time.Sleep(firstReservation)
		front.ServeHTTP(w, r)
	})
	const pieces, piece = 10, 10_000
	r := c.signed(http.MethodPut, "http://localhost/"+bucket+"/k", strings.NewReader(strings.Repeat("n", pieces*piece)))
	var unsent bytes.Buffer
	c.must(r.Write(&unsent))
	conn, err := door.dial()
	c.must(err)
	defer conn.Close()
	began := time.Now()
	for left := pieces; left >= 0; left-- {
		time.Sleep(time.Until(began.Add(time.Duration(pieces-left) * 50 * time.Millisecond)))
		_, err := conn.Write(unsent.Next(unsent.Len() - left*piece))
		c.must(err)
		if left == pieces/2 {
			c.must(c.put("k", strings.NewReader("rival")))
		}
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), r)
	c.must(err)
	c.must(response.Body.Close())
	if response.StatusCode != http.StatusOK {
		c.Fatalf("the upload got %s", response.Status)
	}
	got, err := c.get("k")
	c.must(err)
	return got
}

func TestAnUploadThatAGatewayKeptWaitingIsOrderedByItsLastByte(t *testing.T) {
	inFakeTimeWith(t, client.Options{NoHedges: true}, func(c *cluster) {
		if c.uploadBesideASave(0) == "rival" {
			c.Fatal("an upload that was not kept waiting went beneath the save")
		}
		var err error
		if c.uploadBesideASave(150*time.Millisecond) == "rival" {
			err = errors.New("the upload got 200, and went beneath a save from 250 ms before its last byte")
		}
		known.Bug(t, err)
	})
}

// A server breaks a probe's connection as it closes its port.
func TestAnUploadStaysWithAServerThatHasClosedItsPort(t *testing.T) {
	inFakeTimeWith(t, client.Options{NoHedges: true}, func(c *cluster) {
		var stopping, probes atomic.Int64
		c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			switch {
			case r.Method == http.MethodPut:
				stopping.CompareAndSwap(0, int64(id))
				time.Sleep(time.Second)
			case r.URL.Path != extension.ReadyPath || stopping.Load() != int64(id):
			case probes.Add(1) > 1:
				panic(http.ErrAbortHandler)
			default:
				w.Header().Set(extension.StoppingHeader, "true")
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			front.ServeHTTP(w, r)
		})
		c.must(c.putSeekOnly("new"))
		if sent := c.arrived(http.MethodPut); len(sent) != 1 || probes.Load() < 2 {
			c.Errorf("sent as %+v, beside %d probes", sent, probes.Load())
		}
	})
}

// The gateway cannot know that the first server has stored nothing, and will not.
func TestAQuotasRefusalReachesAStockClientThoughAServerHasDied(t *testing.T) {
	c := startWithoutHedges(t)
	var puts atomic.Int32
	c.injectFirst(len(c.servers), http.MethodPut, func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		answer(http.StatusForbidden)(id, w, r, front)
		if puts.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
	})
	err := c.putThroughGateway(gateway.MaxKept, "new")
	if strings.Contains(fmt.Sprint(err), "StatusCode: 403") {
		err = nil
	} else if !strings.Contains(fmt.Sprint(err), "StatusCode: 500") {
		t.Fatal(err)
	}
	known.Bug(t, err)
}
