package limit

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

const (
	// Buckets are dealt into shards, and each shard has a banker. More of them would mean more messages from each server.
	shards = 4
	// rationsLast covers the time that it takes to find out that a banker has stopped, and to hear from the next.
	rationsLast = 3 * time.Second
	// perRation is the time that a banker allows for sending one ration to one server. With many, it sends them less often.
	perRation = time.Microsecond
)

// bankerOf picks by rendezvous hashing. So servers agree without the control plane, and a change of servers moves few shards.
func (o *Options) bankerOf(shard int) config.ServerID {
	banker, best := o.Self, uint64(0)
	for s := range o.Config().Servers() {
		if score := record.Hash(fmt.Sprint(shard, "/", s.ID)); score > best && s.Leaves == 0 && !o.Failing(s.ID) {
			banker, best = s.ID, score
		}
	}
	return banker
}

// bank has the accounts of the gates that this server is told about. It keeps nothing on disk: a new banker begins
// with full balances.
type bank struct {
	*Options
	mu       sync.Mutex
	accounts map[wire.Gate]*account
	// tight has the accounts that are rationed.
	tight     []*account
	rationing pump
	swept     time.Duration
}

func (b *bank) open(o *Options) {
	b.Options, b.accounts = o, map[wire.Gate]*account{}
	b.rationing = pump{Options: o, round: b.ration}
}

func (b *bank) take(news []wire.Spent) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, cfg, gap := b.Runtime.Elapsed(), b.Config(), tick
	for _, spent := range news {
		rate := rateOf(cfg, spent.Gate)
		if rate == 0 {
			continue
		}
		a := b.accounts[spent.Gate]
		if a == nil {
			a = &account{told: wire.Ration{Gate: spent.Gate, Pass: 1}}
			b.accounts[spent.Gate] = a
		}
		a.take(now, rate, spent)
		r := a.ration(rate)
		if r.Pass < 1 && !a.listed {
			a.listed, b.tight = true, append(b.tight, a)
		}
		if isUrgent(a.told, r) {
			gap = atOnce
		}
	}
	b.rationing.wake(gap)
}

func isUrgent(told, next wire.Ration) bool {
	return next.Pass < told.Pass/2 || told.Debt < deepDebt && next.Debt >= deepDebt
}

// ration tells every server, since one that has had no call for a bucket would otherwise let its next pass.
func (b *bank) ration(all bool) (rest time.Duration) {
	b.mu.Lock()
	now, cfg, news := b.Runtime.Elapsed(), b.Config(), &wire.Limit{}
	b.tight = slices.DeleteFunc(b.tight, func(a *account) bool {
		r := wire.Ration{Gate: a.told.Gate, Pass: 1}
		if rate := rateOf(cfg, r.Gate); rate > 0 {
			a.take(now, rate, wire.Spent{})
			r = a.ration(rate)
		}
		if all || isUrgent(a.told, r) {
			news.Rations, a.told, a.listed = append(news.Rations, r), r, r.Pass < 1
		}
		return !a.listed
	})
	b.sweep(now, cfg)
	if len(b.accounts) > 0 {
		rest = max(tick, time.Duration(len(b.tight)*cfg.ServerCount())*perRation)
	}
	b.mu.Unlock()
	if news.Rations == nil {
		return rest
	}
	news.For = rationsLast + rest
	for s := range cfg.Servers() {
		if !b.Failing(s.ID) {
			b.Send(s.ID, news)
		}
	}
	return rest
}

func (b *bank) sweep(now time.Duration, cfg *config.Config) {
	if now-b.swept < sweepEvery {
		return
	}
	b.swept = now
	maps.DeleteFunc(b.accounts, func(name wire.Gate, a *account) bool {
		rate := rateOf(cfg, name)
		a.take(now, rate, wire.Spent{})
		return !a.listed && (rate == 0 || a.used == 0 && a.asked < 1)
	})
}
