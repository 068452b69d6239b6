package test

import (
	"fmt"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// What docs/operate/versions.md says of object lock. No retention of a sequence comes to its end.

// defaultYears has a default end after the years that a sequence asks for.
const defaultYears = 100

// refusalOfRemoval takes nil for a version that is absent. The caller is the root, or else has no bypass.
func (v *modelVersion) refusalOfRemoval(bypass bool) string {
	if v != nil && (v.lock.hold == holdOn || v.lock.binds(bypass)) {
		return "AccessDenied"
	}
	return ""
}

func (l versionLock) binds(bypass bool) bool {
	return l.mode == compliance || l.mode == governance && !bypass
}

// beginLocked creates the sequence's bucket with object lock.
func (s *sequence) beginLocked(u user) {
	s.mode, s.locks = versionsEnabled, true
	must(s.t, u.createLocked(s.bucket))
}

// someLock and someBypass draw nothing for a bucket without locks.
func (s *sequence) someLock() (l versionLock) {
	if !s.locks {
		return l
	}
	l.mode = oneOf(s, "", "", "", governance, governance, compliance)
	if l.mode != "" {
		l.year = oneOf(s, 2100, 2101, 2102)
	}
	l.hold = oneOf(s, "", "", holdOn, holdOff)
	return l
}

func (s *sequence) someBypass() bool { return s.locks && oneOf(s, true, false) }

// noteDefault follows a write. The default's year is the cluster's to say.
func (s *sequence) noteDefault(key string) error {
	v := s.find(key, "")
	if s.defaultMode == "" || !v.isFile() || v.lock.mode != "" {
		return nil
	}
	got, err := s.lockOf(s.bucket, key, "")
	v.lock.mode, v.lock.year = s.defaultMode, max(got.year, 2000+defaultYears)
	return err
}

func (s *sequence) changeDefault(string) error {
	s.defaultMode = oneOf(s, "", "", governance, compliance)
	s.logf("  set the default retention to %q", s.defaultMode)
	if err := s.setDefault(s.bucket, s.defaultMode, defaultYears); err != nil {
		return err
	}
	return outcome(s.suspendVersions(s.bucket), "InvalidBucketState")
}

func (s *sequence) relock(key string) error {
	id, next, bypass := s.someID(key), s.someLock(), s.someBypass()
	v := s.find(key, id)
	refusal, after := refusalOfRead(v, id), versionLock{}
	if v.isFile() {
		after = v.lock
	}
	s.logf("  lock %q, version %q, by %+v with the bypass %t", key, id, next, bypass)
	var err error
	if next.hold != "" {
		after.hold, err = next.hold, s.setHold(s.bucket, key, id, next.hold)
	} else {
		if after.binds(bypass) && (next.mode != after.mode || next.year < after.year) {
			refusal = "AccessDenied"
		}
		after.mode, after.year, err = next.mode, next.year, s.setRetention(s.bucket, key, id, next, bypass)
	}
	if err == nil && v.isFile() {
		v.lock = after
		delete(s.repeatable, key)
	}
	return outcome(err, refusal)
}

// removeMany names every version of a key at once.
func (s *sequence) removeMany(key string) error {
	var named []types.ObjectIdentifier
	for _, v := range s.history[key] {
		named = append(named, types.ObjectIdentifier{Key: &key, VersionId: &v.id})
	}
	if named == nil {
		return nil
	}
	return s.deleteNamed(named)
}

// deleteNamed makes a DeleteObjects, which must refuse exactly the locked versions.
func (s *sequence) deleteNamed(named []types.ObjectIdentifier) error {
	bypass, locked := s.someBypass(), map[string]bool{}
	s.logf("  delete %d at once, with the bypass %t", len(named), bypass)
	for _, n := range named {
		if n.VersionId != nil && s.find(*n.Key, *n.VersionId).refusalOfRemoval(bypass) != "" {
			locked[*n.VersionId] = true
		}
	}
	out, err := s.sdk.DeleteObjects(s.ctx, &s3.DeleteObjectsInput{Bucket: &s.bucket, Delete: &types.Delete{Objects: named}, BypassGovernanceRetention: &bypass})
	if err != nil {
		return err
	}
	if len(out.Deleted) != len(named)-len(locked) {
		return fmt.Errorf("%d of %d were deleted, and %d are locked", len(out.Deleted), len(named), len(locked))
	}
	for _, e := range out.Errors {
		if *e.Code != "AccessDenied" || !locked[*e.VersionId] {
			return fmt.Errorf("the version %s is refused with %s", *e.VersionId, *e.Code)
		}
	}
	return s.noteDeleted(out.Deleted)
}
