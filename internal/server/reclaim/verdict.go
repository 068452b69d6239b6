package reclaim

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/assert"
)

// This file has every decision that a blob is dead, and when it may be dropped. It sends nothing and reads no clock.
// The one other way in which a blob dies is that its writer gives it up before any record names it: see blob.Upload.End.

// verdict is what is known of some blobs. Anything but dead means keep.
type verdict uint8

const (
	undecided verdict = iota
	live
	dead
	forTheSweep // only the sweep's test can tell
)

// inquiry is a note, and what its key's owners have shown.
type inquiry struct {
	owner.Note
	// windows are those whose owners are asked, under the last of them. confirmed is nil if no record of the key is confirmed.
	windows   []config.Window
	answers   []answer
	confirmed *wire.Finding
	// buried says that this server has a tombstone in the place of the row of the note's version.
	buried bool

	verdict verdict
	// unread says that no download is reading the blobs.
	unread bool
}

// judge gives the verdict of an ordinary query. Keeping a blob needs no mark, so the sweep's test is only for what is left.
func (q *inquiry) judge(cfg *config.Config, unreadInDeletedBucket func(record.Key) bool) {
	q.unread = heardEnough(q.windows, q.answers) && unread(q.answers)
	switch {
	case q.State == record.Dead:
		q.verdict, q.unread = dead, true
	case bucketDeleted(cfg, q.Key.Bucket):
		q.verdict, q.unread = dead, unreadInDeletedBucket(q.Key)
	case q.State == record.Swept, q.buried:
		q.verdict = dead
	case q.confirmed != nil && q.confirmed.Names, rowNames(q.answers):
		q.verdict = live
	// a later head proves nothing (rule V10)
	case q.State == record.Untested, q.confirmed != nil && q.confirmed.Versioned:
		q.verdict = forTheSweep
	case q.confirmed != nil:
		// If this cannot decide, the record lost to an older value, or the tombstone above it has been forgotten.
		q.verdict = cmp.Or(releaseVerdict(q.Origin, *q.confirmed), forTheSweep)
	}
}

// seemsDead reports whether the blobs are dead, or only the sweep's test is missing. That test can be had for just a
// part of each floor's life, which a pass that comes round at a steady rate may miss every time.
func (q *inquiry) seemsDead() bool {
	return q.verdict == dead || q.verdict != live && q.confirmed != nil
}

// outcome is what becomes of a note that has waited out grace.
type outcome uint8

const (
	tryAgain   outcome = iota // the note stays as it is
	forgetNote                // the blobs stay
	waitAgain                 // the note becomes Swept, and waits out grace once more
	dropBlobs                 // the members are told, and the note is Dead until all have answered
)

func (q *inquiry) outcome() outcome {
	switch {
	case q.verdict == live:
		return forgetNote // whatever displaces that record will make a new note
	case q.verdict == dead && q.State == record.Untested:
		return waitAgain // the file may have been replaced just now, and its downloads need time to say so
	case q.verdict == dead && q.unread:
		return dropBlobs
	}
	return tryAgain
}

// answer is what one owner has shown of a key. Owners that refused or failed have no answer.
type answer struct {
	config.Voter
	wire.Finding
	knowsHolds bool
}

// bucketDeleted reports whether a config shows that a bucket is gone for good. One that it has yet to hear of is not.
func bucketDeleted(c *config.Config, b record.BucketID) bool {
	return b <= c.LastBucket && c.Bucket(b) == nil
}

// counted returns the answers of the servers that count for any of the windows (rule 8).
func counted(windows []config.Window, answers []answer) []answer {
	return slices.DeleteFunc(slices.Clone(answers), func(a answer) bool {
		return !slices.ContainsFunc(windows, func(w config.Window) bool { return w.Counts(a.Server, a.Since) })
	})
}

// votersOf returns who gave the answers that pass a test.
func votersOf(answers []answer, shows func(answer) bool) (voters []config.Voter) {
	for _, a := range answers {
		if shows(a) {
			voters = append(voters, a.Voter)
		}
	}
	return voters
}

// heardEnough reports whether the answers make a query: they include two owners of each window (rule 2).
func heardEnough(windows []config.Window, answers []answer) bool {
	return config.Covered(windows, votersOf(answers, func(answer) bool { return true }))
}

// promisedAbove reports whether a round may be about to commit something above a ballot.
func promisedAbove(v record.Ballot, answers []answer) bool {
	return slices.ContainsFunc(answers, func(a answer) bool { return a.Promise.Above(v) })
}

// confirmedRecord returns the highest record that a query under the last of the windows found, if that is confirmed (rule 4).
func confirmedRecord(windows []config.Window, answers []answer) (wire.Finding, bool) {
	answers = counted(windows, answers)
	if len(answers) == 0 || !heardEnough(windows, answers) {
		return wire.Finding{}, false
	}
	winner := slices.MaxFunc(answers, func(a, b answer) int { return a.Ballot.Compare(b.Ballot) })
	votes := windows[len(windows)-1].Votes(votersOf(answers, func(a answer) bool { return a.Ballot == winner.Ballot }))
	return winner.Finding, votes >= config.Quorum && !promisedAbove(winner.Ballot, answers)
}

// releaseVerdict is rule B4(b), for blobs that a record of some origin named. A round commits an old value under a high
// ballot, so only the confirmed record's origin shows that it came later.
func releaseVerdict(namedBy record.Ballot, confirmed wire.Finding) verdict {
	switch {
	case confirmed.Names:
		return live
	case confirmed.Origin.Above(namedBy):
		return dead
	}
	return undecided
}

// sweepable reports whether the blobs' eras were closed before the floor was fixed. No writer can then name them for
// the first time under that floor or a later window (rule B2).
func sweepable(floor *config.Window, blobs []record.BlobID) bool {
	return !slices.ContainsFunc(blobs, func(id record.BlobID) bool { return id.Era() >= floor.OpenEra })
}

// sweepMayAsk reports whether the blobs can be tested under the route's floor. Owners refuse once the next window is open.
func sweepMayAsk(route *config.Route, blobs []record.BlobID, now config.Time) bool {
	floor := &route.Windows[0]
	return sweepable(floor, blobs) && route.Current(now, 0) == floor
}

// sweepVerdict is rule B5, for sweepable blobs. The answers are to a query under the floor, from owners that have made it their mark.
func sweepVerdict(floor *config.Window, answers []answer) verdict {
	answers = counted([]config.Window{*floor}, answers)
	if len(answers) < len(floor.Owners) {
		return undecided
	}
	assert.That(len(answers) <= len(floor.Owners), "each of a floor's owners answers once, and there are %d answers", len(answers))
	shown := answers[0]
	differs := slices.ContainsFunc(answers, func(a answer) bool { return a.Ballot != shown.Ballot })
	switch {
	case differs, promisedAbove(shown.Ballot, answers):
		return undecided
	case shown.Names, rowNames(answers):
		return live
	}
	return dead
}

// rowNames reports whether a row on any owner names the blobs (rule V10). The others may have yet to get that row.
func rowNames(answers []answer) bool {
	return slices.ContainsFunc(answers, func(a answer) bool { return a.RowNames })
}

// unread reports whether no download is reading the blobs: no owner has a hold on them, and one would have heard of it.
func unread(answers []answer) bool {
	held := slices.ContainsFunc(answers, func(a answer) bool { return a.Held })
	return !held && slices.ContainsFunc(answers, func(a answer) bool { return a.knowsHolds })
}
