package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/s3"
)

// accessLog returns the whole lines of every server's log, with the rotated ones.
func (c *cluster) accessLog() (lines []s3.Access) {
	files, err := filepath.Glob(filepath.Join(filepath.Dir(c.File), "*.access.log*"))
	must(c.t, err)
	for _, file := range files {
		all, err := os.ReadFile(file)
		must(c.t, err)
		for text := range bytes.Lines(all[:bytes.LastIndexByte(all, '\n')+1]) {
			var line s3.Access
			must(c.t, json.Unmarshal(text, &line))
			lines = append(lines, line)
		}
	}
	return lines
}

// A paused server makes the gateway send calls twice, and later logs the attempts that it had missed.
func TestAnAuditorCountsAClientsCallsBehindAGateway(t *testing.T) {
	share(t)
	const client, rounds = "127.0.0.7", 12
	c := startCluster(t, local.Options{Servers: 3, AccessLog: true})
	must(t, c.user("s1").createBucket("ink"))
	gateway, team := c.addGateway(), c.team("ink", "--write", "ink")
	from := &http.Transport{DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(client)}}).DialContext}
	defer from.CloseIdleConnections()
	want := map[string]int{}
	call := func(operation, method, key, body string) {
		r := team.signed(gateway, method, "ink/"+key, strings.NewReader(body))
		r.Header.Set("X-Forwarded-For", "127.0.0.8")
		if method == http.MethodPut {
			r.Header.Set("If-None-Match", "*")
		}
		response, err := from.RoundTrip(r)
		must(t, err)
		must(t, response.Body.Close())
		want[operation+" "+key]++
	}
	for i := range rounds {
		if i == 1 {
			must(t, c.Pause("s2"))
		}
		key := fmt.Sprint("file-", i)
		call("PutObject", http.MethodPut, key, "text")
		call("PutObject", http.MethodPut, key, "more") // its reservation is refused, and the PUT is never sent
		call("GetObject", http.MethodGet, key, "")
	}
	must(t, c.Resume("s2"))

	log := c.Process("s1").Dir + ".access.log"
	must(t, os.Rename(log, log+".1"))
	must(t, syscall.Kill(c.Process("s1").PID, syscall.SIGHUP))
	c.eventually(func() error { _, err := os.Stat(log); return err })
	must(t, c.user("s1").put("ink", "after-rotation", nil))

	c.eventually(func() error {
		got, seen := map[string]int{}, map[string]bool{}
		for _, line := range c.accessLog() {
			if line.AccessKey == team.AccessKey && line.Client != client {
				return fmt.Errorf("a line has another client: %+v", line)
			}
			if line.AccessKey == team.AccessKey && !seen[line.RequestID] {
				got[line.Operation+" "+line.Key]++
			}
			seen[line.RequestID] = true
		}
		if text, _ := os.ReadFile(log); !maps.Equal(got, want) || !bytes.Contains(text, []byte("after-rotation")) {
			return fmt.Errorf("the calls are %v, want %v; the new log has %s", got, want, text)
		}
		return nil
	})
}
