package records

import (
	"time"

	"baton.example/baton/internal/proto/record"
)

// slowStep is a time between two rows that only a long run of deleted ones explains. The index does not show those.
const slowStep = time.Millisecond

// Skim reads one bucket's entries for a listing, in order and without inline bodies.
type Skim struct {
	Bucket record.BucketID
	End    string // the first name not to read
	// Rows is how many rows it may still read.
	Rows int
	// Hide lets it leave out long runs of tombstones. It crosses such a run in one step, once any Skim has read it.
	Hide bool
	// FilesOnly has delete markers count as tombstones.
	FilesOnly bool
	// Hid is set once it may have left out a tombstone.
	Hid bool
}

// dead reports whether the row has nothing to show, and no round may be about to change that.
func (k *Skim) dead(r *entryRow) bool {
	return !r.Record.Matters(k.FilesOnly) && !r.Promise.Above(r.Record.Ballot)
}

// Skim yields entries from a name on. It returns the first name that it has not covered: that of the entry
// at which yield returned false or k.Rows ran out, or else k.End.
func (s *Store) Skim(k *Skim, from string, yield func(*record.Entry) bool) (next string, err error) {
	w := skimmer{Skim: k, store: s, yield: yield, next: from, run: run{gap: gap{bucket: k.Bucket, from: from}}}
	since := record.Seq(s.head.Load())
	gaps := &s.gaps.ofVersions
	if k.FilesOnly {
		gaps = &s.gaps.ofFiles
	}
	for w.next < k.End && !w.stopped && err == nil {
		known, ok := gaps.next(record.Key{Bucket: k.Bucket, Name: w.next})
		switch {
		case !ok || !k.Hide:
			err = w.read(k.End)
		case known.from > w.next:
			err = w.read(min(known.from, k.End))
		default:
			w.cross(known)
		}
	}
	if err != nil {
		return "", err
	}
	w.endRun(w.next)
	s.rememberGaps(gaps, w.found, since)
	return min(w.next, k.End), nil
}

// skimmer is one call of Skim.
type skimmer struct {
	*Skim
	store   *Store
	yield   func(*record.Entry) bool
	next    string
	stopped bool
	run     run
	found   []gap
}

// run is the names since the last entry that was not dead.
type run struct {
	gap
	rows  int  // dead ones that were read
	slow  bool // a step in it took long
	known int  // the remembered gaps that it has crossed
}

func (w *skimmer) cross(known gap) {
	w.next = known.to
	w.run.known++
	w.run.tombstones = w.run.tombstones || known.tombstones
	w.Hid = w.Hid || known.tombstones
}

// read goes through the rows up to a name.
func (w *skimmer) read(to string) error {
	rt, longRun := w.store.rt, w.store.tuning.longRun()
	first, end := record.Key{Bucket: w.Bucket, Name: w.next}, record.Key{Bucket: w.Bucket, Name: to}
	last := rt.Elapsed()
	step := func() {
		now := rt.Elapsed()
		w.run.slow, last = w.run.slow || now-last >= slowStep, now
	}
	w.next = to
	_, err := scan(w.store, entries.key(first), entries.key(end), func(v *view, key []byte, r *entryRow) bool {
		step()
		k, _ := parseKey(key)
		if w.Rows <= 0 {
			w.next, w.stopped = k.Name, true
			return false
		}
		w.Rows--
		switch {
		case v.hides(k, r.Seq):
			w.run.rows++
			return true
		case w.dead(r):
			w.run.rows++
			w.run.tombstones = true
			if w.Hide && (w.run.rows >= longRun || w.run.known > 0) {
				w.Hid = true
				return true
			}
		default:
			w.endRun(k.Name)
			w.run.from = k.Name + "\x00"
		}
		if e := r.entry(k); !w.yield(&e) {
			w.next, w.stopped = k.Name, true
		}
		return !w.stopped
	})
	step()
	return err
}

// endRun notes the run as a gap if that would spare a later Skim some work, and begins a new one.
func (w *skimmer) endRun(to string) {
	r := w.run
	r.to = to
	grown := r.known > 1 || r.known == 1 && r.rows > 0
	if r.from < r.to && (grown || r.slow || r.rows >= w.store.tuning.longRun()) {
		w.found = append(w.found, r.gap)
	}
	w.run = run{gap: gap{bucket: w.Bucket}}
}

// longRun is how many tombstones in a row are worth hiding. It is 64 in production.
func (t Tuning) longRun() int { return int(max(t.SegmentSize>>17, 1)) }
