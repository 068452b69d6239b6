package server

import (
	"log/slog"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/sys/env"
)

const (
	// mostUnsaved bounds the weight of the deltas that wait for the disk. Past it, a snapshot is saved in their place.
	mostUnsaved = 16 << 20
	saveRetry   = 100 * time.Millisecond
)

// saver puts new configs on disk, and only then publishes them. So a restart never takes back a config
// by which this server has answered as an owner or a holder, dropped anything, or reported.
type saver struct {
	feed    *feed.Feed
	tasks   *env.Group
	log     *slog.Logger
	disk    *storedConfig
	changed func([]config.RouteID)
	news    env.Signal

	mu      sync.Mutex
	waiting unsaved
}

// unsaved is the way from the last config that was handed to the disk to a later one.
type unsaved struct {
	config *config.Config // nil if there is none
	// whole says that it is saved as a snapshot. It then has no deltas, and any route may have changed.
	whole  bool
	deltas [][]byte
	weight int
	routes []config.RouteID
}

func newSaver(o Options, tasks *env.Group, changed func([]config.RouteID)) (*saver, error) {
	disk := &storedConfig{store: o.Store, slack: 1 + float64(o.Runtime.Uint64()%1024)/1024}
	cfg, err := disk.load()
	if err != nil {
		return nil, err
	}
	return &saver{feed: feed.New(o.Runtime, cfg), tasks: tasks, log: o.Log, disk: disk, changed: changed, news: tasks.NewSignal()}, nil
}

// add takes the next config, and does not block. delta led to it and changed the routes, or is nil if it came as a snapshot.
func (s *saver) add(next *config.Config, delta []byte, routes []config.RouteID) {
	defer s.news.Notify()
	s.mu.Lock()
	defer s.mu.Unlock()
	w := &s.waiting
	if delta == nil || w.whole || w.weight > mostUnsaved {
		*w = unsaved{config: next, whole: true}
		return
	}
	w.config, w.deltas, w.routes = next, append(w.deltas, delta), append(w.routes, routes...)
	w.weight += len(delta) + deltaWeight + len(routes)
}

func (s *saver) take() (u unsaved) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u, s.waiting = s.waiting, unsaved{}
	return u
}

func (s *saver) run() {
	for s.news.Wait(env.Forever) && !s.tasks.Stopped() {
		u := s.take()
		if u.config == nil {
			continue
		}
		for err := s.save(u); err != nil; err = s.save(u) {
			s.log.Error("cannot save the config", "error", err)
			if !s.tasks.Sleep(saveRetry) {
				return
			}
		}
		s.feed.Publish(u.config, nil)
		if u.whole {
			s.changed(nil)
		} else {
			s.changed(append([]config.RouteID{}, u.routes...))
		}
		if err := s.disk.compact(u.config); err != nil {
			s.log.Error("cannot replace the config's changes by a snapshot", "error", err)
		}
	}
}

func (s *saver) save(u unsaved) error {
	if u.whole {
		return s.disk.saveSnapshot(u.config)
	}
	return s.disk.saveDeltas(u.deltas)
}
