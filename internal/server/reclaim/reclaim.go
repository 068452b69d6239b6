package reclaim

import (
	"log/slog"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
)

const (
	// tick is how often passes begin, and how soon a change to the grace period is noticed.
	tick = 500 * time.Millisecond
	// idlePass is more than a pass takes that finds no work.
	idlePass    = time.Millisecond
	callTimeout = 2 * time.Second
	// readers is how many keys or pieces are read at once.
	readers = 8
)

// Options are the parts of a booted server that reclaiming needs.
type Options struct {
	Runtime env.Runtime
	Tasks   *env.Group
	Peers   *peers.Peers
	Pieces  *pieces.Store
	Feed    *feed.Feed
	Owner   *owner.Owner
	Self    config.ServerID
	// Confirmed reads a key by rule 4.
	Confirmed func(record.Key, time.Duration) (record.Record, error)
	// Expired and Tidy are object.Service's.
	Expired func(record.UploadID, *record.Record) bool
	Tidy    func(record.BucketID, record.Upload) error
	Log     *slog.Logger
}

// Reclaimer is safe for concurrent use.
type Reclaimer struct {
	Options
	// roomyUntil is for how long every disk is known to have room to spare. It is a time.Duration.
	roomyUntil atomic.Int64
	// waited is the last note that has waited out grace.
	waited atomic.Pointer[owner.NoteID]
	// Each of these is a time by the owner's NoteClock. Its loop has done all that fell due before it.
	forgotten, tidied, swept, rounded, freed atomic.Int64

	// listened is when listen last ran, and deafUntil what it found. Both are times by Elapsed.
	listened, deafUntil atomic.Int64

	tested, noted, released atomic.Int64
}

// New returns a Reclaimer that has not started.
func New(o Options) *Reclaimer {
	r := &Reclaimer{Options: o}
	r.HearRoomy(true) // until the controller has had time to answer
	r.waited.Store(new(owner.NoteID))
	for _, done := range []*atomic.Int64{&r.forgotten, &r.tidied, &r.swept, &r.rounded, &r.freed} {
		done.Store(int64(o.Owner.NoteClock()))
	}
	return r
}

// Start begins reclaiming in the background.
func (r *Reclaimer) Start() {
	r.Tasks.Go(r.listen)
	for _, pass := range []func() error{(&releaser{Reclaimer: r}).pass, (&sweeper{Reclaimer: r}).pass, r.tidyPass(), r.forgetPass()} {
		r.Tasks.Go(func() {
			for began := r.Runtime.Elapsed(); r.rest(began); {
				began = r.Runtime.Elapsed()
				if err := pass(); err != nil && !r.Tasks.Stopped() {
					r.Log.Error("reclaiming space failed", "error", err)
				}
			}
		})
	}
}

// rest follows a pass, and reports whether the server still runs. A pass that had work is repeated after a random time.
// On the tick it could keep in step with the renewals, and always find a floor too young.
func (r *Reclaimer) rest(began time.Duration) bool {
	period := min(tick, r.Feed.Current().Settings.LongestGrace()/4)
	if r.Runtime.Elapsed()-began < idlePass {
		return r.Tasks.Tick(period)
	}
	return r.Tasks.Sleep(env.Jitter(r.Runtime, period))
}

// Late reports whether some loop lags by so much that deleted files may outlast erase-within.
// The record store says the same of notes that are left.
func (r *Reclaimer) Late() bool {
	done := time.Duration(min(r.forgotten.Load(), r.tidied.Load(), r.swept.Load()))
	return r.Owner.NoteClock()-done > r.Feed.Current().Settings.LoopDeadline()
}

// Stats are totals since the start, but for the lags.
type Stats struct {
	// Tested counts the pieces that the sweep has tested, and Noted those that it has not found live.
	Tested, Noted int64
	// Released counts the blobs that every member has dropped at this server's word.
	Released int64
	// SweepLag is for how long the first pass has had work without catching up.
	// SweepRound is for how long the slow pass has not been through some group, and ReleaseLag for how long notes have been due.
	SweepLag, SweepRound, ReleaseLag time.Duration
}

// Stats does not block.
func (r *Reclaimer) Stats() Stats {
	since := func(done *atomic.Int64) time.Duration { return r.Owner.NoteClock() - time.Duration(done.Load()) }
	return Stats{r.tested.Load(), r.noted.Load(), r.released.Load(), since(&r.swept), since(&r.rounded), since(&r.freed)}
}
