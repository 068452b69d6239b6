package monitor

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/s3"
)

func quiet() *Monitor { return New("server", "test", slog.New(slog.DiscardHandler)) }

func (m *Monitor) get(path, from string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	r.RemoteAddr = from
	m.server.Handler.ServeHTTP(w, r)
	return w
}

func TestProfilesAreOnlyForThisMachine(t *testing.T) {
	for from, want := range map[string]int{"127.0.0.1:5": http.StatusOK, "[::1]:5": http.StatusOK, "192.0.2.1:5": http.StatusForbidden} {
		if got := quiet().get("/debug/pprof/heap", from).Code; got != want {
			t.Errorf("%s got status %d, not %d", from, got, want)
		}
	}
}

func TestRequestsAreCountedAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := quiet()
		r := m.Requests()
		for range 98 {
			r.Observe(s3.Answer{Kind: s3.KindGet, Status: http.StatusNotFound, Wait: 900 * time.Microsecond, Sent: 10})
		}
		r.Observe(s3.Answer{Kind: s3.KindPut, Status: http.StatusOK, Wait: 3 * time.Millisecond, Received: 7})
		r.Observe(s3.Answer{Kind: s3.KindPut, Status: http.StatusServiceUnavailable, Wait: time.Hour})
		page := m.get("/metrics", "192.0.2.1:5").Body.String()
		for _, line := range []string{
			`baton_s3_requests_total{code="404",operation="get"} 98`, `baton_s3_wait_seconds_bucket{operation="put",le="0.004"} 1`,
			"baton_s3_sent_bytes_total 980", "baton_s3_received_bytes_total 7",
		} {
			if !strings.Contains(page, line+"\n") {
				t.Errorf("the metrics lack %s", line)
			}
		}

		time.Sleep(2 * trafficSpan)
		traffic := r.Traffic()
		if traffic.Rate() != 50 || traffic.Failed != 0.5 || traffic.Waits[2] != 49 || traffic.Waits[len(traffic.Waits)-1] != 0.5 {
			t.Errorf("the traffic is %+v", traffic)
		}
		time.Sleep(trafficSpan)
		if traffic := r.Traffic(); traffic != nil {
			t.Errorf("without requests it is %+v", traffic)
		}
	})
}

// BenchmarkObserve times all cores counting the same kind of request, which is the worst case.
func BenchmarkObserve(b *testing.B) {
	r := quiet().Requests()
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			r.Observe(s3.Answer{Kind: s3.KindGet, Status: http.StatusOK, Wait: time.Millisecond, Sent: 4096})
		}
	})
}

func TestAMigrationHasMetrics(t *testing.T) {
	status := &api.Status{Servers: []api.Server{{Name: "s1", Old: &api.OldBytes{Bytes: 700, Stuck: 2}}}}
	status.Routes.Migrating = 3
	m := quiet()
	m.WatchCluster(func() *api.Status { return status })
	metrics := m.get("/metrics", "127.0.0.1:5").Body.String()
	for _, want := range []string{
		"baton_cluster_routes_migrating 3",
		`baton_cluster_server_format1_bytes{server="s1",zone=""} 700`,
		`baton_cluster_server_format1_stuck_files{server="s1",zone=""} 2`,
	} {
		if !strings.Contains(metrics, want) {
			t.Errorf("the metrics lack %s", want)
		}
	}
}
