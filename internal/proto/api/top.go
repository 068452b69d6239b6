package api

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// leastLinkCalls keeps a straggler from making a link slow.
const leastLinkCalls = 5

// Top is one reading of `baton top`.
type Top struct {
	Seconds float64 `json:"seconds"`
	Rates
	Buckets []TopLoad   `json:"buckets"` // the busiest first
	Keys    []TopLoad   `json:"keys"`
	Servers []TopServer `json:"servers"` // the slowest first, as are the next two
	Disks   []TopDisk   `json:"disks"`
	Links   []TopLink   `json:"links"`
	// Missing are the servers whose calls are not counted: they are down, gave no answer, or are of an older release.
	Missing []string `json:"missing"`
}

// Rates describe some S3 calls.
type Rates struct {
	Calls   float64 `json:"calls_per_second"`
	Bytes   float64 `json:"bytes_per_second"`
	Refused float64 `json:"refused_per_second"`
	P99     float64 `json:"p99_ms"`
}

// TopLoad is a bucket, or one of its keys.
type TopLoad struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key,omitempty"`
	Rates
}

// TopServer is a server as its peers see it, with the S3 calls that it has answered.
type TopServer struct {
	Name   string    `json:"name"`
	Health Health    `json:"health"`
	Slow   bool      `json:"slow"`
	Cause  SlowCause `json:"slow_cause,omitempty"`
	// PeersWait is the longest of Waits, and at least a round trip and a sync.
	PeersWait float64 `json:"peers_wait_ms"`
	RoundTrip float64 `json:"round_trip_ms"`
	// Waits has, for each kind of call, the mean wait of the median peer that has made one.
	Waits map[string]float64 `json:"peers_waits_ms"`
	Rates
}

// TopDisk is a disk that has lately been synced.
type TopDisk struct {
	Server string  `json:"server"`
	Dir    string  `json:"dir"`
	Slow   bool    `json:"slow"`
	Sync   float64 `json:"sync_ms"`
}

// TopLink is a pair of servers of which one waits for the other far longer than the median peer does.
type TopLink struct {
	From  string  `json:"from"`
	To    string  `json:"to"`
	Call  string  `json:"call"`
	Wait  float64 `json:"wait_ms"`
	Usual float64 `json:"usual_ms"`
}

// Milliseconds is exact to the microsecond.
func Milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func ratesOf(l *wire.Load, span time.Duration) Rates {
	rate := func(n int64) float64 { return float64(n) / span.Seconds() }
	return Rates{rate(l.Calls), rate(l.Bytes), rate(l.Refused), Milliseconds(l.Quantile(0.99))}
}

// MergeTop takes each server's answer for about a span, or nil. The lists have about so many rows, but for that of the servers.
func MergeTop(servers []Server, answers []*wire.ActivityReply, span time.Duration, rows int) *Top {
	top := &Top{Seconds: span.Seconds(), Servers: []TopServer{}, Disks: []TopDisk{}, Missing: []string{}}
	var all wire.Load
	buckets, keys, timings := merged{}, merged{}, map[config.ServerID]*wire.Timings{}
	for i, s := range servers {
		if s.Health != Down {
			timings[s.ID] = nil
		}
		a := answers[i]
		if a == nil {
			top.Missing = append(top.Missing, s.Name)
			continue
		}
		factor := span.Seconds() / a.Span.Seconds() // a server that was late to hear has counted for less
		timings[s.ID] = a.Timings
		all.Add(&a.All, factor)
		buckets.add(a.Buckets, factor)
		keys.add(a.Keys, factor)
	}
	top.Rates, top.Buckets, top.Keys = ratesOf(&all, span), buckets.busiest(span, rows), keys.busiest(span, rows)

	paces := JudgePaces(timings)
	waits, links := judgeLinks(servers, answers, paces)
	for i, s := range servers {
		p := paces[s.ID]
		row := TopServer{
			Name: s.Name, Health: s.Health, Slow: p.Slow, Cause: p.Cause, Waits: waits[s.ID],
			RoundTrip: Milliseconds(p.RoundTrip), PeersWait: Milliseconds(p.RoundTrip + p.Sync),
		}
		for _, wait := range row.Waits {
			row.PeersWait = max(row.PeersWait, wait)
		}
		if a := answers[i]; a != nil {
			row.Rates = ratesOf(&a.All, a.Span)
			for _, d := range cmp.Or(a.Timings, &wire.Timings{}).Syncs {
				top.Disks = append(top.Disks, TopDisk{s.Name, d.Dir, p.Cause == SlowDisk && p.SyncDir == d.Dir, Milliseconds(d.Took)})
			}
		}
		top.Servers = append(top.Servers, row)
	}
	slices.SortStableFunc(top.Servers, func(a, b TopServer) int {
		return cmp.Or(trueFirst(a.Slow, b.Slow), cmp.Compare(b.PeersWait, a.PeersWait))
	})
	slices.SortStableFunc(top.Disks, func(a, b TopDisk) int { return cmp.Or(trueFirst(a.Slow, b.Slow), cmp.Compare(b.Sync, a.Sync)) })
	slices.SortStableFunc(links, func(a, b TopLink) int { return cmp.Compare(b.Wait, a.Wait) })
	top.Disks, top.Links = top.Disks[:min(len(top.Disks), rows)], links[:min(len(links), rows)]
	return top
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// merged has loads by their bucket and key.
type merged map[[2]string]*wire.Load

func (m merged) add(loads []wire.Load, factor float64) {
	for _, l := range loads {
		name := [2]string{l.Bucket, l.Key}
		if m[name] == nil {
			m[name] = &wire.Load{Bucket: l.Bucket, Key: l.Key}
		}
		m[name].Add(&l, factor)
	}
}

func (m merged) busiest(span time.Duration, rows int) []TopLoad {
	busiest := []TopLoad{}
	for _, l := range wire.Busiest(maps.Values(m), rows) {
		busiest = append(busiest, TopLoad{l.Bucket, l.Key, ratesOf(&l, span)})
	}
	return busiest
}

// judgeLinks returns the TopServer.Waits of each server, and the slow links. A server that finds all its peers slow,
// because it is so itself, has no say in either.
func judgeLinks(servers []Server, answers []*wire.ActivityReply, paces map[config.ServerID]Pace) (map[config.ServerID]map[string]float64, []TopLink) {
	type target struct {
		to     config.ServerID
		errand wire.Errand
	}
	eachMean := func(visit func(from string, t target, calls int64, mean time.Duration)) {
		for i, a := range answers {
			if p := paces[servers[i].ID]; a == nil || p.Slow && p.Cause != SlowDisk {
				continue
			}
			for _, p := range a.Peers {
				if p.Calls > 0 && wire.Errand(p.Errand) < wire.ErrandCount {
					visit(servers[i].Name, target{p.To, wire.Errand(p.Errand)}, p.Calls, p.Took/time.Duration(p.Calls))
				}
			}
		}
	}
	names, waits := map[config.ServerID]string{}, map[config.ServerID]map[string]float64{}
	for _, s := range servers {
		names[s.ID], waits[s.ID] = s.Name, map[string]float64{}
	}
	means, usual := map[target][]time.Duration{}, map[target]time.Duration{}
	eachMean(func(_ string, t target, _ int64, mean time.Duration) { means[t] = append(means[t], mean) })
	for t, all := range means {
		usual[t] = median(all)
		if waits[t.to] != nil {
			waits[t.to][t.errand.String()] = Milliseconds(usual[t])
		}
	}
	links := []TopLink{}
	eachMean(func(from string, t target, calls int64, mean time.Duration) {
		if calls >= leastLinkCalls && mean > tripSlack+slowerBy*usual[t] && names[t.to] != "" {
			links = append(links, TopLink{from, names[t.to], t.errand.String(), Milliseconds(mean), Milliseconds(usual[t])})
		}
	})
	return waits, links
}
