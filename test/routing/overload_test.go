package routing

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/client/shared/extension"

	"baton.example/baton/client"
)

func TestSlowDownIsNotAnsweredWithMoreLoad(t *testing.T) {
	c := startWithoutHedges(t)
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.URL.Path == extension.ReadyPath { // an overloaded server is still ready
			front.ServeHTTP(w, r)
			return
		}
		w.Header().Set(extension.OverloadHeader, "1")
		answer(http.StatusServiceUnavailable)(id, w, r, front)
	})
	c.eventually("the client holds calls back", func() bool {
		if status, err := c.plainPut(1, strings.NewReader("x"), nil); status != http.StatusServiceUnavailable {
			t.Fatal(status, err)
		}
		return c.client.Stats().Throttled > 0
	})
	if err := c.put("k", strings.NewReader("new")); err == nil || errors.Is(err, client.ErrIndeterminate) || c.client.Stats().Failovers > 0 {
		t.Fatalf("%v, after %+v", err, c.client.Stats())
	}
	c.inject(nil)
	c.eventually("calls go through again", func() bool { got, _ := c.get("k"); return got == "old" })
}
