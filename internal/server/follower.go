package server

import (
	"errors"
	"sync"
	"sync/atomic"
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
// It takes only changes that extend its own history, and never waits for the disk.
type follower struct {
	Options
	tasks *env.Group
	// newest may not be on disk yet. Requests are coordinated by it, and other processes are told of it.
	newest *feed.Feed
	// feed has what saver has put on disk. The server answers by it as an owner or a holder.
	feed     *feed.Feed
	saver    *saver
	receipts *feed.ReceiptBook

	lagging env.Signal
	hurry   env.Signal // ends the rest between two watches
	mu      sync.Mutex
	wanted  config.Version
	ahead   config.ServerID // who has the wanted version, or 0 for the control members
	// invited is set while a watch is out to a member that has announced itself.
	invited atomic.Bool
	// absorbing is held by the task that publishes to newest.
	absorbing sync.Mutex
}

// newFollower tells changed of each config that has been saved.
func newFollower(o Options, tasks *env.Group, changed func([]config.RouteID)) (*follower, error) {
	saver, err := newSaver(o, tasks, changed)
	if err != nil {
		return nil, err
	}
	receipts, err := openReceiptBook(o.Runtime, o.Name, o.Store)
	if err != nil {
		return nil, err
	}
	newest := feed.New(o.Runtime, saver.feed.Current())
	return &follower{Options: o, tasks: tasks, newest: newest, feed: saver.feed, saver: saver, receipts: receipts, lagging: tasks.NewSignal(), hurry: tasks.NewSignal()}, nil
}

func (f *follower) start() {
	f.tasks.Go(f.watchControl)
	f.tasks.Go(f.chase)
	f.tasks.Go(f.saver.run)
}

func (f *follower) watchControl() {
	for member, timeout := int(f.Runtime.Uint64()>>33), watchTimeout; !f.tasks.Stopped(); {
		err := f.watch(f.Controls[member%len(f.Controls)], watchWait, timeout)
		if errors.Is(err, wire.ErrTimeout) {
			timeout = min(2*timeout, slowestWatch)
		} else {
			timeout = watchTimeout
		}
		rest := watchSpacing * time.Duration(f.newest.Current().ServerCount())
		if err != nil {
			// Any other, at random. Taking them in turn brings the servers into step, and then one member feeds them all.
			member += 1 + int(f.Runtime.Uint64()%uint64(max(len(f.Controls)-1, 1)))
			f.tasks.Sleep(watchRetry)
		} else if rest > 0 {
			f.hurry.Wait(rest)
		}
	}
}

// behind receipts that a server, or the control plane if that is 0, has a newer config.
func (f *follower) behind(v config.Version, ahead config.ServerID) {
	f.mu.Lock()
	f.wanted, f.ahead = v, ahead
	f.mu.Unlock()
	f.lagging.Notify()
}

// catchUp waits until a version that the controller has named is saved.
func (f *follower) catchUp(v config.Version, timeout time.Duration) (*config.Config, bool) {
	f.hear(v, timeout)
	return f.feed.Await(v, timeout)
}

// hear waits until a version that the controller has named has arrived.
func (f *follower) hear(v config.Version, timeout time.Duration) (*config.Config, bool) {
	for deadline := f.Runtime.Elapsed() + timeout; ; {
		if f.newest.Current().Version < v {
			f.hurry.Notify()
		}
		if cfg, ok := f.newest.Await(v, headStart); ok || f.Runtime.Elapsed() >= deadline {
			return cfg, ok
		}
		f.behind(v, 0)
	}
}

// chase asks those who are known to be ahead, when the usual watch is slow to deliver.
func (f *follower) chase() {
	for turn, timeout := 0, watchTimeout; f.lagging.Wait(env.Forever) && !f.tasks.Stopped(); turn++ {
		f.mu.Lock()
		wanted, ahead := f.wanted, f.ahead
		f.mu.Unlock()
		cfg, ok := f.newest.Await(wanted, headStart)
		if ok {
			continue
		}
		address := f.Controls[turn%len(f.Controls)]
		if s := cfg.Server(ahead); s != nil {
			address = s.Address
		}
		// Whoever is still ahead will be heard from again. A blank server needs the whole config, which is sent
		// even after it has given up, so asking again as soon would fill its link with copies.
		err := f.watch(address, 0, timeout)
		if errors.Is(err, wire.ErrTimeout) && f.newest.Current().Version == 0 {
			timeout = min(4*timeout, slowestWatch)
		} else {
			timeout = watchTimeout
		}
	}
}

// answer serves another process's watch.
func (f *follower) answer(w *wire.Watch) *wire.Reply {
	if w.NewsAt != "" && !f.invited.Swap(true) {
		_ = f.watch(w.NewsAt, 0, watchTimeout) // it asks again
		f.invited.Store(false)
	}
	f.awaitAbsorbed()
	return f.newest.Answer(w)
}

// awaitAbsorbed makes the answer to a receipt of new members include all that was taken from the former ones.
func (f *follower) awaitAbsorbed() {
	f.absorbing.Lock()
	defer f.absorbing.Unlock()
}

var errNoNews = errors.New("it has nothing that extends this server's config")

// watch asks one process for what follows this server's config, and applies that.
func (f *follower) watch(address string, wait, timeout time.Duration) error {
	base := f.newest.Current()
	req := &wire.Request{Watch: &wire.Watch{Have: base.Version, Hash: base.Hash, Wait: wait}}
	if self := base.ServerNamed(f.Name); self != nil {
		req.Watch.Name = f.Name
		if self.Address != f.Address {
			req.Watch.MovedTo = f.Address
		}
	}
	if n := f.receipts.Receipt(); n.List.Removes(address) {
		req.Attachment = n.Encode() // if that member still runs, this stops it
	}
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

	err = f.absorb(address, base, reply.Watch)
	if errors.Is(err, format.ErrUnsupported) {
		f.Unsupported(err)
	}
	if err != nil {
		f.Log.Error("cannot apply the config", "from", address, "error", err)
	}
	return err
}

// absorb applies what follows base, as far as it is new.
func (f *follower) absorb(from string, base *config.Config, news *wire.WatchReply) error {
	f.absorbing.Lock()
	defer f.absorbing.Unlock()
	cfg := f.newest.Current()
	// Once this server has a version of the new members', nothing of the former ones' extends its config.
	if list := f.receipts.Receipt().List; list.Removes(from) && cfg.Version <= list.After {
		return errors.New("it is a control member that has been removed")
	}
	if len(news.Snapshot) > 0 {
		next, err := config.Decode(news.Snapshot)
		if err != nil || next.Version <= cfg.Version {
			return err
		}
		if !next.MayFollow(cfg) {
			return errors.New("it does not extend this server's own")
		}
		f.newest.Publish(next, nil)
		f.saver.add(next, nil, nil)
		return nil
	}
	for _, delta := range news.Deltas[min(int(cfg.Version-base.Version), len(news.Deltas)):] {
		next, routes, err := cfg.Apply(delta)
		if err != nil {
			return err
		}
		cfg = next
		f.newest.Publish(next, delta)
		f.saver.add(next, delta, routes)
	}
	return nil
}
