package sim

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// The seeds from bulkSeeds up to twice that delete keys in bulk, with or without versionedSeeds added.
const bulkSeeds = versionedSeeds / 8

const (
	deletedTogether Mark = "several deletes committed in one message"
	deletedTwice    Mark = "delete in bulk acknowledged to a second attempt"
)

// ExpectedOfBulkDeletes returns the marks that a batch of RunBulkDeletes must reach.
func ExpectedOfBulkDeletes() []Mark { return []Mark{deletedTogether, deletedTwice} }

// RunBulkDeletes is Run, or now and then RunVersions, with the deletes of a DeleteObjects.
func RunBulkDeletes(seed uint64, trace io.Writer) Result {
	if seed%5 == 0 {
		return RunVersions(bulkSeeds+seed, trace)
	}
	return Run(bulkSeeds+seed, trace)
}

// bulkRequest may begin to delete the keys of a bucket in one call, and reports whether it has.
func (s *sim) bulkRequest(n *node, of *key) bool {
	if s.Seed%versionedSeeds/bulkSeeds != 1 || !s.Chance(0.1) {
		return false
	}
	var calls []*call
	var names []string
	for _, k := range s.keys {
		if k.Bucket == of.Bucket && s.mayWrite(k) {
			calls, names = append(calls, s.newWrite(k, true, false)), append(names, k.Name)
		}
	}
	if calls == nil {
		return false
	}
	writes := make([]object.Write, len(calls))
	s.on(n, func(co *session) {
		if s.Chance(0.5) {
			places, _ := co.PlaceDeletes(access.Caller{}, of.Bucket, names) // a delete with no place is refused
			for i := range writes {
				writes[i].Place = places[i]
			}
			s.deleteAll(n, co, calls, writes)
			return
		}
		reserved, err := co.ReserveDeletes(access.Caller{}, of.Bucket, names)
		for i, c := range calls {
			writes[i].Reserved = &reserved[i]
			if err != nil {
				s.answerWrite(c, record.Ballot{}, err)
			}
		}
		for i := 0; err == nil && i < 2; i++ {
			s.during(world.Pick(s.World, 0, 0, s.UpTo(s.long)), func() {
				if other := s.coordinator(nil); other != nil {
					s.on(other, func(co *session) { s.deleteAll(other, co, calls, slices.Clone(writes)) })
				}
			})
		}
	})
	return true
}

// deleteAll is one attempt at some deletes. Only a success says anything of a reserved one's other attempts.
func (s *sim) deleteAll(n *node, co *session, calls []*call, writes []object.Write) {
	bucket := s.bucketID(calls[0].key)
	for i, c := range calls {
		writes[i].Bucket, writes[i].Key, writes[i].Made = c.Key.Bucket, c.Key.Name, new(record.VersionRef)
		c.writers, c.began = append(c.writers, n), cmp.Or(c.began, s.Steps())
	}
	process := n.process
	ballots, errs := co.DeleteAll(access.Caller{}, writes)
	for i, c := range calls {
		s.Logf("%s: %v in bulk: version %v, error %v", n.name, writeText{c}, ballotText(ballots[i]), errs[i])
		if errs[i] == nil {
			s.noteFormer(c, n.id, process)
			s.wroteVersion(c, ballots[i], *writes[i].Made)
			s.checkSynced(c, bucket, ballots[i], c.began)
			s.acknowledged(c.key, bucket, ballots[i])
			s.reachIf(deletedTwice, c.Outcome == history.OK)
		}
		if c.Outcome == history.Unknown && (errs[i] == nil || writes[i].Reserved == nil || errors.Is(errs[i], coord.ErrNoAttempt)) {
			s.answerWrite(c, ballots[i], errs[i])
		}
	}
}
