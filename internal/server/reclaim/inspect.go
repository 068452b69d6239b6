package reclaim

import (
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
)

// confirmTimeout bounds one read of a key whose owners disagree, and the time in which a page's reads may begin.
const confirmTimeout = time.Second

// examine asks the owners about a page of notes, and returns an inquiry for each, with its verdict.
func (r *Reclaimer) examine(notes []owner.Note) (all []*inquiry) {
	cfg, now := r.Feed.Current(), r.Peers.Now()
	var asked, tested []*inquiry
	for _, n := range notes {
		q := &inquiry{Note: n, buried: r.isBuried(&n)}
		if route := cfg.RouteOf(n.Key); route != nil && n.State != record.Dead {
			q.windows, asked = route.Consulted(route.Current(now, 0).Num), append(asked, q)
		}
		all = append(all, q)
	}
	r.ask(cfg, asked, false)
	r.confirm(asked)
	later, now := r.Feed.Current(), r.Peers.Now()
	for _, q := range all {
		q.judge(cfg, r.unreadInDeletedBucket)
		if route := later.RouteOf(q.Key); q.verdict == forTheSweep && route != nil && sweepMayAsk(route, q.Blobs, now) {
			q.windows, q.answers, tested = route.Windows[:1], nil, append(tested, q)
		}
	}
	r.askHoldersOfDeleted(cfg, all)
	r.ask(later, tested, true)
	for _, q := range tested {
		q.verdict, q.unread = sweepVerdict(&q.windows[0], q.answers), unread(q.answers)
	}
	return all
}

// isBuried reports whether a version that was displaced while it was current has been removed for good (rule V10).
// It has had no row, so its tombstone has left no note.
func (r *Reclaimer) isBuried(n *owner.Note) bool {
	if n.State != record.Displaced || record.Internal(n.Key.Name) {
		return false
	}
	row, err := r.Owner.LocalEntry(n.Key.Row(n.Origin), false)
	return err == nil && row.Record.IsBurial()
}

// ask fills in the answers of the owners of each inquiry's windows, with one message to each server.
// For a sweep, an owner first makes the window its mark.
func (r *Reclaimer) ask(cfg *config.Config, inquiries []*inquiry, sweep bool) {
	about, requests := map[config.ServerID][]*inquiry{}, map[config.ServerID]wire.Request{}
	for _, q := range inquiries {
		under := wire.NewUnder(cfg.RouteOf(q.Key), &q.windows[len(q.windows)-1])
		if sweep {
			under.Config = cfg.Version // the owner needs the floor, and not only its window
		}
		for _, id := range config.OwnersOf(q.windows) {
			if about[id] == nil {
				requests[id] = wire.Request{Inspect: &wire.Inspect{Sweep: sweep}}
			}
			in := requests[id].Inspect
			in.Questions = append(in.Questions, wire.Question{Route: len(in.Routes), Key: q.Key, Blobs: q.Blobs, Whole: q.State == record.Displaced})
			in.Routes, about[id] = append(in.Routes, under), append(about[id], q)
		}
	}
	replies := r.gather(requests)
	for _, id := range slices.Sorted(maps.Keys(replies)) {
		reply := replies[id].Inspect
		if reply == nil || len(reply.Routes) != len(about[id]) || len(reply.Findings) != len(about[id]) {
			continue
		}
		for i, q := range about[id] {
			if route := reply.Routes[i]; route.Status == wire.OK {
				q.answers = append(q.answers, answer{config.Voter{Server: id, Since: route.Since}, reply.Findings[i], route.KnowsHolds})
			}
		}
	}
}

// gather returns the replies of status OK. It does not wait for a silent server, so one that is down slows nothing.
func (r *Reclaimer) gather(requests map[config.ServerID]wire.Request) map[config.ServerID]*wire.Reply {
	replies := r.Peers.SendEach(requests, callTimeout)(r.Peers.Silent)
	maps.DeleteFunc(replies, func(_ config.ServerID, reply *wire.Reply) bool { return reply == nil || reply.Status != wire.OK })
	return replies
}

// confirm finds each key's confirmed record, where one can be had. Owners disagree while a key is being written, or after
// a write has failed. For a displaced note such a key is read as a client would, which writes its winner back.
func (r *Reclaimer) confirm(inquiries []*inquiry) {
	var keys []record.Key
	disputed := map[record.Key][]*inquiry{}
	for _, q := range inquiries {
		if winner, ok := confirmedRecord(q.windows, q.answers); ok {
			q.confirmed = &winner
		} else if q.State == record.Displaced && heardEnough(q.windows, q.answers) {
			if disputed[q.Key] == nil {
				keys = append(keys, q.Key)
			}
			disputed[q.Key] = append(disputed[q.Key], q)
		}
	}
	deadline := r.Runtime.Elapsed() + confirmTimeout
	env.Each(r.Runtime, keys, readers, func(k record.Key) {
		if r.Runtime.Elapsed() >= deadline || r.Tasks.Stopped() {
			return
		}
		if w, err := r.Confirmed(k, confirmTimeout); err == nil {
			for _, q := range disputed[k] {
				q.confirmed = &wire.Finding{Ballot: w.Ballot, Origin: w.Origin, Names: owner.NamesAny(&w, q.Blobs)}
				q.confirmed.Versioned = w.History != nil
			}
		}
	})
}
