package server

import (
	"errors"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// watchWait is how long a control member holds a watch open. One that has nothing to say by then may be cut off
	// from the others, so the next watch goes to another.
	watchWait = 2 * time.Second
	// watchTimeout is how much longer an answer may take. It doubles after each that was late, up to slowestWatch:
	// when a whole zone fetches the config at once, giving up and starting again would never end.
	watchTimeout = time.Second
	slowestWatch = 32 * time.Second
	// watchSpacing, for each server in the cluster, is the rest after a watch that brought news. So a run of changes
	// costs the control plane a bounded number of answers a second, whatever the size of the fleet.
	watchSpacing = 200 * time.Microsecond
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
	hurry   env.Signal // ends the rest between two watches
	mu      sync.Mutex
	wanted  config.Version
	ahead   config.ServerID // who has the wanted version, or 0 for the control members
	// absorbing is the turn of the last task that came to apply changes.
	absorbing *env.Latch
}

func newFollower(o Options, tasks *env.Group, changed func([]config.RouteID)) (*follower, error) {
	disk := &storedConfig{store: o.Store, slack: 1 + float64(o.Runtime.Uint64()%1024)/1024}
	cfg, err := disk.load()
	if err != nil {
		return nil, err
	}
	f := &follower{Options: o, tasks: tasks, feed: feed.New(o.Runtime, cfg), disk: disk, changed: changed, lagging: tasks.NewSignal(), hurry: tasks.NewSignal()}
	f.absorbing = &env.Latch{}
	f.absorbing.Open()
	return f, nil
}

func (f *follower) start() {
	f.tasks.Go(f.watchControl)
	f.tasks.Go(f.chase)
}

func (f *follower) watchControl() {
	for member, timeout := int(f.Runtime.Uint64()>>33), watchTimeout; !f.tasks.Stopped(); {
		err := f.watch(f.Controls[member%len(f.Controls)], watchWait, timeout)
		if errors.Is(err, wire.ErrTimeout) {
			timeout = min(2*timeout, slowestWatch)
		} else {
			timeout = watchTimeout
		}
		rest := watchSpacing * time.Duration(f.feed.Current().ServerCount())
		if err != nil {
			// Any other, at random. Taking them in turn brings the servers into step, and then one member feeds them all.
			member += 1 + int(f.Runtime.Uint64()%uint64(max(len(f.Controls)-1, 1)))
			f.tasks.Sleep(watchRetry)
		} else if rest > 0 {
			f.hurry.Wait(rest)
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
		if f.feed.Current().Version < v {
			f.hurry.Notify()
		}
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
		_ = f.watch(address, 0, watchTimeout) // whoever is still ahead will be heard from again
	}
}

var errNoNews = errors.New("it has nothing that extends this server's config")

// watch asks one process for what follows this server's config, and applies that.
func (f *follower) watch(address string, wait, timeout time.Duration) error {
	base := f.feed.Current()
	req := &wire.Request{Watch: &wire.Watch{Have: base.Version, Hash: base.Hash, Wait: wait}}
	reply, err := wire.Call(f.Runtime, f.Network, address, req, wait+timeout)
	switch {
	case err != nil:
		return err
	case f.tasks.Stopped():
		return ErrStopped
	case reply.Status == wire.Conflict:
		f.Log.Error("refusing a config that does not extend this server's own", "from", address, "version", base.Version)
		f.tasks.Sleep(complainEvery)
		return errNoNews
	case reply.Watch == nil || reply.Watch.Snapshot == nil && len(reply.Watch.Deltas) == 0:
		return errNoNews
	}

	turn := &env.Latch{}
	f.mu.Lock()
	before := f.absorbing
	f.absorbing = turn
	f.mu.Unlock()
	before.Wait(f.Runtime, env.Forever)
	err = f.absorb(base, reply.Watch)
	turn.Open()
	if errors.Is(err, format.ErrUnsupported) {
		f.Unsupported(err)
	}
	if err != nil {
		f.Log.Error("cannot apply the config", "from", address, "error", err)
	}
	return err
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
		if err := f.disk.saveSnapshot(next.Version, news.Snapshot); err != nil {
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
	if err := f.disk.saveDeltas(deltas); err != nil {
		return err
	}
	for i, next := range steps {
		f.feed.Publish(next, deltas[i])
	}
	f.changed(routes)
	return f.disk.compact(cfg)
}
