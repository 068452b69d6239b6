package standby

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/abandon"
)

const (
	// DefaultCopies fills 2 Gbit/s with files of 100 KB, if each copy takes 100 ms.
	DefaultCopies = 1024
	// listingsAtOnce is high because a listing first waits for a new window, and most buckets are small.
	listingsAtOnce = 64

	teamsEvery = 500 * time.Millisecond
	watchEvery = 500 * time.Millisecond
	// warnEvery is how often the log tells of one kind of failure.
	warnEvery = 10 * time.Second
)

var (
	errPromoted    = errors.New("the standby has been promoted")
	errLeaseLost   = errors.New("the partition is no longer this worker's")
	errNoBucketYet = errors.New("the standby does not have the bucket yet")
	errBucketWaits = errors.New("the standby will not get the bucket during the break")
)

// worker is one `baton standby run`. It has no state but in the standby.
type worker struct {
	Pair
	// term is the standby's Site.RoleAt. A worker changes nothing under any other.
	term                 config.Version
	name                 string
	log                  *slog.Logger
	copySlots, listSlots chan struct{}
	view                 atomic.Pointer[view]
	ownPoint             config.Point // of the standby, at the last look
	warnings             sync.Map     // a *rate.Sometimes for each message
}

// view is the outcome of carrying the teams once.
type view struct {
	*teams
	sight
	backlog  backlog
	trust    api.Trust
	released time.Time // the pairing's
	// inTheClear stops all copies while the source is encrypted and the standby is not.
	inTheClear error
}

func (w *worker) jobOf(v *view, b *config.Bucket, key string) job {
	release := func(present *record.Record) bool { return isReleased(present, v.released) }
	return job{
		Bucket: b.Name, Key: key, Term: w.term, Trust: v.trust, Release: release, Break: v.lastBreak(), OfSource: v.Break,
		Cleared: v.Standby.Site.Accepted, AcceptedAt: v.Standby.Site.AcceptedAt, Calendar: v.Standby.Calendar, Format: v.Standby.Format,
	}
}

// noteTeams follows a look that began at a time.
func (v *view) noteTeams(began time.Time) {
	var until time.Time
	v.backlog, until = v.backlog.after(v.teams, began)
	v.hasTeams, v.teamsUntil = v.Whole, later(v.teamsUntil, until)
}

func (v *view) lastBreak() config.Version {
	return max(v.Standby.Site.BrokenAt, v.Standby.Site.AcceptedAt)
}

// copyOf returns the standby's bucket for one of the source's. It returns nil and no error if none needs its files.
// The feed had named the id by the given time. A later config lacks it only if it was deleted or rolled back.
func (v *view) copyOf(id record.BucketID, named time.Time) (*config.Bucket, error) {
	source := v.Source.Bucket(id)
	switch {
	case v.Copies[id] != nil:
		return v.Copies[id], nil
	case source != nil && source.Name == config.StandbyBucket:
		return nil, nil
	case source == nil && v.hasTeams && v.teamsUntil.After(named): // neither site has it
		return nil, nil
	case v.Break == config.Broken && !v.mayCarry(id):
		return nil, errBucketWaits
	}
	return nil, errNoBucketYet
}

// Run makes a new cluster a standby, and keeps it current until it is promoted or the context ends. Once it has begun,
// it outlasts any outage of either site. It has up to so many copies under way.
func (p Pair) Run(ctx context.Context, copies int, log *slog.Logger) error {
	term, err := p.attach(ctx)
	if err != nil {
		return err
	}
	host, _ := os.Hostname() // the rest of the name is enough to tell workers apart
	w := &worker{
		Pair: p, term: term, log: log,
		name:      fmt.Sprintf("%s-%d-%s", url.PathEscape(host), os.Getpid(), rand.Text()[:6]),
		copySlots: make(chan struct{}, copies), listSlots: make(chan struct{}, listingsAtOnce),
	}
	ctx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	begin := sync.OnceFunc(func() {
		log.Info("following the changes", "worker", w.name)
		tasks.Go(func() { w.watchLeases(ctx, &tasks) })
		tasks.Go(func() { w.dropBuckets(ctx) })
		tasks.Go(func() { w.endClientsUploads(ctx) })
	})
	for ; ctx.Err() == nil; pause(ctx, teamsEvery) {
		switch err := w.look(ctx); {
		case err == nil:
			begin()
		case errors.Is(err, errPromoted):
			log.Info(err.Error())
			return nil
		default:
			w.warn(ctx, "carry the buckets and keys", err)
		}
	}
	return nil
}

// look carries the teams, and replaces the view.
func (w *worker) look(ctx context.Context) error {
	var next view
	if last := w.view.Load(); last != nil {
		next = *last
	}
	// The standby is asked first and by itself, since a promotion must be noticed while the source is away.
	own, err := w.To.config(ctx)
	if err != nil {
		return err
	} else if own.Site.RoleAt != w.term {
		return errPromoted
	}
	if !own.HasMarksOf(w.ownPoint) && next.teams != nil {
		next.rollbacks++
		w.view.Store(new(next))
	}
	w.ownPoint = own.Point()
	began := now()
	last := next.teams
	next.teams, err = abandon.OnCancel(ctx, func() (*teams, error) { return w.carryTeams(ctx, last) })
	if err != nil {
		return err
	}
	if last == nil || next.Standby.Site.AcceptedAt != next.breaks.Accepted {
		var paired pairing
		if _, err := w.To.load(ctx, pairingFile, &paired); err != nil {
			return err
		}
		next.released = paired.Released
	}
	// Break covers the history up to this config, so the source's answers need tell only of what comes after it.
	next.trust = api.Trust{Point: next.Source.Point(), Accepted: next.Source.Version}
	next.keptBuckets, next.inTheClear = next.Kept, w.checkEncryption(next.Source, next.Standby)
	next.endedRestores = next.EndedRestores
	next.breaks, next.demoted = breaksOf(next.teams), 0
	next.noteTeams(began)
	if next.Source.Site.Standby && next.Source.RoleHasSettled() {
		next.demoted = next.Source.Site.RoleAt
	}
	w.view.Store(&next)
	if next.Break == config.Broken {
		w.warn(ctx, "follow every change", errors.New("the source's history has a break: see baton standby accept"))
	}
	return nil
}

// watchLeases starts a task for each partition that this worker should take, and reports the whole standby's lag.
func (w *worker) watchLeases(ctx context.Context, tasks *sync.WaitGroup) {
	var seen leases
	var running [partitions]bool
	var reporting atomic.Bool
	ended := make(chan int, partitions)
	for ; ctx.Err() == nil; pause(ctx, watchEvery) {
		for len(ended) > 0 {
			running[<-ended] = false
		}
		asked := time.Now()
		all, err := w.To.summaries(ctx, w.term)
		if err != nil {
			w.warn(ctx, "read the leases", err)
			continue
		}
		seen.see(all, time.Now())
		for _, part := range seen.toTake(w.name, running, asked) {
			running[part] = true
			tasks.Go(func() {
				if err := w.follow(ctx, part); err != nil && !errors.Is(err, errLeaseLost) {
					w.warn(ctx, "take a partition", err)
				}
				ended <- part
			})
		}
		if reporting.CompareAndSwap(false, true) { // an election at the standby must not hold up the leases
			go func() {
				w.report(ctx, all)
				reporting.Store(false)
			}()
		}
	}
}

func (w *worker) report(ctx context.Context, all [partitions]summary) {
	v := w.view.Load()
	if err := w.To.settleDoubt(v, all); err != nil {
		w.warn(ctx, "end the doubt about the source's disks", err)
	}
	sum := total(all, v.Standby)
	if err := w.To.Admin.ReportStandby(api.StandbyReport{
		Resolved: sum.Resolved, OwedFiles: sum.OwedFiles, OwedListings: sum.OwedListings, Kept: sum.Kept,
		Broken: v.Break == config.Broken, MissingSecrets: w.missingSecrets(v.teams),
	}); err != nil {
		w.warn(ctx, "report the lag", err)
	}
}

func (w *worker) warn(ctx context.Context, what string, err error, details ...any) {
	if ctx.Err() != nil {
		return
	}
	limit, _ := w.warnings.LoadOrStore(what, &rate.Sometimes{Interval: warnEvery})
	limit.(*rate.Sometimes).Do(func() {
		w.log.Warn("could not "+what+", and will try again", append(details, "error", err)...)
	})
}
