package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

// versionedSeeds is the first seed that turns versioning on, in any simulation.
const versionedSeeds = 1_000_000_000_000

// Versions is the check that each key's versions change at single instants, and only as clients ask.
const Versions Check = "versions"

const (
	oldVersionRead   Mark = "noncurrent version read"
	oldPartsRead     Mark = "noncurrent version of parts read"
	versionRestored  Mark = "current version removed, and an older one restored"
	lastRemoved      Mark = "last version removed"
	nullReplaced     Mark = "null version replaced"
	oldFileVersioned Mark = "file from before versioning made noncurrent"
	headLost         Mark = "versioned head sent, and lost"
	versionExpired   Mark = "version expired"
)

// ExpectedOfVersions returns the marks that a batch of RunVersions must reach.
func ExpectedOfVersions() []Mark {
	return []Mark{oldVersionRead, oldPartsRead, versionRestored, lastRemoved, nullReplaced, oldFileVersioned, headLost,
		versionExpired}
}

// RunVersions is one of the other simulations, with a bucket whose versioning is turned on before the storm or in it.
func RunVersions(seed uint64, trace io.Writer) Result {
	runs := []func(uint64, io.Writer) Result{Run, Run, Run, Run, Run, RunStandIns, RunCoding, RunDisks}
	return runs[seed%uint64(len(runs))](versionedSeeds+seed, trace)
}

// versioning is a run's clients of versions, and all that they and the network have shown.
type versioning struct {
	pRequest, pRemove, pCurrent, pSuspend float64

	// keep, unless it is zero, is how many noncurrent versions a lifecycle rule keeps. It also removes lone markers.
	keep     int
	switches []*modeSwitch
	keys     map[string]*versionedKey
}

// modeSwitch is a call of SetVersioning. Its end is zero unless it has succeeded.
type modeSwitch struct {
	mode       record.Versioning
	start, end time.Duration
}

func (s *sim) watchVersions() {
	if s.Seed < versionedSeeds {
		return
	}
	v := &versioning{
		pRequest: world.Pick(s.World, 0.3, 0.5), pRemove: world.Pick(s.World, 0.1, 0.4, 0.7),
		pCurrent: world.Pick(s.World, 0, 0.5, 0.9), pSuspend: world.Pick(s.World, 0, 0,
			0.5), keys: map[string]*versionedKey{},
	}
	if s.hasLocks() {
		v.pRequest, v.pSuspend = 0.7, 0
	}
	for _, k := range s.keys[:s.files] {
		v.keys[k.Name] = &versionedKey{key: k, heads: map[record.Ballot]*sentHead{}}
	}
	s.versioning, s.writes, s.think = v, s.writes+10, s.think/2
}

func (s *sim) beginVersioning() {
	if v := s.versioning; v != nil && s.settings.LifecycleDay != 0 {
		v.keep = 1 + s.IntN(3)
		rules := []config.LifecycleRule{{KeepNewer: int32(v.keep), LoneMarkers: true}}
		s.on(s.coordinator(nil), func(co *session) {
			s.Logf("set lifecycle rules: %v", co.SetLifecycle(access.Caller{}, filesBucket, rules))
		})
	}
	if v := s.versioning; v != nil && (s.isDrill || s.hasLocks() || s.Chance(0.5)) {
		s.switchMode(s.coordinator(nil))
		s.await("enabling versioning", refusalLimit, func() bool { return v.switches[0].end != 0 })
	}
	if s.hasLocks() {
		s.enableLocks()
	}
}

// versioned returns nil for a key of which no versions are kept.
func (s *sim) versioned(k history.Key) *versionedKey {
	if s.versioning == nil || k.Bucket != filesBucket {
		return nil
	}
	return s.versioning.keys[k.Name]
}

// versionRequest may begin one random request about versions, and reports whether it has.
func (s *sim) versionRequest(n *node, name *key) bool {
	v, k := s.versioning, s.versioned(name.Key)
	switch {
	case k == nil || !s.Chance(v.pRequest):
		return false
	case len(v.switches) == 0 || s.Chance(0.05+v.pSuspend/3):
		s.switchMode(n)
	case len(k.known) > 0 && s.hasLocks() && s.Chance(0.7):
		s.lockRequest(n, k)
	case len(k.known) > 0 && s.Chance(v.pRemove):
		s.removeVersion(n, k, s.pickVersion(k, v.pCurrent))
	case len(k.known) > 0 && s.Chance(0.5):
		s.readVersion(n, k, s.pickVersion(k, 0.2), func(bool) {})
	default:
		s.listVersions(n, k, world.Pick(s.World, 1, 2, 1000, 1000), func(bool) {})
	}
	return true
}

func (s *sim) pickVersion(k *versionedKey, pNewest float64) record.VersionRef {
	if s.Chance(pNewest) {
		return k.known[len(k.known)-1]
	}
	return world.Pick(s.World, k.known...)
}

func (s *sim) switchMode(n *node) {
	call := &modeSwitch{mode: record.Enabled, start: s.clock()}
	if s.Chance(s.versioning.pSuspend) {
		call.mode = record.Suspended
	}
	isFirst := len(s.versioning.switches) == 0
	s.versioning.switches = append(s.versioning.switches, call)
	s.on(n, func(co *session) {
		err := co.SetVersioning(access.Caller{}, filesBucket, call.mode)
		// The rules are set at the same instant, by a server whose clock may be ahead. A client would send its call again.
		for isFirst && s.settings.LifecycleDay != 0 && errors.Is(err, coord.ErrLate) {
			env.Sleep(n.process, coord.ClockError)
			err = co.SetVersioning(access.Caller{}, filesBucket, call.mode)
		}
		s.Logf("%s: set versioning to %d: %v", n.name, call.mode, err)
		if err == nil {
			call.end = s.clock()
		}
	})
}

// wroteVersion is told of each acknowledged write.
func (s *sim) wroteVersion(c *call, origin record.Ballot, made record.VersionRef) {
	k := s.versioned(c.Key)
	if k == nil {
		return
	}
	versioned, mayBe := false, map[record.Versioning]bool{}
	for _, call := range s.versioning.switches {
		done := func(other *modeSwitch) bool { return other.end != 0 && other.end < c.Start }
		replaces := func(later *modeSwitch) bool { return done(later) && call.end != 0 && call.end < later.start }
		versioned = versioned || done(call)
		mayBe[call.mode] = mayBe[call.mode] || !slices.ContainsFunc(s.versioning.switches, replaces)
	}
	switch {
	case made.IsZero() && !versioned:
		made.Null = true
	case made.IsZero(), made.Null && !mayBe[record.Suspended], !made.Null && made.ID != origin:
		s.failf(Versions, "%v was acknowledged as %v with the version %q", writeText{c}, ballotText(origin), made)
	default:
		k.noteDecided(origin, s.clock())
		s.wroteRider(k, c, origin)
	}
	k.known = append(k.known, made)
}

func (s *sim) removeVersion(n *node, k *versionedKey, ref record.VersionRef) {
	began := s.clock()
	k.removals = append(k.removals, ref)
	s.on(n, func(co *session) {
		s.Logf("%s: remove %s of %s", n.name, refText(ref), k.Name)
		_, err := co.RemoveVersion(access.Caller{}, object.Removal{Bucket: filesBucket, Key: k.Name, Version: ref})
		s.Logf("%s: remove %s of %s: %v", n.name, refText(ref), k.Name, err)
		s.reachIf(removalRefused, errors.Is(err, record.ErrLocked))
		if err != nil {
			return
		}
		if s.Chance(0.7) {
			k.known = slices.DeleteFunc(k.known, func(other record.VersionRef) bool { return other == ref })
		}
		k.saw(began, s.clock(), "the removal of "+refText(ref), func(st *keyState) bool {
			return st.find(ref) < 0 || ref.Null && st.nullSince > began
		})
	})
}

// readVersion reads a version and all its bytes.
func (s *sim) readVersion(n *node, k *versionedKey, ref record.VersionRef, done then) {
	began := s.clock()
	s.on(n, func(co *session) {
		found, err := s.fetchVersion(co, k, ref)
		s.Logf("%s: get %s of %s: %v, %v", n.name, refText(ref), k.Name, found, err)
		missing := errors.Is(err, object.ErrNoSuchVersion)
		if errors.Is(err, object.ErrLost) {
			s.calledLost(n.name, k.Key)
		}
		if err == nil || missing {
			k.saw(began, s.clock(), fmt.Sprintf("a read of %s as %v", refText(ref), found), func(st *keyState) bool {
				i := st.find(ref)
				return missing == (i < 0) && (missing || st.versions[i] == found)
			})
		}
		done(err == nil || missing)
	})
}

func (s *sim) fetchVersion(co *session, k *versionedKey, ref record.VersionRef) (found keptVersion, _ error) {
	file, err := co.Read(object.Read{Bucket: filesBucket, Key: k.Name, Version: ref, ToOpen: true})
	if marker, ok := errors.AsType[*object.MarkerError](err); ok {
		return keptVersion{date: marker.Modified, null: marker.Version.Null}, nil
	} else if err != nil {
		return found, err
	}
	body, err := file.Open(0, file.Size, false)
	for errors.Is(err, object.ErrReread) {
		body, err = file.Open(0, file.Size, false)
	}
	found = keptVersion{file.Meta.Modified, s.valueOf(&file.Record), file.Version.Null}
	got := &verifier{value: s.contentOf(found.value)}
	if err == nil && body != nil {
		_, err = body.SendTo(got)
	}
	if got.wrong || err == nil && got.offset != file.Size {
		s.failf(Bytes, "%s of %s has the wrong bytes", refText(ref), k.Name)
	}
	old := err == nil && file.History != nil && file.History.Cut.IsZero()
	s.reachIf(oldVersionRead, old)
	s.reachIf(oldPartsRead, old && file.Manifest != nil)
	return found, err
}

// listVersions lists a page from a key on. It checks every key that the page covers.
func (s *sim) listVersions(n *node, from *versionedKey, limit int, done then) {
	began := s.clock()
	q := object.VersionSelection{Selection: coord.Selection{From: from.Name, Limit: limit}}
	s.on(n, func(co *session) {
		page, err := co.ListVersions(access.Caller{}, filesBucket, q)
		s.Logf("%s: list versions from %s: %d, %v", n.name, from.Name, len(page.Versions), err)
		if err == nil {
			for _, k := range s.keys[:s.files] {
				if k.Name >= from.Name {
					s.listedVersions(s.versioned(k.Key), page, began)
				}
			}
		}
		done(err == nil)
	})
}

func (s *sim) listedVersions(k *versionedKey, page object.VersionPage, began time.Duration) {
	cut := page.More && k.Name >= page.Versions[len(page.Versions)-1].Name
	var listed []keptVersion
	k.listed = nil
	for _, v := range page.Versions {
		if v.Name != k.Name {
			continue
		}
		if v.Latest != (listed == nil) {
			s.failf(Versions, "%s of %s is listed after %v, and as latest: %v", refText(v.Ref), k.Name, listed,
				v.Latest)
		}
		if v.Latest {
			k.noteDecided(v.Record.Origin, s.clock())
		}
		listed = append(listed, keptVersion{v.Record.Meta.Modified, s.valueOf(&v.Record), v.Ref.Null})
		k.listed = append(k.listed, v)
	}
	k.saw(began, s.clock(), fmt.Sprint("a listing of ", listed), func(st *keyState) bool {
		n := len(listed)
		return (len(st.versions) == n || cut && len(st.versions) > n) && slices.Equal(st.versions[:n], listed)
	})
}

// readEveryVersion runs once the faults have ended.
func (p *prober) readEveryVersion() {
	if p.versioning == nil {
		return
	}
	for _, name := range p.keys[:p.files] {
		k := p.versioned(name.Key)
		p.insist("a listing of versions", func(n *node, done then) { p.listVersions(n, k, 1000, done) }, func() {})
		p.finish()
		for _, v := range k.listed {
			p.insist("a read of a version", func(n *node, done then) { p.readVersion(n, k, v.Ref, done) }, func() {})
		}
		p.finish()
	}
}

// isOfAVersion reports whether a row's version is one that its key has now.
func (s *sim) isOfAVersion(st *records.Store, row *record.Entry) bool {
	if head := s.recordOf(st, row.Key.OfBytes()); head.VersionID() == row.Record.Origin {
		return true // a write that lost has carried it
	}
	states, _ := s.statesOf(s.versioning.keys[row.Key.OfBytes().Name]) // checkVersions reports the error
	return len(states) > 0 && slices.Contains(states[len(states)-1].ids, row.Record.Origin)
}

func refText(ref record.VersionRef) string {
	if ref.Null {
		return "the null version"
	}
	return ballotText(ref.ID).String()
}
