package test

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// sessionModel is what docs/reference/s3.md says that a policy of one statement allows.
type sessionModel struct {
	actions []string
	files   string // a key, or a prefix and *
}

func (m sessionModel) refusal(action, key string) string {
	prefix, open := strings.CutSuffix(m.files, "*")
	if slices.Contains(m.actions, action) && (key == m.files || open && strings.HasPrefix(key, prefix)) {
		return ""
	}
	return "AccessDenied"
}

// inSession begins a session at one door, and tries a call with it at another.
func (s *sequence) inSession(key string) error {
	m := sessionModel{actions: []string{"s3:ListBucket"}, files: oneOf(s, "*", "a*", "a/*", key, oneOf(s, s.keys...))}
	for _, action := range []string{"s3:GetObject", "s3:GetObjectVersion", "s3:PutObject", "s3:DeleteObject", "s3:DeleteObjectVersion"} {
		if s.random.IntN(3) > 0 {
			m.actions = append(m.actions, action)
		}
	}
	s.enter(s.stockDoors...)
	session, err := s.assumeRole(policyAllowing(s.bucket+"/"+m.files, m.actions...))
	if err != nil {
		return err
	}
	s.enter(s.stockDoors...)
	u, id, byID := s.in(session), s.someID(key), ""
	if id != "" {
		byID = "Version"
	}
	call := oneOf(s, "get", "put", "delete")
	s.logf("  %s %q, version %q, in a session with %+v", call, key, id, m)
	switch call {
	case "get":
		out, err := u.sdk.GetObject(s.ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: &key, VersionId: optional(id)})
		if err == nil {
			err = out.Body.Close()
		}
		return outcome(err, cmp.Or(m.refusal("s3:GetObject"+byID, key), refusalOfRead(s.find(key, id), id)))
	case "put":
		v := s.someFile()
		v.tag = ""
		return s.write(key, v, writeCondition{}, func(options ...func(*s3.Options)) (*string, error) {
			out, err := u.sdk.PutObject(s.ctx, &s3.PutObjectInput{Bucket: &s.bucket, Key: &key, Body: bytes.NewReader(v.body)}, options...)
			return cmp.Or(out, &s3.PutObjectOutput{}).VersionId, err
		}, m.refusal("s3:PutObject", key))
	}
	named := []types.ObjectIdentifier{{Key: &key, VersionId: optional(id)}}
	out, err := u.sdk.DeleteObjects(s.ctx, &s3.DeleteObjectsInput{Bucket: &s.bucket, Delete: &types.Delete{Objects: named}, BypassGovernanceRetention: new(true)})
	refusal := m.refusal("s3:DeleteObject"+byID, key)
	if id != "" {
		refusal = cmp.Or(refusal, s.find(key, id).refusalOfRemoval(false))
	}
	switch {
	case err != nil:
		return err
	case refusal == "" && len(out.Deleted) == 1:
		return s.noteDeleted(out.Deleted)
	case len(out.Errors) != 1 || *out.Errors[0].Code != refusal:
		return errors.New("the model wants the key's refusal to be: " + refusal)
	}
	return nil
}
