package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// The check of versions needs no search. The network shows every head that is sent, and which head it replaces. Those
// that were replaced or shown to a client give the order. What each must hold follows from the clients' calls alone.

// versionedKey is all that is known of one key's versions.
type versionedKey struct {
	*key
	// known are the versions that clients have been told of, and removals those that they have asked to remove.
	known, removals []record.VersionRef
	listed          []object.Version // by the last listing
	heads           map[record.Ballot]*sentHead
	sightings       []sighting
	lockCalls       []*lockCall
}

type sentHead struct {
	record.Record
	mode record.Versioning
	// rides says that it is a rider's row, and no head.
	rides bool
	// sent is when it first was, and decided a time by which it had won, or zero.
	sent, decided time.Duration
}

// sighting is an answer, which must fit the key's state at some instant of its call.
type sighting struct {
	start, end time.Duration
	what       string
	fits       func(*keyState) bool
}

// keptVersion is a version as a client sees it. A delete marker's value is history.Absent.
type keptVersion struct {
	date  int64
	value history.Value
	null  bool
}

// keyState is a key's versions, newest first, and the span outside which the key cannot have had just those.
type keyState struct {
	versions               []keptVersion
	ids                    []record.Ballot
	from, until, nullSince time.Duration
}

func (st *keyState) find(ref record.VersionRef) int {
	if ref.Null {
		return slices.IndexFunc(st.versions, func(v keptVersion) bool { return v.null })
	}
	return slices.Index(st.ids, ref.ID)
}

func (st *keyState) add(id record.Ballot, v keptVersion) {
	st.ids, st.versions = slices.Concat([]record.Ballot{id}, st.ids), slices.Concat([]keptVersion{v}, st.versions)
}

func (st *keyState) remove(i int) {
	if i >= 0 {
		st.ids, st.versions = slices.Concat(st.ids[:i], st.ids[i+1:]), slices.Concat(st.versions[:i], st.versions[i+1:])
	}
}

func (st *keyState) current() (id record.Ballot, value history.Value) {
	if len(st.ids) == 0 {
		return id, history.Absent
	}
	return st.ids[0], st.versions[0].value
}

func (k *versionedKey) saw(start, end time.Duration, what string, fits func(*keyState) bool) {
	k.sightings = append(k.sightings, sighting{start, end, what, fits})
}

func (k *versionedKey) noteDecided(origin record.Ballot, now time.Duration) {
	if h := k.heads[origin]; h != nil {
		h.decided = cmp.Or(h.decided, now)
	}
}

// wentBack reports whether a current version may have been removed. The key is then no register.
func (k *versionedKey) wentBack() bool {
	for _, h := range k.heads {
		if h.History != nil && h.VersionID() != h.Origin && h.VersionID() != k.parent(h).VersionID() {
			return true
		}
	}
	return slices.Contains(k.removals, record.VersionRef{Null: true})
}

func (k *versionedKey) parent(h *sentHead) *sentHead {
	return cmp.Or(k.heads[h.Lineage[0]], new(sentHead))
}

// observeHead sees every record that is sent.
func (s *sim) observeHead(c *wire.Commit) {
	b := s.config.Bucket(c.Key.Bucket)
	if b == nil {
		return
	}
	name, rides := c.Key.Name, !c.InvitedBy.IsZero()
	if rides {
		name = c.Key.OfBytes().Name
	}
	k := s.versioned(history.Key{Bucket: b.Name, Name: name})
	if k == nil || k.heads[c.Record.Origin] != nil {
		return
	}
	mode := s.configs[c.Under.Config].Route(c.Under.Route).Window(c.Under.Window).Versioning
	k.heads[c.Record.Origin] = &sentHead{Record: c.Record, mode: mode, rides: rides, sent: s.clock()}
	if c.Record.History != nil && !rides {
		k.noteDecided(c.Record.Lineage[0], s.clock())
	}
}

// statesOf returns a key's states from its first versioned head on.
func (s *sim) statesOf(k *versionedKey) (states []keyState, _ error) {
	var st keyState
	var last *sentHead
	for _, origin := range slices.SortedFunc(maps.Keys(k.heads), record.Ballot.Compare) {
		h := k.heads[origin]
		s.reachIf(headLost, h.History != nil && h.decided == 0 && h.VersionID() == origin)
		if h.History == nil || h.decided == 0 || h.rides {
			continue
		}
		switch parent := k.parent(h); {
		case last == nil && parent.Live:
			s.reach(oldFileVersioned)
			st.add(parent.Origin, keptVersion{parent.Meta.Modified, s.valueOf(&parent.Record), true})
		case parent != last && (len(st.ids) > 0 || parent.IsKept()):
			return nil, fmt.Errorf("%v follows %v, and so does not %v", recordText{&h.Record},
				recordText{&parent.Record}, st.versions)
		}
		if err := cmp.Or(s.admitRiders(k, &st, h), s.apply(k, &st, h)); err != nil {
			return nil, fmt.Errorf("%v %w", recordText{&h.Record}, err)
		}
		for i := range states {
			states[i].until = min(states[i].until, h.decided)
		}
		st.from, st.until = h.sent, env.Forever
		states, last = append(states, st), h
	}
	return states, nil
}

// apply changes a state as the call behind a head must have.
func (s *sim) apply(k *versionedKey, st *keyState, h *sentHead) error {
	was, value := st.current()
	if h.VersionID() == h.Origin {
		if c := s.putOf(&h.Record); h.Live && (c.Outcome == history.Refused || c.Outcome == history.ConditionFailed) &&
			h.Manifest == nil {
			return fmt.Errorf("is a version, though %v was refused", writeText{c})
		} else if h.Live && c.Condition != history.Always && c.Match != value {
			return fmt.Errorf("has replaced value %v, against its condition", value)
		}
		if h.mode == record.Suspended {
			null := st.find(record.VersionRef{Null: true})
			s.reachIf(nullReplaced, null >= 0)
			st.remove(null)
			st.nullSince = h.decided
		}
		added := keptVersion{h.Origin.Date(), s.valueOf(&h.Record), h.mode == record.Suspended}
		if h.Live && slices.ContainsFunc(st.versions, func(v keptVersion) bool { return v.value == added.value }) {
			return fmt.Errorf("is a second version of one write, after %v", st.versions)
		}
		st.add(h.Origin, added)
		return nil
	}
	for _, id := range h.History.Gone {
		i := slices.Index(st.ids, id)
		asked := func(ref record.VersionRef) bool { return st.find(ref) == i }
		expired := s.versioning.keep > 0 && (i > s.versioning.keep || len(st.ids) == 1 && value == history.Absent)
		s.reachIf(versionExpired, expired)
		if i >= 0 && !expired && !slices.ContainsFunc(k.removals, asked) {
			return fmt.Errorf("removes %v, which nobody has asked for", ballotText(id))
		}
		st.remove(i)
	}
	now, _ := st.current()
	s.reachIf(versionRestored, now != was && !now.IsZero())
	s.reachIf(lastRemoved, now.IsZero())
	if now != h.VersionID() {
		return fmt.Errorf("has %v as its current version, and not %v", ballotText(h.VersionID()), ballotText(now))
	}
	return nil
}

func (s *sim) checkVersions() error {
	if s.versioning == nil {
		return nil
	}
	for _, name := range s.keys[:s.files] {
		if err := s.checkLocksOf(s.versioned(name.Key)); err != nil {
			return fmt.Errorf("%w: %s: %w", Locks, name.Name, err)
		}
		if err := s.checkVersionsOf(s.versioned(name.Key)); err != nil {
			return fmt.Errorf("%w: %s: %w", Versions, name.Name, err)
		}
	}
	return nil
}

func (s *sim) checkVersionsOf(k *versionedKey) error {
	states, err := s.statesOf(k)
	if err != nil {
		return err
	}
	// The history check orders the values from before versioning.
	before := []keyState{{until: env.Forever}}
	for _, h := range k.heads {
		if h.History != nil && h.decided != 0 {
			before[0].until = min(before[0].until, h.decided)
		}
	}
	for _, h := range k.heads {
		if h.History == nil && h.Live {
			st := keyState{from: h.sent, until: before[0].until}
			st.add(h.Origin, keptVersion{h.Meta.Modified, s.valueOf(&h.Record), true})
			before = append(before, st)
		}
	}
	for _, c := range s.calls {
		if c.key == k.key && c.Outcome == history.OK && (c.Kind == history.Get || c.Kind == history.Head) {
			k.saw(c.Start, c.End, fmt.Sprint("a read of value ", c.Value), func(st *keyState) bool {
				_, value := st.current()
				return value == c.Value
			})
		}
	}
	for _, seen := range k.sightings {
		fits := func(st keyState) bool { return st.from <= seen.end && seen.start <= st.until && seen.fits(&st) }
		if !slices.ContainsFunc(states, fits) && !slices.ContainsFunc(before, fits) {
			states = slices.DeleteFunc(states,
				func(st keyState) bool { return st.from > seen.end || seen.start > st.until })
			return fmt.Errorf("%s from %v to %v fits none of %+v", seen.what, seen.start, seen.end, states)
		}
	}
	return nil
}

// checkRows is the invariant for noncurrent versions. Each that no head has set out to remove has its bytes, and no
// owner has buried its row.
func (s *sim) checkRows(name *key, stored record.Key, r *config.Route) {
	k := s.versioned(name.Key)
	if k == nil {
		return
	}
	states, err := s.statesOf(k)
	if err != nil {
		s.failf(Versions, "%s: %v", k.Name, err)
	}
	if len(states) == 0 {
		return
	}
	doomed := k.doomedAfter(&states[len(states)-1])
	for i, id := range states[len(states)-1].ids {
		if i == 0 || doomed[id] {
			continue
		}
		for _, owner := range config.OwnersOf(r.Windows) {
			if st := s.view(s.node(owner)); st != nil {
				if row := s.recordOf(st, stored.Row(id)); !row.Ballot.IsZero() && !row.HasVersion() {
					s.failf(Versions, "%s: %s has buried %v, which is a version", k.Name, s.node(owner).name,
						ballotText(id))
				}
			}
		}
		if !s.copiesOf(stored, &k.heads[id].Record).survive(nil) {
			s.failf(Bytes, "%s: nobody has the bytes of the version %v", k.Name, ballotText(id))
		}
	}
}

// doomedAfter returns the versions that a head which was sent after a state has set out to remove.
func (k *versionedKey) doomedAfter(st *keyState) map[record.Ballot]bool {
	doomed := map[record.Ballot]bool{}
	for _, h := range k.heads {
		for _, id := range h.Head().Gone {
			doomed[id] = doomed[id] || h.sent > st.from
		}
	}
	return doomed
}
