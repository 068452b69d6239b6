package console

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

var (
	clusterSecret = secret.Generate()
	password      = clusterSecret.ConsolePassword()
)

// rig is a console on a controller that agrees to everything.
type rig struct {
	handler http.Handler
	asked   []*wire.Request
}

func newRig() *rig {
	r := &rig{}
	r.handler = New(admin.NewClient(env.Real(0), r, []string{"controller"}), clusterSecret, slog.New(slog.DiscardHandler)).Server().Handler
	return r
}

func (r *rig) Send(_ string, req *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	r.asked = append(r.asked, req)
	done(&wire.Reply{Attachment: []byte("{}")}, nil)
}

func (r *rig) do(route, token, body string, headers ...string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(route, " ")
	request, w := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	r.handler.ServeHTTP(w, request)
	return w
}

func (r *rig) signIn(t *testing.T) (token string) {
	w := r.do("POST /api/session", "", `{"name": "ana", "password": " `+password+`\n"}`)
	if err := json.Unmarshal(w.Body.Bytes(), &token); err != nil {
		t.Fatalf("signing in: %v: %s", err, w.Body)
	}
	return token
}

func TestNothingReachesTheControllerWithoutASession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		expired := r.signIn(t)
		time.Sleep(sessionLife)
		valid := r.signIn(t)
		ended := r.signIn(t)
		r.do("POST /api/sign-out", ended, "{}")
		for _, token := range []string{"", password, expired, ended, valid[1:], valid + "A", newRig().signIn(t)} {
			for _, route := range []string{
				"GET /api/overview", "GET /api/samples", "GET /api/buckets", "GET /api/routes?bucket=b", "GET /api/usage?bucket=b",
				"POST /api/move", "POST /api/drain", "POST /api/rebalance", "POST /api/cancel", "POST /api/sign-out",
			} {
				if w := r.do(route, token, "{}"); w.Code != http.StatusUnauthorized {
					t.Errorf("%s with the token %q: status %d", route, token, w.Code)
				}
			}
		}
		for _, guess := range []string{"", password[:4], password + "!"} {
			if w := r.do("POST /api/session", "", `{"name": "ana", "password": "`+guess+`"}`); w.Code != http.StatusUnauthorized {
				t.Errorf("the password %q: status %d", guess, w.Code)
			}
		}
		for _, header := range []string{"Sec-Fetch-Site: cross-site", "Sec-Fetch-Site: same-site", "Origin: http://example.com:9000"} {
			if w := r.do("POST /api/cancel", valid, `{"plan": "p1"}`, header); w.Code != http.StatusForbidden {
				t.Errorf("with %s: status %d", header, w.Code)
			}
		}
		r.do("POST /api/cancel", valid, `{"plan": "p1"}`)
		if len(r.asked) != 1 || r.asked[0].Admin.By != "root (ana, console)" {
			t.Errorf("the controller should have had one order, from ana: %+v", r.asked)
		}
	})
}

func TestABadMoveIsExplained(t *testing.T) {
	r := newRig()
	token := r.signIn(t)
	for body, problem := range map[string]string{
		`{"routes": 1, "in": "10"}`:                               "such as 30s",
		`{"routes": 1, "in": "10s", "for": "0s"}`:                 "such as 10m",
		`{"in": "10s"}`:                                           "say what to move",
		`{"routes": 1e30, "in": "1s"}`:                            "cannot take the number 1e30",
		`{"from": "s1", "to": "s1", "in": "1s"}`:                  "“Server” and “To server” name the same",
		`{"routes": 1, "in": "400 days"}`:                         "“Starts in” must be",
		`{"rotes": 1}`:                                            "unknown field",
		`{"bucket": "` + strings.Repeat("b", maxBodyBytes) + `"}`: "too large",
	} {
		if w := r.do("POST /api/move", token, body); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), problem) {
			t.Errorf("%.50s: status %d: %s", body, w.Code, w.Body)
		}
	}
	if len(r.asked) > 0 {
		t.Errorf("the controller was asked %s", r.asked[0].Attachment)
	}
}

func TestPagesShareAnOverview(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		token := r.signIn(t)
		for range 100 {
			r.do("GET /api/overview", token, "")
			time.Sleep(10 * time.Millisecond)
		}
		if len(r.asked) != 5 {
			t.Errorf("100 calls in a second made %d to the controller", len(r.asked))
		}
	})
}
