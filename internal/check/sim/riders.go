package sim

import (
	"fmt"
	"io"
	"slices"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/proto/record"
)

// crowdSeeds is the first seed whose clients save a key in crowds. It turns versioning on.
const crowdSeeds = 2 * versionedSeeds

const (
	riderAdmitted Mark = "rider admitted"
	riderVoided   Mark = "rider's row stored, and voided"
	riderRepeated Mark = "rider acknowledged to a second attempt"
)

// ExpectedOfRiders returns the marks that a batch of RunRiders must reach.
func ExpectedOfRiders() []Mark { return []Mark{riderAdmitted, riderVoided, riderRepeated} }

// RunRiders is RunVersions, RunVersionedQuotas or RunFeed with crowds of saves, which share rounds (rule V20).
func RunRiders(seed uint64, trace io.Writer) Result {
	crowded := crowdSeeds - versionedSeeds + seed
	switch seed % 9 {
	case 0:
		return RunVersionedQuotas(crowded, trace)
	case 1:
		return RunVersions(followedSeeds+crowded, trace)
	}
	return RunVersions(crowded, trace)
}

// crowdRequest may begin several saves of a key at once, and reports whether it has.
func (s *sim) crowdRequest(k *key) bool {
	if s.Seed%lockedSeeds < crowdSeeds || s.versioned(k.Key) == nil || !s.mayWrite(k) || !s.Chance(0.25) {
		return false
	}
	s.writes -= 2
	for range 4 + s.IntN(4) {
		n, c := s.coordinator(nil), s.newWrite(k, s.Chance(s.pDelete/8), s.Chance(s.pConditional/8))
		if s.Chance(0.5) {
			s.writeReserved(n, c, 0, 0, s.UpTo(10*s.syncTime))
			continue
		}
		s.write(n, c, func(bool) {})
		if s.Chance(s.pAbandon / 2) {
			s.abandon(n, c)
		}
	}
	return true
}

// admitRiders adds the versions that a decided head makes before its own.
func (s *sim) admitRiders(k *versionedKey, st *keyState, h *sentHead) error {
	for _, id := range k.parent(h).Riders() {
		row := k.heads[id]
		switch {
		case slices.Contains(h.History.Void, id):
			s.reachIf(riderVoided, row != nil)
			if row != nil && row.decided != 0 {
				return fmt.Errorf("voids %v, which was acknowledged", ballotText(id))
			}
			continue
		case row == nil:
			return fmt.Errorf("admits %v, whose row nobody has sent", ballotText(id))
		case h.VersionID() != h.Origin || !h.Origin.Above(id):
			return fmt.Errorf("admits %v, and does not replace it", ballotText(id))
		}
		s.reach(riderAdmitted)
		if err := s.apply(k, st, row); err != nil {
			return fmt.Errorf("admits %v, which %w", ballotText(id), err)
		}
		if row.decided != 0 {
			h.decided = min(h.decided, row.decided)
		}
	}
	return nil
}

// wroteRider is told of each acknowledged version.
func (s *sim) wroteRider(k *versionedKey, c *call, id record.Ballot) {
	if row := k.heads[id]; row != nil && row.rides {
		s.reachIf(riderRepeated, c.Outcome == history.OK)
		k.saw(c.Start, s.clock(), "the save of the rider "+ballotText(id).String(), func(st *keyState) bool {
			return slices.Contains(st.ids, id)
		})
	}
}
