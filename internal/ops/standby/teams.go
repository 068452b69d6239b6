package standby

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

const (
	// teamsPage is about how many bytes of differences go into one change of the standby's config.
	teamsPage = 128 << 10
	// teamsRounds bounds the pages of one call to carryTeams, so that files flow while many buckets are created.
	teamsRounds = 16
	// pointEvery is how often the standby notes the source's point while the teams stay the same.
	pointEvery = 5 * time.Second
)

// teams is how a standby's buckets and keys stand to its source's. It is never changed.
type teams struct {
	Source, Standby *config.Config
	// Copies has, by the source's id, the standby's buckets whose versioning is the source's, and has settled.
	Copies map[record.BucketID]*config.Bucket
	// Gone are the standby's buckets that the source has deleted. It may have made another under the same name.
	Gone []*config.Bucket
	// Whole says that the standby has the teams of Source, and no others.
	Whole bool
	// Broken says that nothing is carried, since the source's history is in doubt (rule S4).
	Broken bool

	noted time.Time // when this worker last had the source's point noted
}

// carryTeams replaces the standby's buckets, settings and keys by the source's (rule S6). It leaves the buckets that
// are gone to its caller. last is its previous result, or nil.
func (p Pair) carryTeams(ctx context.Context, last *teams) (*teams, error) {
	last = cmp.Or(last, &teams{})
	for round := 1; ; round++ {
		// The standby is read first: see api.CarriedTeams.
		own, err := p.To.Admin.Config()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p.To.Name, err)
		}
		source, err := p.From.Admin.Config()
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s: %w", p.From.Name, err)
		case !own.Site.Standby || own.Site.Source.Cluster != source.Cluster.Random:
			return nil, fmt.Errorf("%s is not a standby of %s", p.To.Name, p.From.Name)
		case source.Site.Standby && !own.Site.SourceLed:
			return nil, fmt.Errorf("%s has not been promoted yet", p.From.Name)
		}
		t, page := last.next(source, own, p.From.Secret.All()[0].Digest())
		pointIsDue := own.Site.Source.Version < source.Site.TeamsAt || !own.Site.SourceLed ||
			own.Site.Source.Version < source.Version && time.Since(t.noted) >= pointEvery
		if t.Broken && !own.Site.SawBreak {
			return t, p.To.Admin.CarryTeams(&api.CarriedTeams{Base: own.Site, Source: source.Point(), Broken: true})
		}
		if t.Broken || page.bytes == 0 && !pointIsDue || round > teamsRounds {
			return t, nil
		}
		if err := cmp.Or(p.To.Admin.CarryTeams(&page.CarriedTeams), ctx.Err()); err != nil {
			return nil, fmt.Errorf("copying buckets and keys to %s: %w", p.To.Name, err)
		}
		// Judge by the same config of the source, or one whose teams change all the time would never be caught up with.
		if own, err = p.To.Admin.Config(); err != nil {
			return nil, fmt.Errorf("%s: %w", p.To.Name, err)
		}
		last, _ = t.next(source, own, page.oldestSecret)
		last.noted = time.Now()
		if last.Whole {
			return last, nil
		}
	}
}

// differences is the first page of what a standby lacks.
type differences struct {
	api.CarriedTeams
	// bytes covers the later pages too.
	bytes int
	// oldestSecret is the digest for which a key's zero Secret stands at the source.
	oldestSecret uint64
}

// fits counts a difference, and reports whether it belongs on the page.
func (d *differences) fits(bytes int) bool {
	const overhead = 128
	before := d.bytes
	d.bytes += overhead + bytes
	return before < teamsPage
}

// next compares two configs, unless t has found the same teams to be equal.
func (t *teams) next(source, own *config.Config, oldestSecret uint64) (*teams, *differences) {
	d := &differences{CarriedTeams: api.CarriedTeams{Base: own.Site, Source: source.Point()}, oldestSecret: oldestSecret}
	n := &teams{Source: source, Standby: own, Copies: t.Copies, Broken: !own.Site.Trusts(source), noted: t.noted}
	// Until the standby has noted a point after the source's last change, a paused worker could still undo that.
	isFenced := own.Site.Source.Version >= source.Site.TeamsAt
	if t.Whole && !n.Broken && t.Source.Site.TeamsAt == source.Site.TeamsAt && sameTeams(t.Standby, own) {
		n.Whole = isFenced
		return n, d
	}
	d.findRevocations(source, own)
	settled := n.matchBuckets(d)
	d.findKeys(source, own)
	if n.Broken {
		n.Gone = nil
	}
	n.Whole = !n.Broken && isFenced && settled && d.bytes+len(n.Gone) == 0
	return n, d
}

// sameTeams reports whether a later config of a standby has the teams of an earlier one, from the same history.
func sameTeams(earlier, later *config.Config) bool {
	a, b := earlier.Site, later.Site
	return a.TeamsAt == b.TeamsAt && a.AcceptedAt == b.AcceptedAt && later.HasMarksOf(earlier.Point())
}

// isCopy reports whether a standby's bucket is, or can become, equal to the source's. Either may be nil.
// Versioning cannot be turned off, so a bucket is made anew if the source has lost the change that turned it on.
func isCopy(own, source *config.Bucket) bool {
	if own == nil || source == nil || own.Identity() != source.Identity() {
		return false
	}
	return source.Versioning != record.Unversioned || own.Versioning == record.Unversioned
}

// carriedOptions encodes a bucket's. A restore runs at one site, and its mark would only keep deletes from the copy.
func carriedOptions(b *config.Bucket) []byte {
	options := b.Options
	options.Restoring, options.Snapshot = false, ""
	encoded, _ := options.MarshalMsg(nil) // they have been decoded from a config
	return encoded
}

// matchBuckets fills in Copies and Gone, and reports whether each of the source's buckets is among Copies.
func (t *teams) matchBuckets(d *differences) bool {
	all := true
	t.Copies = map[record.BucketID]*config.Bucket{}
	for b := range t.Source.Buckets() {
		if b.Name == config.StandbyBucket {
			continue
		}
		copied, options := t.Standby.BucketNamed(b.Name), carriedOptions(b)
		matches := isCopy(copied, b)
		differs := copied == nil || matches && !bytes.Equal(carriedOptions(copied), options)
		if differs && d.fits(len(options)) {
			d.Buckets = append(d.Buckets, api.CarriedBucket{Name: b.Name, Identity: b.Identity(), Options: options})
		}
		if matches && copied.Versioning == b.Versioning && t.Standby.ModeHasSettled(copied, t.Standby.Version) {
			t.Copies[b.ID] = copied
		} else {
			all = false
		}
	}
	for b := range t.Standby.Buckets() {
		if b.Name != config.StandbyBucket && !isCopy(b, t.Source.BucketNamed(b.Name)) {
			t.Gone = append(t.Gone, b)
		}
	}
	return all
}

// findRevocations comes first, so that nothing holds up a revocation.
func (d *differences) findRevocations(source, own *config.Config) {
	for k := range own.KeysFrom(0) {
		if k.Role == config.NoRole && source.Key(k.ID) == nil && d.fits(0) {
			d.Revoke = append(d.Revoke, k.ID.Token)
		}
	}
	if !own.KnowsEveryRevocation() { // it has no room for more
		return
	}
	for _, token := range source.Revoked() {
		if !own.HasRevoked(config.KeyID{Token: token}) && own.KeyWithToken(token) == nil && d.fits(0) {
			d.Revoke = append(d.Revoke, token)
		}
	}
}

// findKeys adds the access keys that the standby lacks, or has with other grants. Credentials are not copied.
// A key that the standby has revoked stays so, though the source has gone back, or was promoted without hearing of it.
func (d *differences) findKeys(source, own *config.Config) {
	for k := range source.KeysFrom(0) {
		if k.Role != config.NoRole || own.HasRevoked(k.ID) {
			continue
		}
		had := own.Key(k.ID)
		grants, ok := grantsAt(own, source, k)
		if ok && (had == nil || !slices.Equal(liveGrants(own, had), grants)) && d.fits(k.Bulk()) {
			key := *k
			key.Grants, key.Secret = grants, cmp.Or(k.Secret, d.oldestSecret)
			d.Keys = append(d.Keys, key)
		}
	}
}

func liveGrants(c *config.Config, k *config.Key) []config.Grant {
	return slices.DeleteFunc(slices.Clone(k.Grants), func(g config.Grant) bool { return c.Bucket(g.Bucket) == nil })
}

// grantsAt returns a key's grants under the standby's ids, unless one of its buckets has yet to be created there.
func grantsAt(own, source *config.Config, k *config.Key) (grants []config.Grant, ok bool) {
	for _, g := range k.Grants {
		b := source.Bucket(g.Bucket)
		if b == nil || b.Name == config.StandbyBucket {
			continue
		}
		copied := own.BucketNamed(b.Name)
		if !isCopy(copied, b) {
			return nil, false
		}
		grants = append(grants, config.Grant{Bucket: copied.ID, Right: g.Right})
	}
	slices.SortFunc(grants, func(a, b config.Grant) int { return cmp.Compare(a.Bucket, b.Bucket) })
	return grants, true
}
