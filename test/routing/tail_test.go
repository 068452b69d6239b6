package routing

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client"
	"baton.example/baton/internal/gateway"
)

func (c *cluster) putStream(body io.Reader, length int64) error {
	ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://any.test/"+bucket+"/k", body)
	c.must(err)
	r.ContentLength = length
	response, err := c.client.RoundTrip(r)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		c.Errorf("the answer is %s", response.Status)
	}
	return response.Body.Close()
}

func TestAStreamNeedsNoEndAfterItsLength(t *testing.T) {
	c := start(t)
	out, in := io.Pipe()
	defer in.Close()
	content := strings.Repeat("new", 100_000)
	go func() { _, _ = io.WriteString(in, content) }()
	c.must(c.putStream(out, int64(len(content))))
	c.holds("k", content)
}

func TestATailFillsUpNoStreamThatIsShort(t *testing.T) {
	c := start(t)
	if c.putStream(io.MultiReader(strings.NewReader("ne")), 3) == nil {
		t.Error("it was acknowledged")
	}
	c.holds("k", "old")
}

// heldBack is a body that the network takes whole, and passes on after a wait.
type heldBack struct {
	io.ReadCloser
	wait func()
	rest io.Reader
}

func (b *heldBack) Read(p []byte) (int, error) {
	if b.rest == nil {
		whole, err := io.ReadAll(b.ReadCloser)
		if err != nil {
			return 0, err
		}
		b.wait()
		b.rest = bytes.NewReader(whole)
	}
	return b.rest.Read(p)
}

func TestAnUploadOverASlowLinkOutlastsPlainSaves(t *testing.T) {
	content := strings.Repeat("new", 1000)
	for name, put := range map[string]func(*cluster) error{
		"the Go client":          func(c *cluster) error { return c.put("k", strings.NewReader(content)) },
		"a gateway":              func(c *cluster) error { return c.putThroughGateway(gateway.MaxKept, content) },
		"a gateway with no room": func(c *cluster) error { return c.putThroughGateway(0, content) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithoutHedges(t)
			c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
				if r.ContentLength >= int64(len(content)) {
					r = r.Clone(r.Context())
					r.Body = &heldBack{ReadCloser: r.Body, wait: func() {
						if err := c.put("k", strings.NewReader("rival")); err != nil {
							t.Error(err)
						}
						time.Sleep(400 * time.Millisecond) // a server overlooks 250 ms
					}}
				}
				front.ServeHTTP(w, r)
			})
			c.must(put(c))
		})
	}
}

func TestAnUploadGoesBeneathNoWriteFromBeforeItArrived(t *testing.T) {
	c := startWithoutHedges(t)
	c.injectFirst(1, http.MethodPut, func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		whole, err := io.ReadAll(r.Body)
		if err := errors.Join(err, c.put("k", strings.NewReader("rival"))); err != nil {
			t.Error(err)
		}
		r.Body = io.NopCloser(bytes.NewReader(whole))
		front.ServeHTTP(w, r)
	})
	c.must(c.put("k", strings.NewReader("new")))
	c.holds("k", "new")
}

// A server may give such an upload a new ballot for a second after its tail.
func TestAStreamThatIsLeftInDoubtOutwaitsItsTail(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.injectFirst(1, http.MethodPut, loseTheAnswer)
		began := time.Now()
		err := c.putStream(io.MultiReader(strings.NewReader("new")), 3)
		if took := time.Since(began); !errors.Is(err, client.ErrIndeterminate) || took <= time.Second {
			c.Errorf("got %v after %v", err, took)
		}
	})
}
