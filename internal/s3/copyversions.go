package s3

import (
	"fmt"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
)

// This file has a standby's worker's calls on a key's versions (rule S7).

// maxEditBytes has room for record.MostGone ids, or a version's tags.
const maxEditBytes = 128 << 10

func (q *request) listVersionsToCopy() error {
	var below api.VersionsBelow
	if err := q.readJSON(spec.MaxHeaderBytes, &below); err != nil {
		return err
	}
	if below.Limit < 1 || below.Limit > api.MostVersionsListed {
		return s3err.InvalidArgument(fmt.Sprintf("A page has from 1 to %d versions.", api.MostVersionsListed))
	}
	page, err := q.Copies.VersionsBelow(q.caller, q.Bucket, q.Key, below)
	if err != nil {
		return err
	}
	return q.respondJSON(page)
}

func (q *request) editCopiedVersions() error {
	reserved, err := q.ext.Slot(&q.Exchange)
	if err != nil {
		return err
	}
	var edit api.VersionEdit
	if err := q.readJSON(maxEditBytes, &edit); err != nil {
		return err
	}
	if len(edit.Remove) > record.MostGone {
		return s3err.InvalidArgument(fmt.Sprintf("One call removes at most %d versions.", record.MostGone))
	}
	origin, err := q.Copies.EditVersions(q.caller, q.Bucket, q.Key, reserved, edit)
	if err != nil {
		return err
	}
	return q.respondJSON(origin)
}
