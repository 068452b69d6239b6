package test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// The changes that a sequence makes. Each checks its answer, and then tells the model.

// remembered is how many conditional writes may follow one whose retry still succeeds.
const remembered = 16

// modelWrite sends one write through the present door, and returns the id in its answer.
type modelWrite func(options ...func(*s3.Options)) (id *string, _ error)

type repeatableCall struct {
	send           modelWrite
	invocation, id string
}

// asAttempt has the SDK send a call as an attempt of another.
func asAttempt(invocation string, attempt int) func(*s3.Options) {
	label := middleware.FinalizeMiddlewareFunc("attempt", func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler,
	) (middleware.FinalizeOutput, middleware.Metadata, error) {
		header := in.Request.(*smithyhttp.Request).Header
		header.Set("Amz-Sdk-Invocation-Id", invocation)
		header.Set("Amz-Sdk-Request", fmt.Sprint("attempt=", attempt))
		return next.HandleFinalize(ctx, in)
	})
	return s3.WithAPIOptions(func(stack *middleware.Stack) error { return stack.Finalize.Insert(label, "Signing", middleware.Before) })
}

func (s *sequence) someCondition(v *modelVersion) writeCondition {
	right := `"0"`
	if v.isFile() {
		right = v.etag
	}
	return oneOf(s, writeCondition{}, writeCondition{}, matching(right, v), matching(right, v), matching(`"0"`, v), whileAbsent(v))
}

// someFile often has the bytes of an earlier one.
func (s *sequence) someFile() modelVersion {
	body := content(s.random.IntN(2), oneOf(s, 0, 9, 9, 9, 70_000, 70_000, 1_200_000))
	return modelVersion{body: body, etag: fmt.Sprintf(`"%x"`, md5.Sum(body)), tag: oneOf(s, "", "draft", "final")}
}

func (v *modelVersion) tagging() *string {
	if v.tag == "" {
		return nil
	}
	return new("state=" + v.tag)
}

func (s *sequence) write(key string, v modelVersion, c writeCondition, send modelWrite, refusals ...string) error {
	s.logf("    as %s with the tag %q, if it matches %q and not %q", v.etag, v.tag, aws.ToString(c.ifMatch), aws.ToString(c.ifNoneMatch))
	call, stock := repeatableCall{send: send, invocation: fmt.Sprint(s.bucket, "-", len(s.log))}, s.user != s.doors[goClientDoor]
	s.lossy.armed.Store(!stock && s.random.IntN(2) == 0)
	id, err := send(asAttempt(call.invocation, 1))
	if mismatch := outcome(err, append(refusals, c.refusal)...); mismatch != nil || err != nil {
		return mismatch
	}
	v.id, call.id = aws.ToString(id), cmp.Or(aws.ToString(id), nullVersion)
	s.logf("    made %q", v.id)
	switch calls := s.repeatable[key]; {
	case !c.isSet() || len(calls) == remembered:
		delete(s.repeatable, key)
	case stock:
		s.repeatable[key] = append(calls, call)
	default:
		s.repeatable[key] = append(calls, repeatableCall{}) // the Go client retries by itself
	}
	return cmp.Or(s.add(key, v), s.noteDefault(key))
}

// repeat is the retry of a call whose answer was lost. It changes nothing, and names the same version.
func (s *sequence) repeat(key string) error {
	calls := slices.DeleteFunc(slices.Clone(s.repeatable[key]), func(call repeatableCall) bool { return call.send == nil })
	if len(calls) == 0 {
		return nil
	}
	call := oneOf(s, calls...)
	s.enter(s.stockDoors...)
	s.logf("  repeat the write that made %q", call.id)
	id, err := call.send(asAttempt(call.invocation, 2))
	if err == nil && cmp.Or(aws.ToString(id), nullVersion) != call.id {
		err = fmt.Errorf("the repeat names the version %q", aws.ToString(id))
	}
	return err
}

func (s *sequence) save(key string) error {
	v, c := s.someFile(), s.someCondition(s.find(key, ""))
	v.lock = s.someLock()
	s.logf("  put %q with the lock %+v", key, v.lock)
	return s.write(key, v, c, func(options ...func(*s3.Options)) (*string, error) {
		out, err := s.sdk.PutObject(s.ctx, v.lock.onPut(&s3.PutObjectInput{
			Bucket: &s.bucket, Key: &key, Body: bytes.NewReader(v.body), Tagging: v.tagging(), IfMatch: c.ifMatch, IfNoneMatch: c.ifNoneMatch,
		}), options...)
		return cmp.Or(out, &s3.PutObjectOutput{}).VersionId, err
	})
}

func (s *sequence) copyFile(key string) error {
	from := oneOf(s, key, oneOf(s, s.keys...))
	id, c := s.someID(from), s.someCondition(s.find(key, ""))
	source, name := s.find(from, id), s.bucket+"/"+url.QueryEscape(from)
	if id != "" {
		name += "?versionId=" + id
	}
	var v modelVersion
	var refusals []string
	if source.isFile() {
		v = modelVersion{body: source.body, etag: fmt.Sprintf(`"%x"`, md5.Sum(source.body)), tag: source.tag}
	} else {
		refusals = []string{"NoSuchKey", "NoSuchVersion"}
	}
	s.logf("  copy %s to %q", name, key)
	return s.write(key, v, c, func(options ...func(*s3.Options)) (*string, error) {
		out, err := s.sdk.CopyObject(s.ctx, &s3.CopyObjectInput{
			Bucket: &s.bucket, Key: &key, CopySource: &name, MetadataDirective: types.MetadataDirectiveReplace,
			IfMatch: c.ifMatch, IfNoneMatch: c.ifNoneMatch,
		}, options...)
		return cmp.Or(out, &s3.CopyObjectOutput{}).VersionId, err
	}, refusals...)
}

func (s *sequence) uploadParts(key string) error {
	v, c := s.someFile(), s.someCondition(s.find(key, ""))
	sum := md5.Sum(v.body)
	v.etag, v.tag = fmt.Sprintf(`"%x-1"`, md5.Sum(sum[:])), ""
	s.logf("  upload %q in parts", key)
	up, err := s.sendParts(s.bucket, key, v.body)
	if err != nil {
		return err
	}
	return s.write(key, v, c, func(options ...func(*s3.Options)) (*string, error) {
		out, err := s.sdk.CompleteMultipartUpload(s.ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &s.bucket, Key: &key, UploadId: &up.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: up.parts},
			IfMatch: c.ifMatch, IfNoneMatch: c.ifNoneMatch,
		}, options...)
		return cmp.Or(out, &s3.CompleteMultipartUploadOutput{}).VersionId, err
	})
}

func (s *sequence) deleteOne(key string) error {
	id := s.someID(key)
	if s.mode == "" {
		id = ""
	}
	v := s.find(key, id)
	c := s.someCondition(v)
	if c.ifMatch == nil {
		c = writeCondition{}
	}
	bypass := s.someBypass()
	s.logf("  delete %q, version %q, with the bypass %t", key, id, bypass)
	send := func(options ...func(*s3.Options)) (*string, error) {
		out, err := s.sdk.DeleteObject(s.ctx, &s3.DeleteObjectInput{
			Bucket: &s.bucket, Key: &key, VersionId: optional(id), IfMatch: c.ifMatch, BypassGovernanceRetention: &bypass,
		}, options...)
		return cmp.Or(out, &s3.DeleteObjectOutput{}).VersionId, err
	}
	if id == "" {
		return s.write(key, modelVersion{}, c, send)
	}
	if v == nil {
		c.refusal = ""
	}
	_, err := send()
	if err == nil {
		s.removed(key, id)
	}
	return outcome(err, c.refusal, v.refusalOfRemoval(bypass))
}

func (s *sequence) removed(key, id string) {
	s.remove(key, id)
	delete(s.repeatable, key)
}

func (s *sequence) deleteMany(string) error {
	var named []types.ObjectIdentifier
	for _, key := range s.keys {
		id := oneOf(s, "", s.someID(key))
		if len(named) == 0 || s.random.IntN(2) == 0 {
			named = append(named, types.ObjectIdentifier{Key: &key, VersionId: optional(id)})
			s.logf("  among others, delete %q, version %q", key, id)
		}
	}
	return s.deleteNamed(named)
}

func (s *sequence) noteDeleted(deleted []types.DeletedObject) (err error) {
	for _, d := range deleted {
		s.removed(*d.Key, aws.ToString(d.VersionId))
		if d.VersionId == nil {
			err = errors.Join(err, s.add(*d.Key, modelVersion{id: aws.ToString(d.DeleteMarkerVersionId)}))
		}
	}
	return err
}

func (s *sequence) retag(key string) error {
	id, tag := s.someID(key), oneOf(s, "draft", "final", "seen")
	v := s.find(key, id)
	s.logf("  tag %q, version %q, as %q", key, id, tag)
	_, err := s.sdk.PutObjectTagging(s.ctx, &s3.PutObjectTaggingInput{
		Bucket: &s.bucket, Key: &key, VersionId: optional(id), Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("state"), Value: &tag}}},
	})
	if err == nil && v.isFile() {
		v.tag = tag
		delete(s.repeatable, key)
	}
	return outcome(err, refusalOfRead(v, id))
}

// switchMode leaves a bucket without versions so for longer, since it cannot go back.
func (s *sequence) switchMode(key string) error {
	if s.locks {
		return s.changeDefault(key)
	}
	if s.mode == "" && s.random.IntN(2) == 0 {
		return nil
	}
	s.mode = oneOf(s, versionsEnabled, versionsEnabled, versionsSuspended)
	s.logf("  set versioning to %s", s.mode)
	if s.mode == versionsSuspended {
		return s.suspendVersions(s.bucket)
	}
	return s.enableVersioning(s.bucket)
}
