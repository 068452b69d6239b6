//go:build prometheus

package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
)

func promtool(t *testing.T, input string, args ...string) {
	t.Helper()
	cmd := exec.Command("promtool", args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", args, err, out)
	}
}

func TestPrometheusAlertsFireWhenTheyShould(t *testing.T) {
	share(t)
	promtool(t, "", "check", "rules", "../deploy/alerts.yml")
	promtool(t, "", "test", "rules", "testdata/alerts_test.yml")
}

// serveBackupMetrics makes a backup, plays node_exporter for its metrics, and returns that one's address.
func (c *cluster) serveBackupMetrics() string {
	dir := c.t.TempDir()
	same(c.t, "the backup", c.tries("backup create "+startVault(c.t)+" --metrics "+filepath.Join(dir, "metrics")), "")
	exporter := httptest.NewServer(http.FileServer(http.Dir(dir)))
	c.t.Cleanup(exporter.Close)
	return exporter.Listener.Addr().String()
}

// startPrometheus scrapes the cluster and its backup, and returns a function that fails unless a query has results.
func (c *cluster) startPrometheus() (answers func(query string) error) {
	t, dir := c.t, c.t.TempDir()
	targets := []string{fmt.Sprintf("%q", c.serveBackupMetrics())}
	for _, p := range slices.Concat(c.Servers, c.Controls) {
		targets = append(targets, fmt.Sprintf("%q", strings.TrimPrefix(p.Monitor, "http://")))
	}
	settings := "scrape_configs: [{job_name: baton, scrape_interval: 1s, static_configs: [{targets: [" + strings.Join(targets, ", ") + "]}]}]"
	must(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(settings), 0o600))
	port, release, err := local.FreePorts(1)
	must(t, err)
	t.Cleanup(release)
	address := fmt.Sprint("127.0.0.1:", port)
	cmd := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
		"--web.listen-address="+address, "--log.level=warn")
	cmd.Dir, cmd.Stderr = dir, t.Output()
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the test's end kills it
	return func(query string) error {
		var answer struct {
			Data struct{ Result []json.RawMessage }
		}
		status, body := fetch("http://" + address + "/api/v1/query?query=" + url.QueryEscape(query))
		if status != http.StatusOK || json.Unmarshal([]byte(body), &answer) != nil || len(answer.Data.Result) == 0 {
			return fmt.Errorf("%s: %s", query, body)
		}
		return nil
	}
}

func TestPrometheusAnswersTheDashboardAndKnowsEveryDocumentedMetric(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	answers := c.startPrometheus()
	defer c.startLoad().running.Stop()
	read := func(path string) string {
		text, err := os.ReadFile(path)
		must(t, err)
		return string(text)
	}

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(t, json.Unmarshal([]byte(read("../deploy/grafana.json")), &dashboard))
	var queries []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$job", "baton", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	if len(queries) < 20 {
		t.Errorf("the dashboard has only the queries %q", queries)
	}
	histograms := strings.NewReplacer("_s3_wait_seconds ", "_s3_wait_seconds_count", "_sync_seconds ", "_sync_seconds_count")
	selector, manual := regexp.MustCompile(`baton_\w+(\{[^}]*=[^}]*\})?`), read("../docs/operate/monitoring.md")
	for _, query := range append(queries, selector.FindAllString(read("../deploy/alerts.yml")+manual, -1)...) {
		c.eventually(func() error { return answers(histograms.Replace(query + " ")) })
	}

	for _, p := range slices.Concat(c.Servers, c.Controls) {
		_, page := fetch(p.Monitor + "/metrics")
		promtool(t, page, "check", "metrics")
		for _, match := range regexp.MustCompile(`# TYPE (baton_\w+)`).FindAllStringSubmatch(page, -1) {
			if !strings.Contains(manual, "`"+match[1]+"`") {
				t.Errorf("docs/operate/monitoring.md lacks %s", match[1])
			}
		}
	}
}
