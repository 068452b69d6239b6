package test

import (
	"fmt"
	"slices"
)

// versioning is a bucket's mode. The zero value is that of a bucket that has never had versions.
type versioning string

const (
	versionsEnabled   versioning = "Enabled"
	versionsSuspended versioning = "Suspended"

	nullVersion = "null"
)

// modelVersion is a file, or a delete marker if it has no ETag.
type modelVersion struct {
	id, etag, tag string
	body          []byte
	lock          versionLock
}

func (v *modelVersion) isFile() bool { return v != nil && v.etag != "" }

// bucketModel is what docs/reference/s3.md and docs/operate/versions.md say that a bucket holds.
type bucketModel struct {
	mode    versioning
	history map[string][]*modelVersion // newest first
	usedIDs map[string]bool
	// defaultMode is that of the default retention, in a bucket that has locks.
	locks       bool
	defaultMode string
}

// find returns the current version for an empty id.
func (m *bucketModel) find(key, id string) *modelVersion {
	if i := slices.IndexFunc(m.history[key], func(v *modelVersion) bool { return id == "" || v.id == id }); i >= 0 {
		return m.history[key][i]
	}
	return nil
}

func (m *bucketModel) remove(key, id string) {
	m.history[key] = slices.DeleteFunc(m.history[key], func(v *modelVersion) bool { return v.id == id })
}

// add makes a version current, under the id that the write's answer gave.
func (m *bucketModel) add(key string, v modelVersion) error {
	isNull := v.id == "" || v.id == nullVersion
	if isNull == (m.mode == versionsEnabled) || m.usedIDs[v.id] {
		return fmt.Errorf("with versioning %q, a write got the id %q", m.mode, v.id)
	}
	if isNull {
		v.id = nullVersion
		m.remove(key, nullVersion)
	} else {
		m.usedIDs[v.id] = true
	}
	if m.mode != "" || v.isFile() {
		m.history[key] = slices.Insert(m.history[key], 0, &v)
	}
	return nil
}

// writeCondition has the headers of a write, and the code that must refuse it, if any.
type writeCondition struct {
	ifMatch, ifNoneMatch *string
	refusal              string
}

func (c writeCondition) isSet() bool { return c.ifMatch != nil || c.ifNoneMatch != nil }

func matching(etag string, v *modelVersion) writeCondition {
	c := writeCondition{ifMatch: &etag}
	if !v.isFile() {
		c.refusal = "NoSuchKey"
	} else if v.etag != etag {
		c.refusal = "PreconditionFailed"
	}
	return c
}

func whileAbsent(v *modelVersion) writeCondition {
	c := writeCondition{ifNoneMatch: new("*")}
	if v.isFile() {
		c.refusal = "PreconditionFailed"
	}
	return c
}
