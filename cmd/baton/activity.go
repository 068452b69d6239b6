package main

import (
	"slices"
	"time"

	"baton.example/baton/internal/ops/monitor"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/activity"
	"baton.example/baton/internal/server/peers"
)

// timeSyncs returns, for each directory, what tells both the metrics and the meter of a sync.
func timeSyncs(dirs []string, watch *monitor.Monitor, meter *activity.Meter) map[string]func(took time.Duration) {
	synced := watch.Syncs(dirs)
	for dir, count := range synced {
		n := slices.Index(dirs, dir)
		synced[dir] = func(took time.Duration) {
			count(took)
			meter.Synced(n, took)
		}
	}
	return synced
}

func watchedBy(p *peers.Peers) func() []*config.Server {
	return func() []*config.Server { return activity.Watched(p.Newest.Current(), p.Self, p.Fleet().Down) }
}

// blame names the servers that a call has waited for. To a process that stalls, all its peers seem slow, so it names itself.
func blame(p *peers.Peers, meter *activity.Meter) func(age, wait time.Duration) []string {
	return func(age, wait time.Duration) []string {
		names := p.WaitedFor(age, wait)
		if t := meter.Timings(); names != nil && t != nil && 4*t.Late >= wait {
			return []string{p.Newest.Current().Server(p.Self).Name}
		}
		return names
	}
}
