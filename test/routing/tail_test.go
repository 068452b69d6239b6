package routing

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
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
