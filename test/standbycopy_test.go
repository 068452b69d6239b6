package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// putEveryKind returns the keys of files that are kept in each of the ways that there are.
func (s *site) putEveryKind(bucket string) (keys []string) {
	t, u := s.t, s.user("s1")
	for _, size := range []int{0, 100, 20_000, 5<<20 + 1} {
		key := fmt.Sprint("a b+é/", size)
		_, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{
			Bucket: &bucket, Key: &key, Body: bytes.NewReader(content(size, size)), Tagging: aws.String("state=draft"),
			ChecksumAlgorithm: types.ChecksumAlgorithmSha256, Metadata: map[string]string{"author": "ann"},
		})
		must(t, err)
		keys = append(keys, key)
	}
	for key, last := range map[string]int{"parts": 1000, "empty last part": 0} {
		up, err := u.createUpload(bucket, key, types.ChecksumAlgorithmCrc32, "")
		must(t, err)
		must(t, errors.Join(u.sendPart(up, content(1, minPart)), u.sendPart(up, content(2, last)), u.complete(up)))
		keys = append(keys, key)
	}
	return keys
}

// appearance is all that a client sees of a file.
func (s *site) appearance(bucket, key string) []any {
	t, u := s.t, s.user("s2")
	tags, err := u.sdk.GetObjectTagging(u.ctx, &s3.GetObjectTaggingInput{Bucket: &bucket, Key: &key})
	must(t, err)
	parts, err := u.sdk.GetObjectAttributes(u.ctx, &s3.GetObjectAttributesInput{
		Bucket: &bucket, Key: &key, ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesObjectParts},
	})
	must(t, err)
	return []any{u.describe(t, bucket, key, nil), tags.TagSet, parts.ObjectParts}
}

func (s *site) expectRefusal(method, path, code string) {
	s.t.Helper()
	if _, answer := send(s.signed("s1", method, path, http.NoBody)); !strings.Contains(answer, code) {
		s.t.Errorf("%s answers %s %s with %q, want %s", s.name, method, path, answer, code)
	}
}

// pausedCopy is a worker that has reserved a key and read the source.
type pausedCopy struct {
	to       *site
	key      string
	slot     *remote.Slot
	original *remote.Original
	content  []byte
}

func (s *site) pauseCopy(from *site, key string, trust api.Trust) pausedCopy {
	slot, err := s.inside.ReserveCopy(s.t.Context(), "ink", key)
	must(s.t, err)
	original, err := from.inside.Original(s.t.Context(), remote.OriginalOf{Bucket: "ink", Key: key, Trust: trust})
	must(s.t, err)
	defer original.Close()
	content, err := io.ReadAll(original)
	must(s.t, err)
	return pausedCopy{s, key, slot, original, content}
}

func (c pausedCopy) resume() error {
	file := remote.Write{Bucket: "ink", Key: c.key}
	return c.to.inside.WriteCopy(c.to.t.Context(), file, c.slot, &c.original.Record, bytes.NewReader(c.content))
}

func (c pausedCopy) expectRefusal(after string) {
	c.to.t.Helper()
	if err := c.resume(); !remote.IsRefusedSwap(err) {
		c.to.t.Errorf("a copy that was reserved before %s ends with %v", after, err)
	}
}

// copyPartsAcrossAWindow sends each part from a download of its own.
func (s *site) copyPartsAcrossAWindow(from *site, key string) {
	t, ctx := s.t, s.t.Context()
	first := s.pauseCopy(from, key, api.Trust{})
	file, rest := &first.original.Record, first.original.Of
	up, err := s.inside.Begin(ctx, remote.Write{Bucket: "ink", Key: key})
	must(t, err)
	for _, part := range file.Manifest.Parts {
		if err := up.CompleteCopy(ctx, first.slot, file); !remote.HasCode(err, "BadDigest") {
			t.Errorf("a copy that lacks a part ends with %v", err)
		}
		download, err := from.inside.Original(ctx, rest)
		must(t, err)
		content, err := io.ReadAll(download)
		must(t, errors.Join(err, download.Close()))
		must(t, up.Send(ctx, bytes.NewReader(content[:part.Blob.Size]), nil))
		rest.Offset += part.Blob.Size
	}
	s.renew(first.slot.Bucket)
	if err := up.CompleteCopy(ctx, first.slot, file); !remote.IsRefusedSwap(err) {
		t.Errorf("parts that were reserved before a new window end with %v", err)
	}
	s.eventually(func() error { return up.CompleteCopy(ctx, s.pauseCopy(from, key, api.Trust{}).slot, file) })
}

func TestACopyLooksLikeItsOriginalAndAStaleOrDamagedOneIsRefused(t *testing.T) {
	share(t)
	east, west := startSites(t, local.Options{Servers: 3}, local.Options{Servers: 3})
	u := east.user("s1")
	must(t, u.createBucket("ink"))
	keys := east.putEveryKind("ink")
	worker := west.startWorker(east)
	west.awaitCurrent()
	worker.signal(syscall.SIGTERM)
	worker.awaitEnd()

	west.expectRefusal(http.MethodGet, "ink/parts", extension.StandbyCode)
	west.expectRefusal(http.MethodDelete, "ink/parts", extension.StandbyCode)
	east.expectRefusal(http.MethodGet, "ink/parts?"+extension.CopyParam, "AccessDenied")
	east.expectRefusal(http.MethodPut, config.StandbyBucket, "InvalidBucketName")
	if _, err := east.inside.ReserveCopy(t.Context(), "ink", "parts"); !remote.HasCode(err, extension.PrimaryCode) {
		t.Errorf("a primary answers the reservation of a copy with %v", err)
	}

	history, err := east.operator.Config()
	must(t, err)
	trust, another := api.Trust{Point: history.Point()}, api.Trust{Point: history.Point()}
	another.Point.Hash[0]++
	must(t, u.put("ink", "brief", []byte("text")))
	stale := west.pauseCopy(east, "brief", another)
	same(t, "the bucket's identity", stale.original.Identity, fmt.Sprint(int64(history.BucketNamed("ink").Created)))
	damaged := stale
	damaged.content = []byte("test")
	if err := damaged.resume(); !remote.HasCode(err, "BadDigest") {
		t.Errorf("a damaged copy ends with %v", err)
	}
	must(t, u.delete("ink", "brief"))
	deletion := west.pauseCopy(east, "brief", trust)
	same(t, "whose history is intact", []bool{stale.original.Intact, deletion.original.Intact}, []bool{false, true})
	west.eventually(func() error { return west.pauseCopy(east, "brief", trust).resume() }) // a window may come between
	stale.expectRefusal("a delete")

	must(t, u.put("ink", "late", []byte("text")))
	stale = west.pauseCopy(east, "late", trust)
	west.renew(stale.slot.Bucket)
	stale.expectRefusal("a new window")
	west.expectFile("ink", "brief", "")
	west.expectFile("ink", "late", "")
	west.copyPartsAcrossAWindow(east, "parts")

	_, err = u.sdk.DeleteObjectTagging(u.ctx, &s3.DeleteObjectTaggingInput{Bucket: aws.String("ink"), Key: &keys[1]})
	must(t, err)
	want := map[string][]any{}
	for _, key := range keys {
		want[key] = east.appearance("ink", key)
	}
	west.startWorker(east)
	west.awaitCurrent()
	_, err = askStandby[any](t.Context(), "switch", "--from", east.File, "--to", west.File)
	must(t, err)
	west.eventually(func() error { return west.user("s2").expect("ink", "late", []byte("text")) })
	for _, key := range keys {
		same(t, key, west.appearance("ink", key), want[key])
	}
}

// renew returns once a new window is the bucket's floor.
func (s *site) renew(bucket record.BucketID) {
	isFloor, err := s.operator.Renew(bucket)
	must(s.t, err)
	_, err = s.operator.AwaitConfig(s.t.Context(), isFloor)
	must(s.t, err)
}

func (s *site) readInside(file remote.Read) ([]byte, error) {
	download, err := s.inside.Get(s.t.Context(), file)
	if err != nil {
		return nil, err
	}
	defer download.Close()
	return io.ReadAll(download)
}

func TestAStandbyCopiesAgainTheBytesThatItHasLost(t *testing.T) {
	share(t)
	east, west := startSites(t, local.Options{Servers: 3}, local.Options{Servers: 3})
	u := east.user("s1")
	must(t, errors.Join(u.createBucket("ink"), u.createBucket("drafts"), u.enableVersioning("drafts")))
	bodies := map[remote.Read][]byte{}
	for i, file := range []remote.Read{{Bucket: "ink", Key: "plain"}, {Bucket: "drafts", Key: "current"}, {Bucket: "drafts", Key: "older"}} {
		body := content(i+1, 30_000)
		out, err := u.sdk.PutObject(u.ctx, &s3.PutObjectInput{Bucket: &file.Bucket, Key: &file.Key, Body: bytes.NewReader(body)})
		must(t, err)
		file.Version = aws.ToString(out.VersionId)
		bodies[file] = body
	}
	west.startWorker(east)
	west.awaitCurrent()
	must(t, u.put("drafts", "older", []byte("newer")))
	west.awaitCurrent()
	west.eventually(func() error {
		for _, body := range bodies {
			for _, server := range west.serversBut() {
				west.flipBit(server, body[1000:1032]) // each time, since a refused attempt may have left the same bytes
			}
		}
		if lost := west.audit("--read").Lost; len(lost) != len(bodies) {
			return fmt.Errorf("the audit finds %v lost", lost)
		}
		return nil
	})
	west.awaitLost(int64(len(bodies)))
	if state, err := west.state(); err != nil || !state.Resolved.IsZero() {
		t.Errorf("a standby that has lost files has a lag: %+v, %v", state, err)
	}
	_, err := askStandby[any](t.Context(), "switch", "--from", east.File, "--to", west.File)
	if err == nil {
		t.Fatal("a standby that has lost files is switched to")
	}

	_, err = askStandby[any](t.Context(), "accept", "--from", east.File, "--to", west.File)
	must(t, err)
	for file, body := range bodies {
		west.eventually(func() error {
			if got, err := west.readInside(file); !bytes.Equal(got, body) {
				return errors.Join(err, fmt.Errorf("%+v has %d bytes", file, len(got)))
			}
			return nil
		})
	}
	west.awaitCurrent()
	west.expectFile("drafts", "older", "newer")
}
