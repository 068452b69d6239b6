package console

import (
	"log/slog"
	"net/http"
	"testing"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/sys/env"
)

func TestAConsoleStopsUsingASecretThatTheClusterHasRetired(t *testing.T) {
	r, inForce := &rig{}, true
	c := New(admin.NewClient(env.Real(0), r, []string{"controller"}), clusterSecret, slog.New(slog.DiscardHandler))
	c.SecretInForce = func() bool { return inForce }
	r.handler = c.Server().Handler
	token := r.signIn(t)
	inForce = false
	for route, body := range map[string]string{
		"POST /api/session": `{"name": "ana", "password": "` + password + `"}`,
		"POST /api/cancel":  `{"plan": "p1"}`,
		"POST /api/v1/keys": `{"name": "late", "admin": true}`,
	} {
		if w := r.do(route, token, body); w.Code != http.StatusServiceUnavailable || len(r.asked) > 0 {
			t.Errorf("%s: status %d, and the controller was asked %d times", route, w.Code, len(r.asked))
		}
	}
	r.do("POST /api/sign-out", token, "{}")
	if _, open := c.sessions.check(token); open {
		t.Error("signing out has left the session open")
	}
}
