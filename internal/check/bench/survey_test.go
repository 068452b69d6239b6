package bench

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/s3"
)

func TestASurveyTimesEveryStepAndNoticesWrongAnswers(t *testing.T) {
	for name, dropped := range map[string]func(*http.Request) bool{
		"sound": func(*http.Request) bool { return false },
		"loses a file": func(r *http.Request) bool {
			return r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, fileName(1500))
		},
		"ignores deletes":   func(r *http.Request) bool { return r.Method == http.MethodPost },
		"ignores the range": func(r *http.Request) bool { r.Header.Del("Range"); return false },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewUnstartedServer(nil)
			server.Config = s3.NewServer(s3.Options{
				Backend: s3test.NewBackend("http://s1.test", "http://s2.test", "http://s3.test"), Credentials: sigv4.Credentials{AccessKey: "access", SecretKey: "secret"},
				ReservationKey: []byte("key"), Now: time.Now, Log: slog.New(slog.DiscardHandler),
			})
			front := server.Config.Handler
			server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !dropped(r) {
					front.ServeHTTP(w, r)
				}
			})
			server.Start()
			defer server.Close()
			steps := 0
			target := Target{Endpoints: []string{server.URL}, AccessKey: "access", SecretKey: "secret", Client: Plain}
			err := Survey{Files: 2000, Large: 3 << 20, Buckets: 20, Each: 500 * time.Millisecond}.Run(t.Context(), target, func(Timing) { steps++ })
			if name == "sound" && (err != nil || steps != 12) || name != "sound" && !errors.Is(err, errWrong) {
				t.Fatalf("after %d steps: %v", steps, err)
			}
		})
	}
}
