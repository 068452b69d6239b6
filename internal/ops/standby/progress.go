package standby

import (
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// This file has the decisions of rule S5. It sends nothing, and reads no clock.

// maxKept is how many kept files a partition names and tries again. It only counts the others.
const maxKept = 1000

// saved is what the standby stores of one partition. Each change up to its checkpoint has been applied, or is owed.
type saved struct {
	summary
	Checkpoint []byte `json:"checkpoint"`
	// Sent is the latest of any pass, and Passed is the resolved time that came with the checkpoint.
	Sent     time.Time      `json:"sent"`
	Passed   time.Time      `json:"passed"`
	Files    []*owedFile    `json:"files"`
	Listings []*owedListing `json:"listings"`
	// Unnamed counts the kept files past maxKept. They are owed since UnnamedSince, until everything is listed again.
	Unnamed      int       `json:"unnamed"`
	UnnamedSince time.Time `json:"unnamed_since"`
	// KeptBuckets are this partition's share of those that the source lacks during a break.
	KeptBuckets []string `json:"kept_buckets,omitempty"`
	// Restarted is what Sent was when Breaks last changed.
	Restarted time.Time `json:"restarted,omitzero"`
}

// summary is the part of a partition that other workers and the commands watch.
type summary struct {
	Term config.Version `json:"term"`
	// Worker holds the lease, for as long as Saves rises.
	Worker string `json:"worker"`
	Saves  uint64 `json:"saves"`
	Breaks breaks `json:"breaks"`
	// Resolved is zero, or the standby has every write that was acknowledged before it.
	Resolved     time.Time `json:"resolved"`
	OwedFiles    int       `json:"owed_files"`
	OwedListings int       `json:"owed_listings"`
	Kept         int       `json:"kept"`
	// Drained is a term in which the source was demoted, and the standby had all of its writes (rule S8).
	Drained config.Version `json:"drained"`
	// Compared says that every key has been compared since Breaks changed.
	Compared bool `json:"compared,omitempty"`
	// FoundLoss says that a key has shown a doubt to be a loss. Only an operator's accept ends it.
	FoundLoss bool `json:"found_loss,omitempty"`
	// LossAfter is the version up to which the source's doubts had ended by then. If that has risen, the worker was
	// judging a write by a doubt that was already over.
	LossAfter config.Version `json:"loss_after,omitempty"`
}

// breaks names the latest of the events after which everything must be listed again.
type breaks struct {
	Source   config.Version `json:"source"`
	Standby  config.Version `json:"standby"`
	Accepted config.Version `json:"accepted"`
	// Open says that a break of the source waits for an operator. Debts may then be dropped, so nothing is resolved.
	Open bool `json:"open,omitempty"`
}

func breaksOf(t *teams) breaks {
	return breaks{t.Source.Site.BrokenAt, t.Standby.Site.BrokenAt, t.Standby.Site.AcceptedAt, t.Break == config.Broken}
}

// owedFile is a key of which the standby may lack a write, though none that was acknowledged before Since.
type owedFile struct {
	Bucket record.BucketID `json:"bucket"`
	Key    string          `json:"key"`
	Since  time.Time       `json:"since"`
	// KeptIn is the bucket's name, if the standby keeps its copy by rule S4 or because the source has lost the bytes.
	KeptIn string `json:"kept_in,omitempty"`
	// HasLost says that the standby has lost the bytes of one of the key's versions, which its head may not show.
	HasLost bool `json:"has_lost,omitempty"`

	// A copy that is under way may have read the source before a later hint's write. The key is then owed again.
	copying, again bool
	againSince     time.Time
	failures       int
	// tried is when the first copy since the last hint began.
	tried time.Time
	// waits says that the key has been compared, and that only a doubt holds up its copy.
	waits bool
	// inherited says that an earlier worker owed it.
	inherited bool
}

// owedListing is a range whose keys are owed from From on.
type owedListing struct {
	api.Resync
	Since time.Time `json:"since"`

	// These are zero until this worker has begun the listing.
	renewal *renewal
	tried   time.Time
}

// progress is a partition as its worker has it in memory.
type progress struct {
	saved
	files    map[record.Key]*owedFile
	listings map[api.KeyRange]*owedListing
	named    int // of the kept files
	// Each pass that was sent after demotedBy began once the source's demotion in the term demoted had settled.
	demoted   config.Version
	demotedBy time.Time
	// restores are this partition's share of the last sight's endedRestores, and teamsSeen is its teamsUntil.
	restores  map[record.BucketID]endedRestore
	teamsSeen time.Time
}

func resume(s saved) *progress {
	p := &progress{saved: s, files: map[record.Key]*owedFile{}, listings: map[api.KeyRange]*owedListing{}}
	for _, f := range s.Files {
		p.files[record.Key{Bucket: f.Bucket, Name: f.Key}], f.inherited = f, true
		if f.KeptIn != "" {
			p.named++
		}
	}
	for _, l := range s.Listings {
		p.listings[l.Range] = l
	}
	return p
}

// noteBreaks begins the feed again after a break, which lists everything. That finds the unnamed files too.
func (p *progress) noteBreaks(b breaks) {
	if b == p.Breaks {
		return
	}
	p.Passed, p.Unnamed = p.appliedUntil(), 0
	if b.Accepted > p.Breaks.Accepted {
		p.FoundLoss = false
	}
	for _, f := range p.files {
		f.waits = false
	}
	if b.Standby != p.Breaks.Standby {
		p.Passed, p.Resolved = time.Time{}, time.Time{}
	}
	p.Breaks, p.Checkpoint, p.Drained = b, nil, 0
	p.Restarted = p.Sent
}

// take moves to a pass's checkpoint, and returns the debts that are new.
func (p *progress) take(passed *api.Passed) (files []*owedFile, listings []*owedListing) {
	for _, c := range passed.Changes {
		if f := p.owe(c.Bucket, c.Key, p.Passed); f != nil {
			files = append(files, f)
		}
	}
	for _, r := range passed.Resync {
		l := &owedListing{Resync: api.Resync{Range: r}, Since: p.Passed}
		if begun := p.listings[r]; begun != nil {
			l.Since = earlier(l.Since, begun.Since)
		}
		p.listings[r], listings = l, append(listings, l)
	}
	p.Checkpoint, p.Passed = passed.Checkpoint, later(p.Passed, passed.Resolved)
	return files, listings
}

// owe returns nil if the key is owed already.
func (p *progress) owe(bucket record.BucketID, name string, since time.Time) *owedFile {
	key := record.Key{Bucket: bucket, Name: name}
	f := p.files[key]
	if f == nil {
		p.files[key] = &owedFile{Bucket: bucket, Key: name, Since: since}
		return p.files[key]
	}
	f.Since, f.tried = earlier(f.Since, since), time.Time{}
	switch {
	case f.again:
		f.againSince = earlier(f.againSince, since)
	case f.copying:
		f.again, f.againSince = true, since
	}
	return nil
}

// copied reports whether the key is still owed, after a copy that has succeeded.
func (p *progress) copied(f *owedFile) bool {
	p.setKept(f, "")
	if !f.again {
		delete(p.files, record.Key{Bucket: f.Bucket, Name: f.Key})
		return false
	}
	f.Since, f.copying, f.again, f.failures = f.againSince, false, false, 0
	return true
}

// failed reports whether to try the key again. keptIn is empty unless the standby keeps what it has.
func (p *progress) failed(f *owedFile, keptIn string) bool {
	p.setKept(f, keptIn)
	if p.named <= maxKept || keptIn == "" || f.again {
		f.copying, f.again = false, false
		f.failures++
		return true
	}
	if p.Unnamed == 0 || f.Since.Before(p.UnnamedSince) {
		p.UnnamedSince = f.Since
	}
	p.Unnamed++
	return p.copied(f)
}

// reopen takes back every claim to a key's earlier writes, until it has been copied.
func (p *progress) reopen(f *owedFile) {
	f.Since, p.Resolved, p.Drained = time.Time{}, time.Time{}, 0
}

func (p *progress) setKept(f *owedFile, keptIn string) {
	if f.KeptIn != "" {
		p.named--
	}
	f.KeptIn = keptIn
	if keptIn != "" {
		p.named++
	}
}

// appliedUntil is the latest resolved time with nothing owed.
func (p *progress) appliedUntil() time.Time {
	until := p.paidUntil(func(*owedFile) bool { return true })
	if p.Breaks.Open {
		return earlier(until, p.Resolved)
	}
	return until
}

// paidUntil is the latest resolved time with no listing owed, nor any file that counts.
func (p *progress) paidUntil(counts func(*owedFile) bool) time.Time {
	until := p.Passed
	for _, f := range p.files {
		if counts(f) {
			until = earlier(until, f.Since)
		}
	}
	for _, l := range p.listings {
		until = earlier(until, l.Since)
	}
	if p.Unnamed > 0 {
		until = earlier(until, p.UnnamedSince)
	}
	return until
}

// sight is what a worker has last learned of the two sites' configs.
type sight struct {
	breaks breaks
	// rollbacks counts the times that the standby's own config has gone back, which its breaks need not show.
	rollbacks int
	// teamsUntil is a time as of which the standby has the source's teams, and hasTeams says that it has the latest.
	teamsUntil time.Time
	hasTeams   bool
	// demoted is the source's term, if that is a standby's and has settled.
	demoted config.Version
	// keptBuckets are those of teams.Kept.
	keptBuckets []*config.Bucket
	// endedRestores are those of teams.EndedRestores.
	endedRestores []record.BucketID
}

// keepBuckets names one partition's share of the buckets that an accept would delete.
func (p *progress) keepBuckets(all []*config.Bucket, part int) {
	p.KeptBuckets = nil
	for _, b := range all {
		if int(b.ID%partitions) == part {
			p.KeptBuckets = append(p.KeptBuckets, b.Name)
		}
	}
}

// sum brings the saved part up to date.
func (p *progress) sum(s sight) {
	applied := p.appliedUntil()
	for _, ended := range p.restores {
		s.teamsUntil, s.hasTeams = earlier(s.teamsUntil, ended.after), false
	}
	p.Resolved = later(p.Resolved, earlier(applied, s.teamsUntil))
	if s.demoted != p.demoted {
		p.demoted, p.demotedBy = s.demoted, p.Sent
	}
	if s.demoted != 0 && s.hasTeams && applied.After(p.demotedBy) {
		p.Drained = s.demoted
	}
	p.Files, p.Listings = slices.Collect(maps.Values(p.files)), slices.Collect(maps.Values(p.listings))
	p.OwedFiles, p.OwedListings, p.Kept = len(p.Files)+p.Unnamed, len(p.Listings), p.named+p.Unnamed+len(p.KeptBuckets)
	p.Compared = p.paidUntil(func(f *owedFile) bool { return !f.waits }).After(p.Restarted)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
