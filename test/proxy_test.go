package test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
)

func TestNoTrafficInsideTheClusterGoesToAProxy(t *testing.T) {
	share(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("the proxy got %s %s", r.Method, r.Host)
		w.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(proxy.Close)
	// Go never uses a proxy for loopback addresses or for "localhost", but it takes this spelling for any other host.
	const host = "LocalHost"
	c := startCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) {
		controls := slices.Index(p.Command, "--controls") + 1
		p.Command[controls] = strings.ReplaceAll(p.Command[controls], "127.0.0.1", host)
		environment := []string{"env", "-u", "NO_PROXY", "-u", "no_proxy", "HTTPS_PROXY=" + proxy.URL, "HTTP_PROXY=" + proxy.URL}
		p.Command = slices.Concat(environment, p.Command, []string{"--advertise", host})
	}})
	u := c.user("s1")
	must(t, u.createBucket("files"))
	must(t, u.put("files", "a", []byte("a")))
	must(t, c.user("s2").expect("files", "a", []byte("a")))
}
