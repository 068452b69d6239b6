package sim

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// clients is what the users of a pair have done.
type clients struct {
	serial       history.Value
	acknowledged []savedFile
	// unsafe has each key and version that a call has begun to delete. The version is zero in a bucket without any.
	unsafe   []object.Read
	refusing map[*sim]time.Duration // since when a site's demotion has settled
}

// savedFile is an acknowledged put.
type savedFile struct {
	object.Read
	site         *sim
	origin       record.Ballot
	began, ended time.Duration
}

// request makes one random call. No standby may serve it (rule S1).
func (p *pair) request(s *sim) {
	target, began := object.Read{Bucket: filesBucket, Key: world.Pick(p.World, p.names...)}, s.clock()
	var err error
	switch kind := p.IntN(10); {
	case kind < 4:
		_, err = p.save(s, target.Key, world.Pick(p.World, 0, 100, 100, record.InlineLimit+1))
	case kind < 5, kind < 8 && !p.versioned:
		err = p.delete(s, target.Key)
	case kind < 8:
		target.Version = p.someVersion(s, target.Key)
		if target.Version.IsZero() {
			return
		}
		err = p.removeVersion(s, target)
	case kind < 9 && p.versioned && p.Chance(0.5):
		_ = setMode(s, world.Pick(p.World, record.Enabled, record.Suspended)) // either mode will do
		return
	default:
		target.Version = p.someVersion(s, target.Key)
		err = p.retag(s, target)
	}
	p.checkRefused(s, began, err)
}

func (p *pair) checkRefused(s *sim, began time.Duration, outcome error) {
	if since, refuses := p.refusing[s]; refuses && since < began && outcome == nil {
		s.failf(Standby, "a standby has served a client")
	}
}

func (p *pair) someVersion(s *sim, key string) (none record.VersionRef) {
	versions, _ := at(s, func(n *node) ([]object.Version, error) { return versionsOf(n.coord, key, 100) })
	if len(versions) == 0 || !p.versioned {
		return none
	}
	return world.Pick(p.World, versions[0], world.Pick(p.World, versions...)).Ref
}

func (p *pair) save(s *sim, key string, size int) (object.Read, error) {
	p.serial++
	value, began := p.serial, s.clock()
	saved, err := at(s, func(n *node) (f savedFile, err error) {
		f = savedFile{Read: object.Read{Bucket: filesBucket, Key: key}, site: s, began: began}
		w := object.Write{Bucket: filesBucket, Key: key, Size: int64(size), Made: &f.Version}
		w.Body = blob.From(bytes.NewReader(content(value, 0, size)))
		f.origin, err = store(n.coord, access.Caller{}, w, record.Meta{ETag: etag(value)})
		return f, err
	})
	p.Logf("site %d: put %s %s as %v: %v", slices.Index(p.sites, s), key, etag(value), saved.Version, err)
	saved.ended = s.clock()
	if err == nil {
		p.acknowledged = append(p.acknowledged, saved)
	}
	return saved.Read, err
}

func store(on *session, c access.Caller, w object.Write, meta record.Meta) (record.Ballot, error) {
	staged, err := on.Service.Stage(c, w)
	if err != nil {
		return record.Ballot{}, err
	}
	defer staged.Close()
	return staged.Commit(meta)
}

func (p *pair) delete(s *sim, key string) error {
	p.unsafe = append(p.unsafe, object.Read{Bucket: filesBucket, Key: key})
	_, err := at(s, func(n *node) (record.Ballot, error) {
		return store(n.coord, access.Caller{}, object.Write{Bucket: filesBucket, Key: key}, record.Meta{})
	})
	p.Logf("site %d: delete %s: %v", slices.Index(p.sites, s), key, err)
	return err
}

func (p *pair) removeVersion(s *sim, v object.Read) error {
	p.unsafe = append(p.unsafe, v)
	_, err := at(s, func(n *node) (bool, error) {
		return n.coord.RemoveVersion(access.Caller{}, object.Removal{Bucket: v.Bucket, Key: v.Key, Version: v.Version})
	})
	p.Logf("site %d: remove %s %v: %v", slices.Index(p.sites, s), v.Key, v.Version, err)
	return err
}

func (p *pair) retag(s *sim, v object.Read) error {
	p.serial++
	tags := record.Tags(fmt.Sprintf("n=%d", p.serial))
	_, err := at(s, func(n *node) (record.VersionRef, error) { return n.coord.SetTags(access.Caller{}, v, tags) })
	p.Logf("site %d: tag %s %v with %s: %v", slices.Index(p.sites, s), v.Key, v.Version, tags, err)
	return err
}

// checkHas fails the run if the standby lacks a file that its source has acknowledged, and nobody has deleted.
func (f *following) checkHas(w savedFile) error {
	if w.site != f.from || w.began < f.began {
		return nil
	}
	found, err := at(f.to, func(n *node) (*object.Original, error) {
		return n.coord.ReadOriginal(asWorker(), w.Read, api.Trust{})
	})
	if err != nil || f.stopped || slices.Contains(f.pair.unsafe, w.Read) {
		return err
	}
	f.to.reachIf(standbyChecked, f.pair.storming)
	if !found.HasVersion() || found.Source().Origin.Date() < w.origin.Date() {
		f.to.failf(Standby, "the standby lacks %s %v, which was acknowledged as %v", w.Key, w.Version, w.origin)
	}
	return nil
}

// versionsOf lists a key in pages, by the ids that clients see.
func versionsOf(on *session, key string, limit int) (versions []object.Version, _ error) {
	q := object.VersionSelection{Selection: coord.Selection{Prefix: key, From: key, Limit: limit}}
	for {
		page, err := on.ListVersions(asWorker(), filesBucket, q)
		versions = append(versions, page.Versions...)
		if err != nil || !page.More {
			return versions, err
		}
		q.Below = versions[len(versions)-1].Place
	}
}

// view describes every version of a site, as it is listed and as it is read by its id.
func (p *pair) view(s *sim) (lines []string) {
	for _, key := range p.names {
		var versions []object.Version
		for _, limit := range []int{3, api.MostVersionsListed} { // a marker would hide a version that is out of order
			p.insist(func() (err error) {
				versions, err = at(s, func(n *node) ([]object.Version, error) { return versionsOf(n.coord, key, limit) })
				return err
			})
			lines = append(lines, fmt.Sprintf("%s has %d versions", key, len(versions)))
		}
		for _, v := range versions {
			p.insist(func() error {
				line, err := at(s, func(n *node) (string, error) { return p.describeVersion(n.coord, &v) })
				if err == nil {
					lines = append(lines, line)
				}
				return err
			})
		}
	}
	return lines
}

func (p *pair) describeVersion(on *session, v *object.Version) (string, error) {
	line := fmt.Sprintf("%s %v %s at %d", v.Name, v.Ref, v.Record.Meta.ETag, v.Record.Meta.Modified)
	file, err := on.Service.Read(asWorker(), object.Read{Bucket: filesBucket, Key: v.Name, Version: v.Ref, ToOpen: true})
	if errors.Is(err, object.ErrNoSuchKey) || errors.Is(err, object.ErrNoSuchVersion) {
		return fmt.Sprint(line, ": ", err), nil
	} else if err != nil {
		return "", err
	}
	line += fmt.Sprint(" ", file.Meta.Tags(), " hold ", file.Meta.Lock().Hold)
	body, err := bytesOf(file)
	return fmt.Sprintf("%s: %x", line, crc32.ChecksumIEEE(body)), err
}

// collector takes a file's bytes.
type collector struct{ bytes.Buffer }

func (*collector) KeepingUp() bool { return true }
func (*collector) CatchUp() error  { return nil }

func bytesOf(file *object.File) ([]byte, error) {
	var got collector
	stream, err := file.Open(0, file.Size, false)
	if err == nil && stream != nil {
		_, err = stream.SendTo(&got)
	}
	return got.Bytes(), err
}
