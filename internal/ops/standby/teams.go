package standby

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"reflect"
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
	// EndedRestores are the source's buckets whose copies keep a restore's mark until they have its versions.
	EndedRestores []record.BucketID
	// Unsettled are the source's buckets that are not among Copies.
	Unsettled []record.BucketID
	// Whole says that the standby has the teams of Source but for those marks, and no others.
	// Carried says the same, but for the buckets that are Gone or Unsettled.
	Whole, Carried bool
	// Break is that of the source's history (rule S4). While it is Broken, Kept has the buckets that would be Gone.
	Break config.Break
	Kept  []*config.Bucket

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
		pointIsDue := own.Site.Source.Version < source.Site.TeamsAt || !own.Site.SourceLed || page.Reign != 0 ||
			own.Site.Source.Version < source.Version && time.Since(t.noted) >= pointEvery
		if wentBack := !source.Continues(own.Site.Source); wentBack || t.Break == config.Broken && !own.Site.SawBreak {
			return t, p.To.carryBreak(source, own)
		}
		if page.bytes == 0 && !pointIsDue || round > teamsRounds {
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
		if last.Carried {
			return last, nil
		}
	}
}

// carryBreak records a break. Of a config that may have gone back, it carries only what has taken rights away.
func (s *Site) carryBreak(source, own *config.Config) error {
	d := &differences{CarriedTeams: orderFor(source, own)}
	d.Broken = true
	d.findRevocations(source, own)
	d.findEndedPolicies(source, own)
	if own.Site.SawBreak && d.bytes == 0 && d.Reign == 0 {
		return nil
	}
	return s.failure(s.Admin.CarryTeams(&d.CarriedTeams))
}

// orderFor begins an order with what the standby lacks of its source's reign and calendar (rule S10).
func orderFor(source, own *config.Config) api.CarriedTeams {
	order := api.CarriedTeams{Base: own.Site, Source: source.Point()}
	if own.Site.SourceReign < source.Site.Reign {
		order.Reign = source.Site.Reign
	}
	if own.KeepsSourcesCalendar() && !reflect.DeepEqual(own.Calendar, source.Calendar) {
		order.Calendar = source.Calendar
	}
	return order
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
	d := &differences{CarriedTeams: orderFor(source, own), oldestSecret: oldestSecret}
	n := &teams{Source: source, Standby: own, Copies: t.Copies, Break: t.nextBreak(source, own), noted: t.noted}
	isBroken := n.Break == config.Broken
	// Until the standby has noted a point after the source's last change, a paused worker could still undo that.
	isFenced := own.Site.Source.Version >= source.Site.TeamsAt
	if t.Whole && !isBroken && t.Source.Site.TeamsAt == source.Site.TeamsAt && sameTeams(t.Standby, own) {
		n.Whole, n.Carried, n.EndedRestores = isFenced, isFenced, t.EndedRestores
		return n, d
	}
	d.findRevocations(source, own)
	d.findLostKeys(source, own)
	n.matchBuckets(d)
	d.findKeys(source, own)
	if isBroken {
		n.Kept, n.Gone = n.Gone, nil
	}
	n.Carried = !isBroken && isFenced && d.bytes == 0
	n.Whole = n.Carried && len(n.Unsettled)+len(n.Gone) == 0
	return n, d
}

// nextBreak also goes by the source's last config, which may be seconds later than the point that the standby has noted.
func (t *teams) nextBreak(source, own *config.Config) config.Break {
	found := own.Site.BreakOf(source)
	wentBack := t.Source != nil && t.Standby.Site.AcceptedAt == own.Site.AcceptedAt &&
		t.Source.Version > own.Site.Source.Version && !source.Continues(t.Source.Point())
	if wentBack {
		return config.Broken
	}
	return found
}

// mayCarry reports whether one of the source's buckets can still reach the standby during a break.
func (t *teams) mayCarry(id record.BucketID) bool {
	if !t.Source.Continues(t.Standby.Site.Source) {
		return false
	}
	b := t.Source.Bucket(id)
	if b == nil {
		return id > t.Source.LastBucket
	}
	own := t.Standby.BucketNamed(b.Name)
	return own == nil || isCopy(own, b)
}

// sameTeams reports whether a later config of a standby has the teams of an earlier one, from the same history.
func sameTeams(earlier, later *config.Config) bool {
	a, b := earlier.Site, later.Site
	return a.TeamsAt == b.TeamsAt && a.AcceptedAt == b.AcceptedAt && later.HasMarksOf(earlier.Point())
}

// isCopy reports whether a standby's bucket is, or can become, equal to the source's. Either may be nil.
// Versioning cannot be turned off, so a bucket is made anew if the source has lost the change that turned it on.
// One with object lock cannot be, so it keeps its versioning (rule K5).
func isCopy(own, source *config.Bucket) bool {
	if own == nil || source == nil || own.Identity() != source.Identity() {
		return false
	}
	return source.Versioning != record.Unversioned || own.Versioning == record.Unversioned || own.Locks
}

// carriedOptions encodes a bucket's. They include a restore's mark, so that it goes on at whichever site serves.
func carriedOptions(b *config.Bucket) []byte {
	encoded, _ := b.Options.MarshalMsg(nil) // they have been decoded from a config
	return encoded
}

// removalsToCarry returns nil unless a restore has created the bucket. Its snapshot's settings can then be imported
// at either site, which must know the same removals.
func (t *teams) removalsToCarry(b *config.Bucket) []config.Removable {
	if b.Snapshot == "" || !t.Standby.RecordsRemovals() {
		return nil
	}
	return t.Source.RemovalsOf(b.Name)
}

// matchBuckets fills in Copies, Unsettled, Gone and EndedRestores.
func (t *teams) matchBuckets(d *differences) {
	t.Copies = map[record.BucketID]*config.Bucket{}
	for b := range t.Source.Buckets() {
		if b.Name == config.StandbyBucket {
			continue
		}
		copied := t.Standby.BucketNamed(b.Name)
		matches := isCopy(copied, b)
		if matches && t.awaitsVersions(b, copied) {
			b, t.EndedRestores = stillRestoring(b), append(t.EndedRestores, b.ID)
		}
		if matches && copied.Locks && !b.Locks { // the source has gone back, and object lock never ends
			b = new(*b)
			b.Locks, b.Versioning = true, record.Enabled
		}
		options := carriedOptions(b)
		removed := t.removalsToCarry(b)
		lacksRemovals := removed != nil && !slices.Equal(removed, t.Standby.RemovalsOf(b.Name))
		differs := copied == nil || matches && (lacksRemovals || !bytes.Equal(carriedOptions(copied), options))
		if differs && d.fits(len(options)) {
			carried := api.CarriedBucket{Name: b.Name, Identity: b.Identity(), Options: options, Removed: removed}
			d.Buckets = append(d.Buckets, carried)
		}
		if matches && copied.Versioning == b.Versioning && t.Standby.ModeHasSettled(copied, t.Standby.Version) {
			t.Copies[b.ID] = copied
		} else {
			t.Unsettled = append(t.Unsettled, b.ID)
		}
	}
	for b := range t.Standby.Buckets() {
		if b.Name != config.StandbyBucket && !isCopy(b, t.Source.BucketNamed(b.Name)) && !t.keepsLocked(b) {
			t.Gone = append(t.Gone, b)
		}
	}
}

// keepsLocked reports whether the source has lost a bucket with object lock, and not deleted it. The standby then leaves
// it as it is (rule K5).
func (t *teams) keepsLocked(b *config.Bucket) bool {
	isLost := t.Source.BucketNamed(b.Name) == nil && t.Source.RecordsRemovals() && !t.Source.HasRemoved(config.WholeBucket, b.Name)
	return b.Locks && isLost && t.Break != config.Broken
}

// findRevocations comes first, so that nothing holds up a revocation.
func (d *differences) findRevocations(source, own *config.Config) {
	for k := range own.KeysFrom(0) {
		if k.Role == config.NoRole && source.HasRevoked(k.ID) && source.Key(k.ID) == nil && d.fits(0) {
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

// findLostKeys drops the keys that the source lacks with no revocation. An import may yet bring them back there.
func (d *differences) findLostKeys(source, own *config.Config) {
	for k := range own.KeysFrom(0) {
		if k.Role == config.NoRole && source.Key(k.ID) == nil && !source.HasRevoked(k.ID) && d.fits(0) {
			d.Drop = append(d.Drop, k.ID)
		}
	}
}

// findEndedPolicies changes nothing of a bucket but a policy that the source has removed.
func (d *differences) findEndedPolicies(source, own *config.Config) {
	for b := range own.Buckets() {
		if b.Policy == nil || !source.HasRemoved(config.ItsPolicy, b.Name) {
			continue
		}
		private := *b
		private.Policy = nil
		theirs, options := source.BucketNamed(b.Name), carriedOptions(&private)
		if isCopy(b, theirs) && theirs.Policy == nil && d.fits(len(options)) {
			d.Buckets = append(d.Buckets, api.CarriedBucket{Name: b.Name, Identity: b.Identity(), Options: options})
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
