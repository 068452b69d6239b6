package console

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// lateBody does something just before it yields its bytes.
type lateBody struct {
	io.Reader
	meanwhile func()
}

func (b lateBody) Read(p []byte) (int, error) {
	b.meanwhile()
	return b.Reader.Read(p)
}

func TestATokenThatEndsWhileItsRequestArrivesGivesNoOrder(t *testing.T) {
	for path, body := range map[string]string{"/api/v1/keys": `{"name": "k", "admin": true}`, "/api/cancel": `{}`, "/api/rebalance": `{}`} {
		r := newRig()
		token := r.signIn(t)
		request := httptest.NewRequest(http.MethodPost, path, lateBody{strings.NewReader(body), func() { r.do("POST /api/sign-out", token, "") }})
		request.Header.Set("Authorization", "Bearer "+token)
		w := httptest.NewRecorder()
		r.handler.ServeHTTP(w, request)
		if w.Code != http.StatusUnauthorized || len(r.asked) > 0 {
			t.Errorf("%s: status %d, after %d orders", path, w.Code, len(r.asked))
		}
	}
}
