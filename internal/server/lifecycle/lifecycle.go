// Package lifecycle is what owners do about versions by themselves. It finishes the heads whose writers have stopped
// (rule V7), and applies the buckets' lifecycle rules (rule V12).
//
// One of the owners is in charge of each key. It reads its own records once, when it gets the bucket or the
// rules change, and keeps in memory when each run of keys next has something expire.
// Its change log tells it of later writes. Its own records only raise a suspicion: verdict.go judges the key again on
// a confirmed read.
//
// Ages come from the config's Calendar, so this package reads no wall clock. It acts once for each step of it.
package lifecycle

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/deletionlog"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

const (
	tick = time.Second
	// mostFollowed is how many changed keys are judged one by one in a tick. Any others have their whole runs read.
	mostFollowed = 16384
)

// Options are the parts of a booted server that this package needs.
type Options struct {
	Runtime env.Runtime
	Tasks   *env.Group
	Feed    *feed.Feed
	Owner   *owner.Owner
	Files   *object.Service
	// Abort is upload.Service's.
	Abort func(c access.Caller, bucket string, u record.Upload) error
	Log   *slog.Logger
	// LogCrowded, if set, has nothing expire while it reports true.
	LogCrowded func() bool

	Expired *Totals
}

// Totals counts what this server has done under the rules: the current files that it has deleted, the versions that it
// has removed, and the uploads that it has aborted.
type Totals struct {
	Files, Versions, VersionBytes, Uploads atomic.Int64
	// Overdue is the longest that anything had been due, of all that this pass has met and the last has left.
	Overdue atomic.Int64
}

// Start begins the work in the background.
func Start(o Options) {
	e := &expirer{Options: o, writers: o.newWriters()}
	passes := []func() error{(&finisher{Options: o}).pass, (&uncoverer{Options: o}).pass, e.pass, o.announceLoneTags}
	for _, pass := range passes {
		o.Tasks.Go(func() {
			for o.Tasks.Tick(tick) {
				if err := pass(); err != nil && !o.Tasks.Stopped() {
					o.Log.Debug("old versions kept for now", "error", err)
				}
			}
		})
	}
}

// expirer applies the rules.
type expirer struct {
	Options
	schedules map[record.BucketID]*schedule
	// followed is how much of the change log the schedules know.
	followed record.Seq
	// acted is the calendar under which it last did.
	acted   *config.Calendar
	writers *writers
	// kept is Totals.Overdue for the writes of this pass that have failed.
	kept atomic.Int64
}

func policyOf(cfg *config.Config, id record.BucketID) *policy {
	p := &policy{calendar: cfg.Calendar, settings: cfg.Settings}
	// A standby removes what its source has removed, and nothing else (rule S7).
	if b := cfg.Bucket(id); b != nil && !b.Restoring && !cfg.Site.Standby {
		p.rules, p.offset = b.Lifecycle, b.RulesOffset
	}
	return p
}

var errRulesChanged = errors.New("the bucket's rules have changed")

// callerUnder returns the caller of writes that a config's rules for a bucket ask for (rule V18).
func callerUnder(judged *config.Config, id record.BucketID) access.Caller {
	rules := policyOf(judged, id).rules
	return access.Caller{Warrant: func(cfg *config.Config) error {
		if !slices.Equal(policyOf(cfg, id).rules, rules) {
			return errRulesChanged
		}
		return nil
	}}
}

func (e *expirer) pass() (err error) {
	cfg := e.Feed.Current()
	e.follow(cfg)
	if cfg.Calendar == e.acted {
		return nil
	}
	e.acted = cfg.Calendar
	e.review(cfg)
	if len(e.schedules) == 0 {
		e.Expired.Overdue.Store(0)
		return nil
	}
	if _, err := e.Files.Latest(); err != nil { // a rule may have been taken back
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(e.schedules)) {
		err = errors.Join(err, e.expireDue(id, e.schedules[id]), e.abortUploads(id))
	}
	e.writers.waitForAllBut(0)
	e.Expired.Overdue.Store(e.kept.Swap(0))
	return err
}

// review leaves a schedule for each bucket that has rules and records here.
func (e *expirer) review(cfg *config.Config) {
	kept := map[record.BucketID]*schedule{}
	for _, id := range e.Owner.Held() {
		r := cfg.Route(id)
		if r == nil || kept[r.Span.Bucket] != nil || len(policyOf(cfg, r.Span.Bucket).rules) == 0 {
			continue
		}
		s, on := e.schedules[r.Span.Bucket], basisOf(cfg, cfg.Bucket(r.Span.Bucket), e.Owner.Self)
		if s == nil || !s.equal(on) {
			s = newSchedule(on)
		}
		s.under, kept[r.Span.Bucket] = cfg, s
	}
	e.schedules = kept
}

// follow brings forward the runs in which keys have changed. A change can make a key due at once: a removal brings
// back an old file, a save pushes an old version past those that are kept, and a repair brings records of any age.
func (e *expirer) follow(cfg *config.Config) {
	var all bool
	var changed []record.Key
	e.followed, all = e.Owner.ChangedKeys(e.followed, func(k record.Key) bool {
		if record.IsRow(k.Name) {
			k = k.OfBytes()
		}
		s := e.schedules[k.Bucket]
		switch {
		case s == nil || record.Internal(k.Name) || s.under.InCharge(k) != e.Owner.Self:
		case len(changed) < mostFollowed:
			changed = append(changed, k)
		default:
			s.hasten(k.Name, 0)
		}
		return len(e.schedules) > 0
	})
	if !all {
		e.schedules = nil
		return
	}
	for _, k := range pace.Paced(e.Owner.Store.Pacer, pace.Chore, slices.Compact(changed)) {
		if s := e.schedules[k.Bucket]; s.runOf(k.Name).due > cfg.Calendar.Counted {
			s.hasten(k.Name, after(cfg.Calendar.Counted, e.afterChange(cfg, k)))
		}
	}
}

// afterChange returns how soon anything of a key expires, by this server's records. In doubt it returns zero.
func (e *expirer) afterChange(cfg *config.Config, k record.Key) time.Duration {
	v := policyOf(cfg, k.Bucket).judge(k.Name)
	if len(v.on) == 0 {
		return env.Forever
	}
	head, err := e.Owner.LocalEntry(k, false)
	if err != nil {
		return 0
	}
	if !head.Record.HasVersion() {
		return env.Forever
	}
	if _, err := v.seeLocal(&head.Record, e.Owner.LocalRows(&head)); err != nil || v.end() {
		return 0
	}
	return v.wait
}

// expireDue goes through the runs that are due, and cuts them anew.
func (e *expirer) expireDue(bucket record.BucketID, s *schedule) error {
	var runs []run
	for i, r := range s.runs {
		if r.due > e.acted.Counted {
			runs = append(runs, r)
			continue
		}
		end := record.FirstInternal
		if i+1 < len(s.runs) {
			end = s.runs[i+1].from
		}
		for from := r.from; from < end && !e.Tasks.Stopped(); {
			heads, next, err := e.localHeads(record.Key{Bucket: bucket, Name: from}, end)
			if err != nil {
				return err
			}
			if len(heads) > 0 || len(runs) == 0 {
				runs = append(runs, run{from, after(e.acted.Counted, e.expireAll(s, heads))})
			}
			from = next
		}
	}
	s.runs = runs
	return nil
}

// localHeads returns one run's worth of this server's heads, and the name at which the next begins.
func (e *expirer) localHeads(from record.Key, end string) (heads []record.Entry, next string, _ error) {
	next = end
	err := e.Owner.LocalEntries(from, func(head *record.Entry) bool {
		if head.Key.Name >= end || len(heads) == runKeys {
			next = min(end, head.Key.Name)
			return false
		}
		heads = append(heads, *head)
		return true
	})
	return heads, next, err
}

// expireAll returns how long it will be until anything more of some keys expires.
func (e *expirer) expireAll(s *schedule, heads []record.Entry) time.Duration {
	cfg, wait := e.Feed.Current(), env.Forever
	for _, head := range pace.Paced(e.Owner.Store.Pacer, pace.Chore, heads) {
		if !head.Record.HasVersion() || s.under.InCharge(head.Key) != e.Owner.Self {
			continue
		}
		v := policyOf(cfg, head.Key.Bucket).judge(head.Key.Name)
		if gap, err := v.seeLocal(&head.Record, e.Owner.LocalRows(&head)); err != nil || v.end() {
			e.startExpiry(head.Key, gap, v.overdue)
			v.wait = 0
		}
		wait = min(wait, v.wait)
	}
	return wait
}

// startExpiry acts on a key of which this server's own records say that something has expired.
func (e *expirer) startExpiry(k record.Key, gap record.Gap, overdue time.Duration) {
	raise(&e.Expired.Overdue, overdue)
	e.writers.start(func() {
		if err := e.expire(k, gap); err != nil {
			raise(&e.kept, overdue)
			e.Log.Debug("expired versions kept for now", "bucket", k.Bucket, "error", err)
		}
	})
}

func raise(longest *atomic.Int64, to time.Duration) {
	for old := longest.Load(); old < int64(to) && !longest.CompareAndSwap(old, int64(to)); {
		old = longest.Load()
	}
}

// expire judges a key on a confirmed read, and acts on that.
func (e *expirer) expire(k record.Key, gap record.Gap) error {
	for !e.Tasks.Stopped() {
		cfg := e.Feed.Current()
		if r := cfg.RouteOf(k); r == nil || r.IsRestoring() { // some of its rows may be missing
			return nil
		}
		v := policyOf(cfg, k.Bucket).judge(k.Name)
		if err := e.Files.ReadHistory(k, gap, v.see); err != nil || !v.end() {
			return err
		}
		if e.LogCrowded != nil && e.LogCrowded() {
			return errLogCrowded
		}
		if len(v.remove) == 0 {
			err := e.Files.DeleteExpired(callerUnder(cfg, k.Bucket), k, v.head)
			e.logExpiry(cfg, k, record.VersionRef{}, v.because[v.head], err)
			if err == nil {
				e.Expired.Files.Add(1)
			}
			return err
		}
		err := e.Files.RemoveExpired(callerUnder(cfg, k.Bucket), k, v.head, v.remove)
		for _, version := range v.remove {
			e.logExpiry(cfg, k, v.head.Head().RefOf(version), v.because[version], err)
		}
		if err != nil {
			return err
		}
		for _, version := range v.remove {
			e.Expired.Versions.Add(1)
			e.Expired.VersionBytes.Add(version.Size)
		}
		if len(v.remove) < record.MostGone && !v.deleteFile {
			break
		}
	}
	return nil
}

var errLogCrowded = errors.New("the log is not being read, and every deletion must be logged")

func (e *expirer) logExpiry(cfg *config.Config, k record.Key, v record.VersionRef, rule *config.LifecycleRule, err error) {
	if err == nil || errors.Is(err, coord.ErrIndeterminate) {
		d := deletionlog.Deletion{Bucket: cfg.Bucket(k.Bucket).Name, File: k.Name, Version: v.String(), InDoubt: err != nil}
		deletionlog.Write(e.Log, d, slog.String("lifecycle_rule", rule.ID))
	}
}

// mostAborted bounds the uploads that one pass ends in a bucket.
const mostAborted = 10_000

func (e *expirer) abortUploads(bucket record.BucketID) error {
	cfg := e.Feed.Current()
	p, prefix := policyOf(cfg, bucket), record.UploadsPrefix("")
	if !slices.ContainsFunc(p.rules, func(r config.LifecycleRule) bool { return r.AbortDays > 0 }) {
		return nil
	}
	var old []record.Upload
	err := e.Owner.LocalEntries(record.Key{Bucket: bucket, Name: prefix}, func(state *record.Entry) bool {
		if !strings.HasPrefix(state.Key.Name, prefix) {
			return false
		}
		u := record.ParseName(state.Key.Name).Upload
		if state.Record.Live && cfg.InCharge(state.Key) == e.Owner.Self && p.aborts(u) {
			old = append(old, u)
		}
		return len(old) < mostAborted
	})
	for _, u := range old {
		e.writers.start(func() {
			if e.Abort(callerUnder(cfg, bucket), cfg.Bucket(bucket).Name, u) == nil { // or the next pass tries again
				e.Expired.Uploads.Add(1)
			}
		})
	}
	return err
}
