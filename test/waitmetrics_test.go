package test

import (
	"fmt"
	"regexp"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
)

func (c *cluster) awaitMetric(pattern string) {
	c.t.Helper()
	c.eventually(func() error {
		if _, page := fetch(c.Process("s1").Monitor + "/metrics"); !regexp.MustCompile("(?m)^" + pattern).MatchString(page) {
			return fmt.Errorf("s1 has no metric like %s", pattern)
		}
		return nil
	})
}

func TestMetricsShowSyncsQueuesAndAPeerThatHangs(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	defer c.startLoad().running.Stop()
	c.awaitMetric(`baton_dir_sync_seconds_count{dir="` + regexp.QuoteMeta(c.Process("s1").Dir) + `"} [1-9]`)
	c.awaitMetric(`baton_s3_queued_seconds_total (0\.|[1-9])`)
	c.awaitMetric(`baton_background_waiting{class="repair"}`)
	c.awaitMetric(`baton_peers_failing{call="writing records"} 0`)
	must(t, c.Pause("s3"))
	time.Sleep(3 * time.Second) // until calls have timed out
	c.awaitMetric(`baton_peer_slowest_wait_seconds{call="writing records",peer="s3"} (0\.[5-9]|[1-9][.\d]*$)`)
	c.awaitMetric(`baton_peers_failing{call="writing records"} 1`)
	must(t, syscall.Kill(c.PID("s3"), syscall.SIGCONT))
	c.awaitMetric(`baton_peers_failing{call="writing records"} 0`)
}
