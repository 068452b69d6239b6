package routing

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
)

func (c *cluster) create(key, content string) error {
	_, err := c.sdk.PutObject(c.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: strings.NewReader(content), IfNoneMatch: new("*")})
	return err
}

func (c *cluster) copy(from, to string) error {
	_, err := c.sdk.CopyObject(c.Context(), &s3.CopyObjectInput{Bucket: new(bucket), Key: &to, CopySource: new(bucket + "/" + from)})
	return err
}

func (c *cluster) remove(key string) {
	_, _ = c.sdk.DeleteObject(c.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key})
}

// The first attempt lands unanswered, and something may happen before the second.
func TestConditionalWritesAndCopiesTakeEffectOnce(t *testing.T) {
	create, copyK := func(c *cluster) error { return c.create("new", "first") }, func(c *cluster) error { return c.copy("k", "new") }
	for name, test := range map[string]struct {
		write     func(*cluster) error
		meanwhile func(*cluster)
		want      string // no file if it is empty
		err       error
	}{
		"a conditional write":             {create, func(*cluster) {}, "first", nil},
		"whose condition holds again":     {create, func(c *cluster) { c.remove("new") }, "", client.ErrIndeterminate},
		"whose condition fails by itself": {create, func(c *cluster) { _ = c.put("new", strings.NewReader("second")) }, "second", client.ErrIndeterminate},
		"a copy that is replaced":         {copyK, func(c *cluster) { _ = c.put("new", strings.NewReader("second")) }, "second", nil},
		"a copy whose source is replaced": {copyK, func(c *cluster) { _ = c.put("k", strings.NewReader("second")) }, "old", nil},
		"a copy whose source is deleted":  {copyK, func(c *cluster) { c.remove("k") }, "old", nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithoutHedges(t)
			c.injectFirst(1, http.MethodPut, func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				defer test.meanwhile(c)
				loseTheAnswer(id, w, r, front)
			})
			if err := test.write(c); !errors.Is(err, test.err) || c.client.Stats().Failovers == 0 {
				t.Errorf("got %v after %+v", err, c.client.Stats())
			}
			if got, err := c.get("new"); got != test.want || (err == nil) != (test.want != "") {
				t.Errorf("the file holds %q, %v", got, err)
			}
		})
	}
}

// A server wakes with the first attempt after the call has returned, and after the file has been deleted.
func TestALateAttemptAtAConditionalWriteStoresNothing(t *testing.T) {
	c := start(t)
	wake, status := make(chan struct{}), make(chan int)
	c.injectFirst(1, http.MethodPut, func(_ int, _ http.ResponseWriter, r *http.Request, front http.Handler) {
		body, _ := io.ReadAll(r.Body)
		late := r.Clone(context.WithoutCancel(r.Context()))
		late.Body = io.NopCloser(strings.NewReader(string(body)))
		<-wake
		answer := httptest.NewRecorder()
		front.ServeHTTP(answer, late)
		status <- answer.Code
	})
	c.must(c.create("new", "first"))
	c.remove("new")
	close(wake)
	if got := <-status; got != http.StatusGone {
		t.Errorf("the late attempt got status %d", got)
	}
}

func TestAFailedConditionSendsNoBody(t *testing.T) {
	c := start(t)
	c.inject(nil)
	if err := c.create("k", "new"); err == nil || !strings.Contains(err.Error(), "PreconditionFailed") || len(c.arrived(http.MethodPut)) > 0 {
		t.Errorf("got %v after %+v", err, c.arrived(http.MethodPut))
	}
}

// Only the SDK can read such a body again.
func TestAnUploadThatCannotBeHedgedLeavesAPausedServer(t *testing.T) {
	c := start(t)
	var paused atomic.Int64
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.Method == http.MethodPut {
			paused.CompareAndSwap(0, int64(id))
		}
		if paused.Load() == int64(id) {
			c.pause()
		}
		front.ServeHTTP(w, r)
	})
	c.must(c.put("k", seekOnly{strings.NewReader("new")}))
	c.holds("k", "new")
}

// A server that is stopping is not ready, and finishes what it has begun. Nobody could send this body again.
func TestAStreamStaysWithAServerThatIsNotReady(t *testing.T) {
	c := start(t)
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.URL.Path == extension.ReadyPath {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			front.ServeHTTP(w, r)
		}
	})
	in := &s3.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: struct{ io.Reader }{newTrickle("0123456789")}, ContentLength: new(int64(10))}
	_, err := c.sdk.PutObject(c.Context(), in, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	c.must(err)
	c.holds("k", "0123456789")
}
