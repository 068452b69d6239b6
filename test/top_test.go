package test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/s3"
)

// keepCalling repeats some calls until the test ends.
func (c *cluster) keepCalling(calls func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	var calling sync.WaitGroup
	calling.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			calls()
		}
	})
	c.t.Cleanup(func() { stop(); calling.Wait() })
}

func TestTopAndTraceNameBucketsToAllRolesAndKeysToOne(t *testing.T) {
	share(t)
	const key = "\x1b[2J\t<b>logo"
	c := startCluster(t, local.Options{Servers: 4})
	c.startConsole()
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("ink"), u.createBucket("oil"), u.put("ink", key, content(1, 1000))))
	c.kill("s4")
	c.awaitHealth("s4", api.Down)
	c.keepCalling(func() {
		for _, server := range []string{"s1", "s2", "s3"} {
			send(c.signed(server, http.MethodGet, "ink/"+url.PathEscape(key), nil))
		}
		fetch(c.Process("s1").Endpoint + "/oil/private")
	})
	c.eventually(func() error {
		top := ask[api.Top](c, "top", "--for", "2s")
		if len(top.Buckets) != 2 || len(top.Keys) != 2 || len(top.Servers) != 4 || !slices.Equal(top.Missing, []string{"s4"}) {
			return fmt.Errorf("top is %+v", top)
		}
		ink, oil := top.Buckets[0], top.Buckets[1]
		near := func(a, b float64) bool { return a > 0.8*b && a < 1.25*b }
		if !near(ink.Calls, 3*oil.Calls) || !near(ink.Bytes, 1000*ink.Calls) || ink.P99 == 0 || oil.Refused != oil.Calls || top.Keys[0].Key != key {
			return fmt.Errorf("the buckets are %+v, and the keys %+v", top.Buckets, top.Keys)
		}
		if !slices.ContainsFunc(top.Servers, func(s api.TopServer) bool { return s.Waits["reading records"] > 0 }) || len(top.Disks) != 3 {
			return fmt.Errorf("the servers are %+v, and the disks %+v", top.Servers, top.Disks)
		}
		return nil
	})
	c.eventuallyPrints("top --for 500ms", `"ink/\x1b[2J\t<b>logo"`)
	c.eventuallyPrints("trace --bucket ink", `"ink/\x1b[2J\t<b>logo"`)
	c.eventuallyPrints("trace --rows 1", "403 AccessDenied")
	c.fails("top --for 0s", "--for must be")
	c.fails("trace --rows 0", "--rows must be")

	for role, seesKeys := range map[string]bool{"watch": false, "teams": false, "operate": true} {
		holder := c.holder(role, role)
		for _, call := range []string{"top --json --for 500ms", "trace --json", "/top?for=500ms", "/trace", "/trace?for=1s&bucket=ink"} {
			c.eventually(func() error {
				var out string
				if call[0] == '/' {
					_, out = holder.callAPI("GET /api/v1"+call, "")
				} else {
					out, _ = holder.typed(call)
				}
				if strings.Contains(out, "logo") && !seesKeys {
					t.Fatalf("%s shows the role %s a key: %s", call, role, out)
				}
				if !strings.Contains(out, `"bucket":"ink"`) || strings.Contains(out, "logo") != seesKeys {
					return fmt.Errorf("%s shows the role %s only %q", call, role, out)
				}
				return nil
			})
		}
	}

	follower := exec.CommandContext(t.Context(), binary, "trace", "--follow", "--json", "--bucket", "oil", "--cluster", c.File)
	out, err := follower.StdoutPipe()
	must(t, errors.Join(err, follower.Start()))
	defer func() { _ = follower.Process.Kill(); _ = follower.Wait() }()
	defer time.AfterFunc(patience, func() { _ = follower.Process.Kill() }).Stop()
	seen := map[string]bool{}
	for lines := bufio.NewScanner(out); len(seen) < 50; {
		var call api.TracedCall
		if !lines.Scan() || json.Unmarshal(lines.Bytes(), &call) != nil || call.Bucket != "oil" || seen[call.RequestID] {
			t.Fatalf("after %d calls, the trace that follows has %q", len(seen), lines.Text())
		}
		seen[call.RequestID] = true
	}
}

func TestACallsAccountCoversItsWholeWait(t *testing.T) {
	share(t)
	const pause, parent = 600 * time.Millisecond, "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"
	c := startCluster(t, local.Options{Servers: 3, Skew: 2 * time.Second, AccessLog: true})
	gateway := c.addGateway()
	for i, want := range []struct {
		operation, door, step string
		paused                []string
	}{
		{"PutObject", "s1", "unread", []string{"s1"}},
		{"PutObject", "s1", "", []string{"s2", "s3"}},
		{"PutObject", gateway, "gateway", []string{"s2", "s3"}},
		{"GetObject", gateway, "gateway", []string{"s1", "s2", "s3"}},
	} {
		var found api.TracedCall
		// On a crowded machine a call can miss the pause, or lose time in the client.
		c.eventually(func() error {
			bucket := fmt.Sprint("ink-", i, "-", time.Now().UnixMilli()) // so that no earlier call is in its trace
			if err := errors.Join(c.user("s1").createBucket(bucket), c.user(want.door).put(bucket, "slow", content(1, 100_000))); err != nil {
				return err
			}
			request := c.signed(want.door, http.MethodPut, bucket+"/slow", strings.NewReader(strings.Repeat("x", 100_000)))
			if want.operation == "GetObject" {
				request = c.signed(want.door, http.MethodGet, bucket+"/slow", nil)
			}
			request.Header.Set("Traceparent", parent)
			must(t, c.Pause(want.paused...))
			var resuming sync.WaitGroup
			resuming.Go(func() {
				time.Sleep(pause)
				for _, name := range want.paused {
					_ = c.Resume(name) // a server that has ended fails the test by itself
				}
			})
			began := time.Now()
			status, _ := send(request)
			took := api.Milliseconds(time.Since(began))
			resuming.Wait()
			calls := ask[[]api.TracedCall](c, "trace", "--bucket", bucket, "--over", "300ms")
			i := slices.IndexFunc(calls, func(call api.TracedCall) bool {
				return call.Status == http.StatusOK && call.Key == "slow" && !call.Abandoned
			})
			if i < 0 {
				return fmt.Errorf("a call got %d after %.0f ms, and the trace is %+v", status, took, calls)
			}
			found = calls[i]
			explained := found.Steps[want.step] > took/2
			if want.step == "" {
				explained = slices.Contains(found.WaitedFor, "s2") || slices.Contains(found.WaitedFor, "s3")
			}
			if !explained || found.Wait < 0.8*took || found.Wait > 1.1*took || found.TraceParent != parent || found.Operation != want.operation {
				return fmt.Errorf("a call through %s took %.0f ms, and its account is %+v", want.door, took, found)
			}
			return nil
		})
		c.eventually(func() error {
			if lines := c.accessLog(); !slices.ContainsFunc(lines, func(l s3.Access) bool {
				return l.RequestID == found.RequestID && l.Wait == found.Wait && l.Duration >= l.Wait && l.TraceParent == parent && l.Bytes == 100_000
			}) {
				return fmt.Errorf("no line is that of %+v: %+v", found, lines)
			}
			return nil
		})
	}
}
