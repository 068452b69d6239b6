package standby

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

const (
	// StrandedBucket is an ordinary bucket of the promoted site.
	StrandedBucket = "baton-stranded"

	rescuesAtOnce = 8 // in each partition
	rescuePart    = 8 << 20
	// These are S3's limits.
	mostParts, longestKey = 10_000, 1024
)

// Stranded says where the files are that only the former primary had. Each is named Prefix + BUCKET/KEY, with
// "?versionId=ID" if it was not the current version. An empty file that ends in "?deleted" stands for a delete.
type Stranded struct {
	Files  int    `json:"stranded"`
	Bucket string `json:"bucket"`
	Prefix string `json:"prefix"`
	// Revoked has the access keys that only the former primary has revoked.
	Revoked []string `json:"revoked"`
}

// Rejoin makes To, the former primary, a standby of From, which was promoted without it (rule S9). No worker follows
// into To until each file that From may never have had is in From's StrandedBucket.
func (p Pair) Rejoin(ctx context.Context, say func(string)) (*Stranded, error) {
	from, to, err := p.configs(ctx)
	if err != nil {
		return nil, err
	}
	var followed, led pairing
	_, fromErr := p.From.load(ctx, pairingFile, &followed)
	if remote.IsLost(fromErr) { // everything is then compared
		fromErr = nil
	}
	_, toErr := p.To.load(ctx, pairingFile, &led)
	paired, err := p.isPaired(ctx, from, to)
	switch err := cmp.Or(fromErr, toErr, err); {
	case err != nil:
		return nil, err
	case from.Site.Standby:
		return nil, fmt.Errorf("%s is a standby: give the promoted site as --from", p.From.Name)
	case from.Site.Source.Cluster != to.Cluster.Random && led.Source != from.Cluster.Random:
		return nil, fmt.Errorf("neither of %s and %s has been the other's standby", p.From.Name, p.To.Name)
	}
	say("demoting " + p.To.Name)
	if to, err = p.To.demote(ctx, to, from); err != nil {
		return nil, err
	}
	r := &rescue{old: p.To, promoted: p.From, demoted: to, prefix: fmt.Sprint(to.Site.RoleAt, "/")}
	if !paired {
		if isShared(from, from.BucketNamed(StrandedBucket)) {
			return nil, fmt.Errorf("every team's stranded files would go to the bucket %s of %s, "+
				"which is public or granted to a key: end that first", StrandedBucket, p.From.Name)
		}
		say("looking for stranded files")
		var places [partitions]saved // with no checkpoint, everything is compared
		if followed.Source == to.Cluster.Random {
			if places, err = p.From.loadPartitions(ctx, followed.Term); remote.IsLost(err) {
				places = [partitions]saved{}
			} else if err != nil {
				return nil, err
			}
		}
		if err := r.run(ctx, places, from); err != nil {
			return nil, err
		}
		if r.strandsLock.Load() { // to the old site, the other has then gone back (rule K5)
			if err := p.To.Admin.AcceptBreak(to, from); err != nil {
				return nil, p.To.failure(err)
			}
		}
		if err := p.release(ctx, to, from); err != nil {
			return nil, err
		}
	}
	return r.outcome(ctx, from)
}

func isShared(c *config.Config, b *config.Bucket) bool {
	if b == nil {
		return false
	}
	for k := range c.KeysFrom(0) {
		if slices.ContainsFunc(k.Grants, func(g config.Grant) bool { return g.Bucket == b.ID }) {
			return true
		}
	}
	return b.Policy != nil
}

// rescue copies the stranded files of one demotion.
type rescue struct {
	old, promoted *Site
	demoted       *config.Config // the old site's
	intact        bool           // the old site's history has no break
	promotedAt    config.Time    // zero before format 6
	prefix        string
	// lost has the files and versions whose bytes the promoted site has lost.
	lost         map[api.File]bool
	createBucket func() error
	// strandsLock is set by a lock in force that the promoted site lacks.
	strandsLock atomic.Bool
}

func (r *rescue) run(ctx context.Context, places [partitions]saved, promoted *config.Config) error {
	r.intact, r.promotedAt = promoted.Site.Trusts(r.demoted), promoted.Site.PromotedAt
	r.createBucket = sync.OnceValue(func() error { return r.promoted.Store.CreateBucket(ctx, StrandedBucket) })
	if err := r.rescueLost(ctx, promoted); err != nil {
		return err
	}
	return eachPartition(ctx, func(ctx context.Context, part int) error {
		place := places[part]
		if place.under(promoted).Drained == r.demoted.Site.RoleAt { // a switch was interrupted, and nothing is stranded
			return nil
		}
		if err := r.noteDeletedBuckets(ctx, promoted, part, place.Sent); err != nil {
			return err
		}
		if place.Unnamed > 0 || place.Breaks.Open || place.Breaks.Standby != promoted.Site.BrokenAt {
			place.Checkpoint = nil
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(rescuesAtOnce)
		err := r.suspects(ctx, part, place, func(id record.BucketID, key string) {
			if b := r.demoted.Bucket(id); b != nil && b.Name != config.StandbyBucket {
				group.Go(func() error { return r.rescueKey(ctx, b, key) })
			}
		})
		return cmp.Or(group.Wait(), err)
	})
}

// rescueLost saves the files whose bytes the promoted site has lost. No hint names those, and they look whole.
func (r *rescue) rescueLost(ctx context.Context, promoted *config.Config) error {
	lost, err := r.promoted.lostFiles(ctx, promoted)
	if err != nil {
		return err
	}
	r.lost = make(map[api.File]bool, len(lost))
	for _, f := range lost {
		r.lost[f] = true
	}
	for _, f := range slices.CompactFunc(lost, func(a, b api.File) bool { return a.Bucket == b.Bucket && a.Key == b.Key }) {
		if b := r.demoted.BucketNamed(f.Bucket); b != nil && !b.IsForWorkers() {
			if err := r.rescueKey(ctx, b, f.Key); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteDeletedBuckets takes one share of the buckets that the promoted site had as a standby, and that the old site has
// deleted. The feed no longer has their names. followedUntil is the time of the workers' last pass.
func (r *rescue) noteDeletedBuckets(ctx context.Context, promoted *config.Config, part int, followedUntil time.Time) error {
	for b := range promoted.Buckets() {
		old, wasShared := r.demoted.BucketNamed(b.Name), b.CopyOf != 0 || b.Created.Std().Before(followedUntil)
		isDeleted := r.demoted.HasRemoved(config.WholeBucket, b.Name) && old == nil || old != nil && old.Identity() != b.Identity()
		if int(b.ID%partitions) != part || b.IsForWorkers() || !wasShared || !isDeleted {
			continue
		}
		for page, err := range r.promoted.Store.Pages(ctx, remote.Listing{Bucket: b.Name}) {
			if err != nil && !remote.HasCode(err, "NoSuchBucket") {
				return r.promoted.failure(err)
			}
			for _, f := range page {
				if err := r.noteDelete(ctx, b.Name, f.Key); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// suspects yields each key that a partition owed, or that has changed since its checkpoint.
func (r *rescue) suspects(ctx context.Context, part int, place saved, yield func(record.BucketID, string)) error {
	for _, f := range place.Files {
		yield(f.Bucket, f.Key)
	}
	var listings []api.Resync
	for _, l := range place.Listings {
		listings = append(listings, l.Resync)
	}
	// Sent is only a mark here, which the servers hand back once these passes have resolved every route.
	pass := api.Pass{Follow: followOf(part), Checkpoint: place.Checkpoint}
	pass.Sent = later(now(), place.Sent).Add(time.Second).Truncate(time.Second)
	for resolved := false; !resolved; {
		passed, err := r.old.Store.Pass(ctx, pass)
		if remote.HasCode(err, "InvalidCheckpoint") && pass.Checkpoint != nil {
			pass.Checkpoint = nil
			continue
		} else if err != nil {
			return r.old.failure(err)
		}
		for _, c := range passed.Changes {
			yield(c.Bucket, c.Key)
		}
		for _, keys := range passed.Resync {
			listings = append(listings, api.Resync{Range: keys})
		}
		pass.Checkpoint, resolved = passed.Checkpoint, passed.Resolved.Equal(pass.Sent)
		if !resolved && !passed.More {
			pause(ctx, passEvery)
		}
	}
	for _, l := range listings {
		for more := r.demoted.Bucket(l.Range.Bucket) != nil; more; more = len(l.From) > 0 {
			page, err := r.old.Store.Resync(ctx, l)
			if err != nil {
				return r.old.failure(err)
			}
			for _, f := range page.Files {
				yield(f.Bucket, f.Key)
			}
			l.From = page.Next
		}
	}
	return nil
}

// rescueKey also saves a file that the promoted site had, and has replaced since. Nothing shows that it had it.
func (r *rescue) rescueKey(ctx context.Context, b *config.Bucket, key string) error {
	rescue := r.rescueVersions
	if b.Versioning == record.Unversioned {
		rescue = r.rescueFile
	}
	if err := rescue(ctx, b.Name, key); err != nil {
		return fmt.Errorf("saving %q of the bucket %s: %w", key, b.Name, err)
	}
	return nil
}

func (r *rescue) rescueFile(ctx context.Context, bucket, key string) error {
	old, err := r.old.Store.Head(ctx, bucket, key)
	if err != nil {
		return r.old.failure(err)
	}
	has, err := r.promoted.Store.Head(ctx, bucket, key)
	sameHeaders := maps.EqualFunc(old.Headers(remote.IsStored), has.Headers(remote.IsStored), slices.Equal)
	switch {
	case err != nil || has.HasBytesOf(old.Look) && sameHeaders && !r.lost[api.File{Bucket: bucket, Key: key}]:
		return r.promoted.failure(err)
	case old.Exists():
		return r.save(ctx, remote.Read{Bucket: bucket, Key: key}, "")
	case has.Exists():
		return r.noteDelete(ctx, bucket, key)
	}
	return nil
}

func (r *rescue) rescueVersions(ctx context.Context, bucket, key string) error {
	has := map[string]remote.Version{}
	if err := r.promoted.eachVersion(ctx, bucket, key, func(v remote.Version) error {
		file := api.File{Bucket: bucket, Key: key}
		if isLost := v.IsLatest && r.lost[file] || r.lost[api.File{Bucket: bucket, Key: key, Version: v.ID}]; !isLost {
			has[v.ID] = v
		}
		return nil
	}); err != nil {
		return err
	}
	return r.old.eachVersion(ctx, bucket, key, func(v remote.Version) error {
		file := remote.Read{Bucket: bucket, Key: key, Version: v.ID}
		if theirs := has[v.ID].BatonLock; theirs.Join(v.BatonLock, r.demoted.Calendar.Moment()) != theirs {
			r.strandsLock.Store(true)
		}
		switch theirs, known := has[v.ID]; {
		case !v.IsFile() && v.IsLatest && (!known || theirs.IsFile()): // a null marker has the id of the file that it replaced
			return r.noteDelete(ctx, bucket, key)
		case !v.IsFile() || known && theirs.Look() == v.Look():
			return nil
		case v.IsLatest:
			return r.save(ctx, file, "")
		}
		return r.save(ctx, file, "?versionId="+v.ID)
	})
}

func (s *Site) eachVersion(ctx context.Context, bucket, key string, do func(remote.Version) error) error {
	for v, err := range s.Store.Versions(ctx, remote.Listing{Bucket: bucket, Prefix: key}) {
		if err != nil && !remote.HasCode(err, "NoSuchBucket") {
			return s.failure(err)
		}
		if v.Key != key {
			break
		}
		if err := do(v); err != nil {
			return err
		}
	}
	return nil
}

// nameOf doubles a key's own question marks, so that none is taken for a suffix. A name that would be too long for a
// key ends with its hash.
func (r *rescue) nameOf(bucket, key, suffix string) string {
	name := r.prefix + bucket + "/" + strings.ReplaceAll(key, "?", "??") + suffix
	if len(name) <= longestKey {
		return name
	}
	end := fmt.Sprintf("~%x", sha256.Sum256([]byte(name)))
	return strings.ToValidUTF8(name[:longestKey-len(end)], "") + end
}

func (r *rescue) save(ctx context.Context, read remote.Read, suffix string) error {
	file, err := r.old.Store.Get(ctx, read)
	if remote.IsLost(err) { // nothing is left to save
		return nil
	} else if err != nil {
		return r.old.failure(err)
	}
	defer file.Close()
	return r.write(ctx, r.nameOf(read.Bucket, read.Key, suffix), file.Headers(remote.IsStored), file, file.Size)
}

// noteDelete passes over a file that a client has saved since the promotion, which the old site has never had.
// It keeps to rule S4: after a break, only a tombstone or a delete marker that is later than the file shows a delete.
func (r *rescue) noteDelete(ctx context.Context, bucket, key string) error {
	has, err := r.promoted.recordOf(ctx, bucket, key)
	if err != nil || has.Live && has.From == nil && config.Time(has.Source().Origin.Date()) >= r.promotedAt {
		return err
	}
	if !r.intact {
		old, err := r.old.recordOf(ctx, bucket, key)
		if err != nil || old.Live || !has.Source().Before(old.Source()) {
			return err
		}
	}
	return r.write(ctx, r.nameOf(bucket, key, "?deleted"), nil, http.NoBody, 0)
}

func (s *Site) recordOf(ctx context.Context, bucket, key string) (*record.Record, error) {
	original, err := s.Store.Original(ctx, remote.OriginalOf{Bucket: bucket, Key: key, NoBody: true})
	if err != nil {
		return nil, s.failure(err)
	}
	return &original.Record, original.Close()
}

func (r *rescue) write(ctx context.Context, name string, header http.Header, file io.Reader, left int64) error {
	if err := r.createBucket(); err != nil {
		return r.promoted.failure(err)
	}
	w := remote.Write{Bucket: StrandedBucket, Key: name, Header: header}
	buffer := make([]byte, min(left, max(rescuePart, left/mostParts+1)))
	next := func(send func(context.Context, remote.Payload, http.Header) error) error {
		part := buffer[:min(left, int64(len(buffer)))]
		if _, err := io.ReadFull(file, part); err != nil {
			return r.old.failure(err)
		}
		left -= int64(len(part))
		sum := md5.Sum(part)
		digests := http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(sum[:])}}
		return r.promoted.failure(send(ctx, bytes.NewReader(part), digests))
	}
	if left <= rescuePart {
		return next(func(ctx context.Context, body remote.Payload, digests http.Header) error {
			_, err := r.promoted.Store.Put(ctx, w, body, digests)
			return err
		})
	}
	upload, err := r.promoted.Store.Begin(ctx, w)
	if err != nil {
		return r.promoted.failure(err)
	}
	for left > 0 && err == nil {
		err = next(upload.Send)
	}
	if err == nil {
		_, err = upload.Complete(ctx)
	}
	if err != nil {
		upload.Abort(ctx)
	}
	return err
}

// outcome goes by a listing, so it includes what an interrupted run has saved.
func (r *rescue) outcome(ctx context.Context, promoted *config.Config) (*Stranded, error) {
	stranded := &Stranded{Bucket: StrandedBucket, Prefix: r.prefix, Revoked: revokedOnlyAt(r.demoted, promoted)}
	for page, err := range r.promoted.Store.Pages(ctx, remote.Listing{Bucket: StrandedBucket, Prefix: r.prefix}) {
		if err != nil && !remote.HasCode(err, "NoSuchBucket") {
			return nil, r.promoted.failure(err)
		}
		stranded.Files += len(page)
	}
	return stranded, nil
}
