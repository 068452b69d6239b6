package twosites

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/events"
	"baton.example/baton/internal/ops/remote"
)

const (
	capacityClients = 128
	capacitySpan    = 10 * time.Second
	// warmUp is how long a load or a follower runs before anything is timed.
	warmUp = 5 * time.Second

	probePrefix = "probe-"
	probeEvery  = 20 * time.Millisecond
)

func steps() map[string]func(*trial, context.Context) error {
	return map[string]func(*trial, context.Context) error{
		"events": (*trial).timeEvents, "calm": (*trial).timeCalm, "storm": (*trial).timeStorm, "cut": (*trial).timeCut,
	}
}

func (t *trial) pace() bench.Pace { return bench.Pace{Rate: t.storm.Rate} }

func (t *trial) prepare(ctx context.Context) error {
	carried, err := t.link.capacity(ctx)
	if err = errors.Join(err, t.load.Prepare(ctx, nil)); err != nil {
		return err
	}
	if t.storm.Rate == 0 {
		capacity := t.load.Run(ctx, bench.Pace{Workers: capacityClients}, capacitySpan).Rate
		t.storm.Rate = max(1, t.storm.Share*capacity)
	}
	t.say("the link carries %.0f MB/s, and the load is %.0f calls a second", carried/1e6, t.storm.Rate)
	return nil
}

// probe keeps writing new files. The function that it returns gives the time at which each was acknowledged, by key.
func (t *trial) probe(ctx context.Context, s *site) (stop func() map[string]time.Time) {
	ctx, cancel := context.WithCancel(ctx)
	var mu sync.Mutex
	var writers sync.WaitGroup
	acknowledged := map[string]time.Time{}
	write := func() {
		w := remote.Write{Bucket: t.load.Buckets()[0], Key: fmt.Sprint(probePrefix, time.Now().UnixNano())}
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err := s.client.Put(ctx, w, strings.NewReader(w.Key), nil); err == nil {
			mu.Lock()
			defer mu.Unlock()
			acknowledged[w.Key] = time.Now()
		}
	}
	writers.Go(func() {
		for bench.Sleep(ctx, probeEvery) {
			writers.Go(write)
		}
	})
	return func() map[string]time.Time {
		cancel()
		writers.Wait()
		return acknowledged
	}
}

// timeEvents follows every bucket of east, for a webhook at west.
func (t *trial) timeEvents(ctx context.Context) error {
	listener, err := listenBeside(t.link.relay.Process.Pid)
	if err != nil {
		return err
	}
	var posted sync.Map // the time of each probe's first event
	hook := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var message events.Message
		if err := json.NewDecoder(r.Body).Decode(&message); err != nil {
			w.WriteHeader(http.StatusBadRequest)
		}
		for _, e := range message.Records {
			if strings.HasPrefix(e.S3.Object.Key, probePrefix) {
				posted.LoadOrStore(e.S3.Object.Key, time.Now())
			}
		}
	})}
	go func() { _ = hook.Serve(listener) }() // a failure shows as missing events
	defer hook.Close()
	follower, err := t.startAtWest(ctx, "events",
		"--cluster", t.east.File, "--webhook", "http://"+listener.Addr().String(), "--state", t.dir+"/events")
	if err != nil {
		return err
	}
	defer kill(follower)

	load := t.load.Start(ctx, t.pace())
	bench.Sleep(ctx, warmUp)
	stop := t.probe(ctx, t.east)
	bench.Sleep(ctx, t.span)
	acknowledged := stop()
	result := load.Stop()
	var delays []time.Duration
	for key, at := range acknowledged {
		arrived, ok := posted.Load(key)
		for ; !ok; arrived, ok = posted.Load(key) {
			if !bench.Sleep(ctx, lagPoll) || time.Since(at) > patience {
				return fmt.Errorf("%s has had no event", key)
			}
		}
		delays = append(delays, max(0, arrived.(time.Time).Sub(at)))
	}
	d := bench.SummarizeWaits(delays)
	t.say("events of %d writes: median %.0f, p99 %.0f, longest %.0f ms; %s", d.Count, d.P50, d.P99, d.Max, waits(result.Waits))
	return nil
}

func waits(w bench.Waits) string {
	return fmt.Sprintf("calls: median %.1f, p99.9 %.1f ms, %d failed", w.P50, w.P999, w.Failed)
}

func cost(r *bench.Result) string {
	return fmt.Sprintf("%s, %.0f us of CPU each", waits(r.Waits), r.ServerCPU)
}

func (t *trial) timeCalm(ctx context.Context) error {
	for range t.rounds {
		t.stopWorkers()
		t.say("alone: %s", cost(t.load.Run(ctx, t.pace(), t.span)))
		began := time.Now()
		if err := t.attach(ctx); err != nil {
			return err
		}
		took, lag := time.Since(began), t.watchLag(ctx)
		result := t.load.Run(ctx, t.pace(), t.span)
		t.say("attached in %.0f s: %s; %s", took.Seconds(), cost(result), lag())
	}
	return nil
}

// timeStorm kills a worker as the storm kills its server.
func (t *trial) timeStorm(ctx context.Context) error {
	var errAttach error
	lag := func() string { return "" }
	killWorker := sync.OnceFunc(func() {
		kill(t.running[0])
		t.running = t.running[1:]
	})
	if err := t.attach(ctx); err != nil {
		return err
	}
	o := t.storm
	o.Say = func(event string) {
		switch {
		case strings.HasPrefix(event, "Sending"): // the storm has written its own files, as fast as it could
			errAttach = t.attach(ctx)
			lag = sync.OnceValue(t.watchLag(ctx))
		case strings.Contains(event, "Server s1"):
			killWorker()
		}
	}
	o.Progress = func(string, int, int) { lag() } // the final read-back is no part of the storm
	figures, err := storm.Run(ctx, t.east.Running, o)
	if figures == nil || errAttach != nil || figures.History.Err() != nil {
		return errors.Join(errAttach, err)
	}
	if len(t.running) == t.workers || figures.Complete == 0 {
		return errors.Join(errors.New("the storm has not run its course"), err)
	}
	t.say("storm of %d routes: %s; %s", figures.Moved, waits(figures.Span), lag())
	return nil
}

// timeCut ends the load before the link heals, so that what the standby lacks is known exactly.
func (t *trial) timeCut(ctx context.Context) error {
	if err := t.attach(ctx); err != nil {
		return err
	}
	before, errBefore := t.east.list(ctx, t.load.Buckets())
	errCut := t.link.cut()
	result := t.load.Run(ctx, t.pace(), t.cut)
	after, errAfter := t.east.list(ctx, t.load.Buckets())
	var files, size float64
	for key, look := range after {
		if before[key] != look {
			files++
			size += float64(look.Size) / 1e6
		}
	}
	healed := time.Now()
	if err := errors.Join(errBefore, errCut, errAfter, t.link.heal(), t.attach(ctx)); err != nil {
		return err
	}
	took := time.Since(healed).Seconds()
	t.say("cut for %v (%s): caught up with %.0f files in %.1f s: %.0f files/s, %.0f MB/s",
		t.cut, waits(result.Waits), files, took, files/took, size/took)
	return t.compare(ctx)
}

func (t *trial) compare(ctx context.Context) error {
	atEast, errEast := t.east.list(ctx, t.load.Buckets())
	atWest, errWest := t.west.list(ctx, t.load.Buckets())
	if err := errors.Join(errEast, errWest); err != nil {
		return err
	}
	maps.DeleteFunc(atWest, func(key string, _ remote.Look) bool { // a promoted west has probes of its own
		return strings.Contains(key, probePrefix) && !atEast[key].Exists()
	})
	if !maps.Equal(atEast, atWest) {
		return fmt.Errorf("the %d files of east differ from the %d of west", len(atEast), len(atWest))
	}
	return nil
}

// finish checks the load's history, switches, and then measures what west can take, which a standby would refuse.
func (t *trial) finish(ctx context.Context) error {
	if _, err := t.load.Verify(ctx, history.PromisedRefusal, nil); err != nil {
		return err
	}
	if err := t.timeSwitch(ctx); err != nil {
		return fmt.Errorf("switch: %w", err)
	}
	return errors.Join(t.compare(ctx), t.timePuts(ctx))
}

func (t *trial) timePuts(ctx context.Context) error {
	w := t.storm.Workload
	flags := fmt.Sprintf("--buckets %d --keys 1 --size %d --tail %v --workers %d --duration %v "+
		"--puts 1 --new-keys 1 --deletes 0 --heads 0 --lists 0 --keep --json", w.Buckets, w.Size, w.Tail, capacityClients, warmUp)
	out, err := output(t.atWest(ctx, append([]string{"bench", "--cluster", t.west.File}, strings.Fields(flags)...)...))
	var figures bench.Result
	if err = errors.Join(err, json.Unmarshal(out, &figures)); err != nil {
		return err
	}
	rate := figures.Rate
	t.say("west takes %.0f PUTs/s, %.0f MB/s, from clients beside it", rate, rate*float64(w.Size)/1e6)
	return nil
}

// timeSwitch leaves the load on east throughout, so its last calls are refused.
func (t *trial) timeSwitch(ctx context.Context) error {
	if err := t.attach(ctx); err != nil {
		return err
	}
	load := t.load.Start(ctx, t.pace())
	stopEast, stopWest := t.probe(ctx, t.east), t.probe(ctx, t.west)
	bench.Sleep(ctx, warmUp)
	began := time.Now()
	_, err := output(t.atWest(ctx, "standby", "switch", "--from", t.east.File, "--to", t.west.File))
	took := time.Since(began)
	bench.Sleep(ctx, warmUp)
	var last, first time.Time
	for _, at := range stopEast() {
		if at.After(last) {
			last = at
		}
	}
	for _, at := range stopWest() {
		if first.IsZero() || at.Before(first) {
			first = at
		}
	}
	load.Stop()
	if err != nil || last.IsZero() || first.Before(last) {
		return errors.Join(err, fmt.Errorf("east's last write was at %v, and west's first at %v", last, first))
	}
	t.say("switched in %.1f s, with %.1f s from east's last write to west's first", took.Seconds(), first.Sub(last).Seconds())
	return nil
}
