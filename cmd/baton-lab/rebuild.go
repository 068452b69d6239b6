package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// measureRebuild has the files coded, and then destroys the last server, which no client uses.
func (c *coding) measureRebuild(ctx context.Context, out io.Writer) error {
	if c.cost {
		return c.measureBacklog(ctx, out)
	}
	bench.Sleep(ctx, c.after+time.Second)
	if _, err := c.operator.Wait(ctx, api.Coded, 5*time.Minute, nil); err != nil {
		return err
	}
	if c.share > 0 {
		closed := bench.Pace{Workers: codingClients}
		c.bench.Run(ctx, closed, c.warm/2)
		c.pace.Rate = c.share * c.bench.Run(ctx, closed, c.warm/2).Rate
	}
	if c.pace.Rate == 0 {
		_, err := c.timeRebuild(ctx, out)
		return err
	}
	load, calmFrom := c.bench.Start(ctx, c.pace), time.Now()
	bench.Sleep(ctx, c.warm)
	calmUntil := time.Now()
	began, err := c.timeRebuild(ctx, out)
	ended, r := time.Now(), load.Stop()
	calm, during := r.Between(calmFrom, calmUntil), r.Between(began, ended)
	_, _ = fmt.Fprintf(out, "at %.0f/s, p50, p99 and p99.9 calm %.1f %.1f %.1f ms, during %.1f %.1f %.1f ms\n",
		c.pace.Rate, calm.P50, calm.P99, calm.P999, during.P50, during.P99, during.P999)
	return errors.Join(err, r.Err())
}

// measureBacklog prints the CPU that the cluster takes to code the files, less what it takes when idle.
// All of them must have been written well within code-after.
func (c *coding) measureBacklog(ctx context.Context, out io.Writer) error {
	// The holders go on hearing of each other's shards for a while, which is a part of the cost.
	const comparing, idling = 15 * time.Second, 3 * time.Second
	written := time.Now()
	var failures []error
	read := func(processes []local.Process, name string) float64 {
		sum, err := sumOf(processes, name)
		failures = append(failures, err)
		return sum
	}
	all := slices.Concat(c.cluster.Servers, c.cluster.Controls)
	cpu := func() float64 { return read(all, "process_cpu_seconds_total") }
	coded := func() float64 { return read(c.cluster.Servers, "baton_coded_blobs_total") }

	// span returns the CPU and the time, in seconds, that pass during a wait.
	span := func(wait func()) (spent, took float64) {
		began, before := time.Now(), cpu()
		wait()
		return cpu() - before, time.Since(began).Seconds()
	}
	idleCores := func() float64 {
		spent, took := span(func() { bench.Sleep(ctx, idling) })
		return spent / took
	}

	bench.Sleep(ctx, time.Until(c.began.Add(c.after-idling)))
	idleBefore, early := idleCores(), coded()
	spent, took := span(func() {
		bench.Sleep(ctx, time.Until(written.Add(c.after+time.Second)))
		_, err := c.operator.Wait(ctx, api.Coded, 5*time.Minute, nil)
		failures = append(failures, err)
	})
	spentLater, tookLater := span(func() { bench.Sleep(ctx, comparing) })
	idleAfter, blobs := idleCores(), coded()-early
	_, _ = fmt.Fprintf(out, "coded %.0f blobs in %.0f s, for %.0f us each and %.0f later; idle %.2f and %.2f cores\n",
		blobs, took, 1e6*(spent-idleBefore*took)/blobs, 1e6*(spentLater-idleAfter*tookLater)/blobs, idleBefore, idleAfter)
	return errors.Join(failures...)
}

// timeRebuild counts from the last look that found nothing rebuilt, until every group is complete.
func (c *coding) timeRebuild(ctx context.Context, out io.Writer) (began time.Time, _ error) {
	victim, repairers := c.cluster.Servers[c.servers-1], c.cluster.Servers[:c.servers-1]
	err := c.cluster.Kill(victim.Name)
	if c.refill {
		repairers = []local.Process{victim}
		err = errors.Join(err, os.RemoveAll(filepath.Join(victim.Dir, "pieces")),
			c.cluster.Restart(victim.Name), c.cluster.AwaitReady(ctx, victim.Name))
	} else {
		bench.Sleep(ctx, 4*time.Second) // in which the copies that it was about to get are made good
	}
	type progress struct{ stored, decoded float64 }
	last := make([]progress, len(repairers))
	// look returns the bytes that have been repaired since the last look, and how many servers have stored or decoded.
	look := func() (bytes float64, servers int) {
		for i, p := range repairers {
			stored, failure := counter(p.Monitor, repairBytes)
			decoded, _ := counter(p.Monitor, "baton_repair_rebuilt_shards_total")
			err = errors.Join(err, failure)
			if stored > last[i].stored || decoded > last[i].decoded {
				servers++
			}
			bytes, last[i] = bytes+stored-last[i].stored, progress{stored, decoded}
		}
		return bytes, servers
	}
	look()
	began = time.Now()
	total, most := 0.0, 0
	for short := true; err == nil && short && bench.Sleep(ctx, 200*time.Millisecond); {
		asked := time.Now()
		status, failure := c.operator.Status()
		bytes, servers := look()
		total, most, err = total+bytes, max(most, servers), errors.Join(err, failure)
		if total == 0 {
			began = asked
		}
		short = total == 0 || err == nil && status.Groups.Short > 0 && time.Since(began) < refillLimit
	}
	took := time.Since(began).Seconds()
	_, _ = fmt.Fprintf(out, "rebuilt %.0f MB in %.1f s: %.0f MB/s, by up to %d servers at once\n",
		total/1e6, took, total/1e6/took, most)
	return began, err
}
