package server

import (
	"errors"
	"sync"
	"time"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/env"
	"baton.example/baton/internal/feed"
	"baton.example/baton/internal/wire"
)

const (
	// watchWait is how long a control member holds a watch open. One that has nothing to say by then may be cut off
	// from the others, so the next watch goes to another.
	watchWait = 2 * time.Second
	// watchTimeout is how much longer an answer may take.
	watchTimeout = time.Second
	watchRetry   = 100 * time.Millisecond
	// headStart is how long the control plane has to deliver a config before others who have it are asked.
	headStart = 20 * time.Millisecond
)

// follower keeps this server's config up to date, from the control plane or from any server that is ahead.
// It takes only changes that extend its own history, and syncs them before anything acts on them.
type follower struct {
	Options
	tasks   *env.Group
	feed    *feed.Feed
	disk    *storedConfig
	changed func([]config.RouteID)

	lagging env.Signal
	mu      sync.Mutex
	wanted  config.Version
	ahead   config.ServerID // who has the wanted version, or 0 for the control members
	// absorbing is the turn of the last task that came to apply changes.
	absorbing *env.Latch
}

func newFollower(o Options, tasks *env.Group, changed func([]config.RouteID)) (*follower, error) {
	disk := &storedConfig{store: o.Store}
	cfg, err := disk.load()
	if err != nil {
		return nil, err
	}
	f := &follower{Options: o, tasks: tasks, feed: feed.New(o.Runtime, cfg), disk: disk, changed: changed, lagging: tasks.NewSignal()}
	f.absorbing = &env.Latch{}
	f.absorbing.Open()
	return f, nil
}

func (f *follower) start() {
	f.tasks.Go(f.watchControl)
	f.tasks.Go(f.chase)
}

func (f *follower) watchControl() {
	for member := int(f.Runtime.Uint64() >> 33); !f.tasks.Stopped(); {
		if !f.watch(f.Controls[member%len(f.Controls)], watchWait) {
			member++
			f.tasks.Sleep(watchRetry)
		}
	}
}

// behind notes that a server, or the control plane if that is 0, has a newer config.
func (f *follower) behind(v config.Version, ahead config.ServerID) {
	f.mu.Lock()
	f.wanted, f.ahead = v, ahead
	f.mu.Unlock()
	f.lagging.Notify()
}

// catchUp waits for a version that the controller has named.
func (f *follower) catchUp(v config.Version, timeout time.Duration) (*config.Config, bool) {
	for deadline := f.Runtime.Elapsed() + timeout; ; {
		if cfg, ok := f.feed.Await(v, headStart); ok || f.Runtime.Elapsed() >= deadline {
			return cfg, ok
		}
		f.behind(v, 0)
	}
}

// chase asks those who are known to be ahead, when the usual watch is slow to deliver.
func (f *follower) chase() {
	for turn := 0; f.lagging.Wait(env.Forever) && !f.tasks.Stopped(); turn++ {
		f.mu.Lock()
		wanted, ahead := f.wanted, f.ahead
		f.mu.Unlock()
		cfg, ok := f.feed.Await(wanted, headStart)
		if ok {
			continue
		}
		address := f.Controls[turn%len(f.Controls)]
		if s := cfg.Server(ahead); s != nil {
			address = s.Address
		}
		f.watch(address, 0)
	}
}

// watch asks one process for what follows this server's config, and reports whether it had anything.
func (f *follower) watch(address string, wait time.Duration) bool {
	base := f.feed.Current()
	req := &wire.Request{Watch: &wire.Watch{Have: base.Version, Hash: base.Hash, Wait: wait}}
	reply, err := wire.Call(f.Runtime, f.Network, address, req, wait+watchTimeout)
	switch {
	case err != nil, f.tasks.Stopped():
		return false
	case reply.Status == wire.Conflict:
		f.Log.Error("refusing a config that does not extend this server's own", "from", address, "version", base.Version)
		f.tasks.Sleep(complainEvery)
		return false
	case reply.Watch == nil || reply.Watch.Snapshot == nil && len(reply.Watch.Deltas) == 0:
		return false
	}

	turn := &env.Latch{}
	f.mu.Lock()
	before := f.absorbing
	f.absorbing = turn
	f.mu.Unlock()
	before.Wait(f.Runtime, env.Forever)
	err = f.absorb(base, reply.Watch)
	turn.Open()
	if err != nil {
		f.Log.Error("cannot apply the config", "from", address, "error", err)
	}
	return err == nil
}

// absorb applies what follows base, as far as it is new. One task runs it at a time.
func (f *follower) absorb(base *config.Config, news *wire.WatchReply) error {
	cfg := f.feed.Current()
	if len(news.Snapshot) > 0 {
		next, err := config.Decode(news.Snapshot)
		if err != nil || next.Version <= cfg.Version {
			return err
		}
		if next.Contradicts(cfg.Version, cfg.Hash) {
			return errors.New("it does not extend this server's own")
		}
		if err := f.disk.saveSnapshot(next); err != nil {
			return err
		}
		f.feed.Publish(next, nil)
		f.changed(nil)
		return nil
	}
	deltas := news.Deltas[min(int(cfg.Version-base.Version), len(news.Deltas)):]
	if len(deltas) == 0 {
		return nil
	}
	steps, routes := make([]*config.Config, len(deltas)), []config.RouteID{}
	for i, delta := range deltas {
		next, changed, err := cfg.Apply(delta)
		if err != nil {
			return err
		}
		cfg, steps[i], routes = next, next, append(routes, changed...)
	}
	if err := f.disk.saveDeltas(cfg, deltas); err != nil {
		return err
	}
	for i, next := range steps {
		f.feed.Publish(next, deltas[i])
	}
	f.changed(routes)
	return nil
}
