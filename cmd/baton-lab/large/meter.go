package large

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"

	"baton.example/baton/internal/check/bench"
)

const (
	meterEvery = time.Second
	// profileEach is short, so that the profiles of a step add up to nearly all of it.
	profileEach = 5 * time.Second
	// leastCopied is more records than the load adds to a server between two readings.
	leastCopied = 1000
)

// growth adds up the rises of a metric, and so passes over a restart.
type growth struct {
	last, sum float64
	known     bool
}

// read returns the latest rise.
func (g *growth) read(metrics []byte, name string) (rise float64) {
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)`).FindSubmatch(metrics)
	if match == nil {
		return 0
	}
	now, _ := strconv.ParseFloat(string(match[1]), 64) // the library has written it
	if g.known {
		rise = max(now-g.last, 0)
	}
	g.last, g.sum, g.known = now, g.sum+rise, true
	return rise
}

// startMeter follows the servers' CPU and records. Its result ends that, and gives the means.
func (r *run) startMeter(ctx context.Context, step string) (stop func() string) {
	running, cancel := context.WithCancel(ctx)
	began, servers := time.Now(), r.cluster.Servers
	cpu, files := make([]growth, len(servers)), make([]growth, len(servers))
	copying := make([]time.Duration, len(servers))
	var group sync.WaitGroup
	for i := range servers {
		group.Go(func() {
			for more, last := true, began; ; more = bench.Sleep(running, meterEvery) {
				metrics := fetch(ctx, servers[i].Monitor+"/metrics")
				cpu[i].read(metrics, "process_cpu_seconds_total")
				if files[i].read(metrics, "baton_records_files") >= leastCopied {
					copying[i] += time.Since(last)
				}
				last = time.Now()
				if !more {
					return
				}
			}
		})
	}
	if r.profiles != "" {
		group.Go(func() {
			r.profile(running, step+".cpu", fmt.Sprint("profile?seconds=", profileEach.Seconds()), statusPoll)
		})
		group.Go(func() { r.profile(running, step+".tasks", "goroutine", meterEvery) })
	}
	return func() string {
		cancel()
		group.Wait()
		var seconds, copied, busy float64
		for i := range servers {
			seconds, copied, busy = seconds+cpu[i].sum, copied+files[i].sum, busy+copying[i].Seconds()
		}
		said := fmt.Sprintf("; %.3f cores a server", seconds/time.Since(began).Seconds()/float64(len(servers)))
		if busy > 0 {
			said += fmt.Sprintf(", %.0f records gained at %.0f/s", copied/float64(len(servers)), copied/busy)
		}
		return said
	}
}

// profile writes files that go tool pprof can add up. The last server is never the victim.
func (r *run) profile(ctx context.Context, name, kind string, pause time.Duration) {
	_ = os.MkdirAll(r.profiles, 0o700) // copying the logs there reports a failure
	for bench.Sleep(ctx, pause) {
		if profile := fetch(ctx, r.cluster.Servers[r.servers-1].Monitor+"/debug/pprof/"+kind); profile != nil {
			_ = os.WriteFile(filepath.Join(r.profiles, fmt.Sprint(name, ".", time.Now().Unix())), profile, 0o600)
		}
	}
}

// fetch returns nothing from a server that is down.
func fetch(ctx context.Context, url string) []byte {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return body
}
