package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// lockedSeeds is the first seed that turns object lock on. It has versions too, and crowds if crowdSeeds is added.
const lockedSeeds = 2 * crowdSeeds

// Locks is the check that no version is removed, or shown without its lock, unless a client may have lifted that.
const Locks Check = "locks"

const (
	removalRefused  Mark = "removal refused by a lock"
	unlockedRemoved Mark = "version removed after its hold was lifted"
)

// ExpectedOfLocks returns the marks that a batch of RunLocks must reach.
func ExpectedOfLocks() []Mark {
	return []Mark{removalRefused, unlockedRemoved, versionExpired, riderAdmitted}
}

// RunLocks is RunVersions with clients that lock versions, lift holds and change tags, while others remove them.
func RunLocks(seed uint64, trace io.Writer) Result {
	runs := []func(uint64, io.Writer) Result{Run, Run, Run, RunStandIns}
	if seed%3 == 0 {
		seed += crowdSeeds
	}
	return runs[seed%uint64(len(runs))](lockedSeeds+seed, trace)
}

// lockCall is a client's call on one version. Its end is env.Forever until it has returned.
type lockCall struct {
	id         record.Ballot
	start, end time.Duration
	// lock is what it has asked for, or has read.
	lock       record.Lock
	isRead, ok bool
}

func (s *sim) hasLocks() bool { return s.Seed >= lockedSeeds }

func (s *sim) enableLocks() {
	enabled := false
	s.on(s.coordinator(nil), func(co *session) {
		for co.EnableLocks(access.Caller{}, filesBucket, config.DefaultRetention{}) != nil {
			env.Sleep(co.Records.Runtime, coord.ClockError) // the last call on the bucket may be dated ahead
		}
		enabled = true
	})
	s.await("enabling locks", refusalLimit, func() bool { return enabled })
}

// lockRequest makes one random call on a version's lock or tags. Often a removal races it.
func (s *sim) lockRequest(n *node, k *versionedKey) {
	file := object.Read{Bucket: filesBucket, Key: k.Name, Version: s.pickVersion(k, 0.4)}
	if file.Version.Null {
		return
	}
	c, kind := &lockCall{id: file.Version.ID, start: s.clock(), end: env.Forever}, s.IntN(20)
	switch {
	case kind < 1:
		c.lock.Retention = record.Retention{Mode: record.Compliance, Until: s.Now().AddDate(1, 0, 0).UnixMilli()}
	case kind < 12:
		c.lock.Hold = world.Pick(s.World, record.HoldOn, record.HoldOff)
	case kind < 16:
		c.isRead = true
	}
	k.lockCalls = append(k.lockCalls, c)
	s.on(n, func(co *session) {
		var err error
		switch {
		case c.isRead:
			var found *object.File
			if found, err = co.Read(file); err == nil {
				c.lock = found.Meta.Lock()
			}
		case c.lock.Mode != 0:
			_, err = co.SetRetention(access.Caller{}, file, c.lock.Retention)
		case c.lock.Hold != 0:
			_, err = co.SetLegalHold(access.Caller{}, file, c.lock.Hold)
		default:
			_, err = co.SetTags(access.Caller{}, file, "seen=yes")
		}
		c.end, c.ok = s.clock(), err == nil
		s.Logf("%s: on the lock of %s of %s: %+v: %v", n.name, refText(file.Version), k.Name, *c, err)
	})
	if rival := s.coordinator(nil); rival != nil && s.Chance(0.3) {
		s.removeVersion(rival, k, file.Version)
	}
}

// mayLift reports whether a call may have lifted the hold that another has placed or read, by some time.
// A call that its client may have given up undoes none that began later (rule P2).
func (c *lockCall) mayLift(held *lockCall, by time.Duration) bool {
	isOver := c.end < held.start && (c.ok || !held.isRead) || !held.isRead && c.start+coord.Lenient < held.start
	return c.id == held.id && !c.isRead && c.lock.Hold == record.HoldOff && c.start <= by && !isOver
}

// checkLocksOf goes by the clients' calls, and by the heads that have won.
func (s *sim) checkLocksOf(k *versionedKey) error {
	for _, held := range k.lockCalls {
		if !held.ok || held.lock.Mode == 0 && held.lock.Hold != record.HoldOn {
			continue
		}
		isHeldAt := func(at time.Duration) bool {
			lifts := func(c *lockCall) bool { return c.mayLift(held, at) }
			return held.lock.Hold == record.HoldOn && !slices.ContainsFunc(k.lockCalls, lifts)
		}
		for _, h := range k.heads {
			if h.decided == 0 || !slices.Contains(h.Head().Gone, held.id) {
				continue
			}
			if held.lock.Mode != 0 || isHeldAt(h.sent) {
				return fmt.Errorf("%v has been removed in spite of %+v", ballotText(held.id), *held)
			}
			s.reach(unlockedRemoved)
		}
		for _, read := range k.lockCalls {
			lacks := read.lock.Mode < held.lock.Mode || read.lock.Hold != record.HoldOn && isHeldAt(read.end)
			if read.isRead && read.ok && read.id == held.id && read.start > held.end && lacks {
				return fmt.Errorf("%+v lacks the lock of %+v", *read, *held)
			}
		}
	}
	return nil
}
