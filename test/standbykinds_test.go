package test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/remote"
)

var (
	standbySeed   = flag.Uint64("standby-seed", 1, "of the changes that a standby must follow")
	standbyRounds = flag.Int("standby-rounds", 4, "of those changes")
)

// meddler makes every kind of change to a few keys.
type meddler struct {
	*site
	u           user
	rng         *rand.Rand
	bucket, key string
}

func (m *meddler) kinds() map[string]func() error {
	return map[string]func() error{
		"put":                    m.put,
		"put again":              m.put,
		"put the same bytes":     func() error { return m.u.put(m.bucket, m.key, []byte("same")) },
		"upload in parts":        m.upload,
		"copy":                   func() error { return m.u.copy(m.bucket, "0", m.key+"-copy") },
		"delete":                 func() error { return m.u.delete(m.bucket, m.key) },
		"tag a version":          func() error { return m.withAVersion(m.tag) },
		"remove a version":       func() error { return m.withAVersion(m.remove) },
		"rarely change the mode": func() error { return m.rarely(m.changeMode) },
		"rarely make it anew":    func() error { return m.rarely(m.remake) },
	}
}

func (m *meddler) rarely(change func() error) error {
	if m.rng.IntN(4) > 0 {
		return nil
	}
	return change()
}

func (m *meddler) put() error {
	n := m.rng.IntN(1 << 16)
	_, err := m.u.sdk.PutObject(m.u.ctx, &s3.PutObjectInput{
		Bucket: &m.bucket, Key: &m.key, Body: bytes.NewReader(content(n, n>>m.rng.IntN(18))),
		ContentType: new(fmt.Sprint("text/", n)), Metadata: map[string]string{"n": fmt.Sprint(n)}, Tagging: new("a=b"),
	})
	return err
}

func (m *meddler) upload() error {
	parts, err := m.u.sendParts(m.bucket, m.key, content(m.rng.IntN(1<<16), 20_000))
	if err != nil {
		return err
	}
	return m.u.complete(parts)
}

func (m *meddler) versions() (all []remote.Version) {
	for v, err := range m.inside.Versions(m.u.ctx, remote.Listing{Bucket: m.bucket}) {
		must(m.t, err)
		all = append(all, v)
	}
	return all
}

func (m *meddler) withAVersion(change func(remote.Version) error) error {
	all := m.versions()
	if len(all) == 0 {
		return nil
	}
	return change(all[m.rng.IntN(len(all))])
}

func (m *meddler) remove(v remote.Version) error { return m.u.removeVersion(m.bucket, v.Key, v.ID) }

func (m *meddler) tag(v remote.Version) error {
	if !v.IsFile() {
		return nil
	}
	tags := &types.Tagging{TagSet: []types.Tag{{Key: new("n"), Value: new(fmt.Sprint(m.rng.Uint32()))}}}
	_, err := m.u.sdk.PutObjectTagging(m.u.ctx,
		&s3.PutObjectTaggingInput{Bucket: &m.bucket, Key: &v.Key, VersionId: &v.ID, Tagging: tags})
	return err
}

func (m *meddler) changeMode() error {
	modes := types.BucketVersioningStatus("").Values()
	mode := &types.VersioningConfiguration{Status: modes[m.rng.IntN(len(modes))]}
	m.logf("versioning in %s is now %s", m.bucket, mode.Status)
	_, err := m.u.sdk.PutBucketVersioning(m.u.ctx,
		&s3.PutBucketVersioningInput{Bucket: &m.bucket, VersioningConfiguration: mode})
	return err
}

func (m *meddler) remake() (err error) {
	m.logf("making %s anew", m.bucket)
	for _, v := range m.versions() {
		err = errors.Join(err, m.remove(v))
	}
	return errors.Join(err, m.u.deleteBucket(m.bucket), m.u.createBucket(m.bucket))
}

// The sites are compared as soon as a resolved time passes the last change. In every other round the link is cut, so
// that the worker sees only the outcome of the changes.
func TestAResolvedTimeCoversEveryKindOfChange(t *testing.T) {
	const changes, keys = 60, 3
	share(t)
	east, west := startSites(t, smallSite(), smallSite())
	newScribes(east, west)
	west.startWorker(east)
	west.awaitCurrent()
	m := &meddler{site: east, u: east.user("s1"), rng: rand.New(rand.NewPCG(*standbySeed, 0))}
	kinds := slices.Sorted(maps.Keys(m.kinds()))
	for round := range *standbyRounds {
		east.logf("round %d of seed %d", round, *standbySeed)
		east.isCut.Store(round%2 == 1)
		for range changes {
			m.bucket, m.key = scribeBuckets()[m.rng.IntN(len(scribeBuckets()))], fmt.Sprint(m.rng.IntN(keys))
			kind := kinds[m.rng.IntN(len(kinds))]
			if err := m.kinds()[kind](); err != nil && (kind != "copy" || errorCode(err) != "NoSuchKey") {
				t.Fatalf("%s in %s: %v", kind, m.bucket, err)
			}
		}
		east.isCut.Store(false)
		expectEqual(east, west)
	}
}
