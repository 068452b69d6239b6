package sim

import (
	"slices"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
)

// invariantsEvery is how often the invariants are checked while disks change. They are also checked at every change
// of the config and at every acknowledgement.
const invariantsEvery = 25 * ms

// fact is what is known of a key from outside the servers.
type fact struct {
	// acknowledged is the highest ballot that a client has been told of.
	acknowledged record.Ballot
	// forgettable is the highest tombstone that a floor has passed. Nothing at or below it needs to be kept.
	forgettable record.Ballot
}

// bucketID returns 0 if the key's bucket does not exist.
func (s *sim) bucketID(k *key) record.BucketID {
	if b := s.config.BucketNamed(k.Bucket); b != nil {
		return b.ID
	}
	return 0
}

func (s *sim) fact(k record.Key) *fact {
	if s.facts[k] == nil {
		s.facts[k] = &fact{}
	}
	return s.facts[k]
}

// acknowledged is told of each ballot that a client learns, and of the bucket's id when it asked.
func (s *sim) acknowledged(k *key, bucket record.BucketID, v record.Ballot) {
	if bucket == 0 || bucket != s.bucketID(k) {
		return
	}
	if f := s.fact(record.Key{Bucket: bucket, Name: k.Name}); v.Above(f.acknowledged) {
		f.acknowledged = v
		s.checkKey(k)
		s.checkWithinQuota()
	}
}

func (s *sim) recordOf(st *records.Store, k record.Key) record.Record {
	e, err := st.Get(k, false)
	if err != nil {
		s.Fail(err)
	}
	return e.Record
}

// checkSynced runs when a write is acknowledged, and checks that it would survive a power loss on two servers: two have its
// record or a higher one, and two have its bytes or a higher record. It reads the bytes from copies of the disks that keep only
// what was synced. One missing copy is excused if its disk has been lost since the write began.
func (s *sim) checkSynced(c *call, bucket record.BucketID, v record.Ballot, began int) {
	k := record.Key{Bucket: bucket, Name: c.Key.Name}
	r := s.config.RouteOf(k)
	if r == nil || !v.Above(s.fact(k).forgettable) {
		return
	}
	owners := config.OwnersOf(r.Windows)
	disks := make([][]*records.Store, len(owners))
	var mine *record.Record
	for i, id := range owners {
		for _, n := range s.machinesFor(c, id) {
			if st := s.synced(n, n.disk); st != nil {
				disks[i] = append(disks[i], st)
				if held := s.recordOf(st, k); held.Origin == v {
					mine = &held
				}
			}
		}
	}
	count := func(has func(*records.Store) bool) int {
		found, excused := 0, 0
		for i, id := range owners {
			n := s.node(id)
			if slices.ContainsFunc(disks[i], has) {
				found++
			} else if n.rotten || n.lostStep > began {
				excused = 1
			}
		}
		return found + excused
	}
	higher := func(st *records.Store) bool {
		held := s.recordOf(st, k)
		return held.Origin != v && held.Ballot.Above(v)
	}
	if n := count(func(st *records.Store) bool { return s.recordOf(st, k).Origin == v || higher(st) }); n < config.Quorum {
		s.failf(Synced, "%v was acknowledged as %v with its record synced on %d servers", writeText{c}, ballotText(v), n)
	}
	if count(higher) >= config.Quorum || mine == nil || c.Kind != history.Put || mine.Manifest != nil { // parts are writes of their own
		return
	}
	if !mine.IsInline() {
		s.checkBlobsSynced(c, mine, began)
	} else if n := count(func(st *records.Store) bool { return intact(st, k, mine, c.content) }); n < config.Quorum {
		s.failf(Synced, "%v was acknowledged as %v with its bytes synced on %d servers", writeText{c}, ballotText(v), n)
	}
}

// intact reports whether a store can read back the inline body of a put's record.
// That is part of its record, so a higher record stands in for both.
func intact(st *records.Store, k record.Key, r *record.Record, value history.Value) bool {
	e, err := st.Get(k, true)
	if err != nil || e.Record.Ballot.Above(r.Origin) && e.Record.Origin != r.Origin {
		return err == nil
	}
	got := &verifier{value: value}
	_, _ = got.Write(e.Record.Inline)
	return !got.wrong && got.offset == r.Size
}
