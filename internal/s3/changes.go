package s3

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/changes"
)

// maxPassBytes has room for a checkpoint that is full of open hints, in base64.
const maxPassBytes = 8 << 20

// Changes is what the front end needs of a changes.Service, which states each method's contract.
type Changes interface {
	Pass(access.Caller, api.Pass) (*api.Passed, error)
	Resync(access.Caller, api.Resync) (*api.Resynced, error)
}

func (q *request) runPass() error {
	var pass api.Pass
	d := document{q: q, group: fmt.Sprint(q.access.ID)}
	defer d.release()
	// The servers' hints come before any record, and take about as much as a light document.
	charge := func() error { return d.grow(budget.FreeBytes + 1 + len(pass.Checkpoint)) }
	if err := q.readChargedJSON(maxPassBytes, &pass, charge); err != nil {
		return err
	}
	q.caller.Listing = d.addEntry
	if pass.Part >= max(pass.Parts, 1) {
		return s3err.InvalidArgument("part counts from 0, and must be less than parts.")
	}
	if err := spec.CheckKey(pass.Prefix); err != nil {
		return err
	}
	// A checkpoint has passed over the changes outside its scope, so it is good for no other.
	scope := fmt.Appendf(nil, "%q %q %d/%d %q", pass.Bucket, pass.Prefix, pass.Part, pass.Parts, q.access.Prefix)
	if pass.Bucket == "" && q.may(access.Read, nil, "") != nil {
		scope = fmt.Append(scope, q.access.ID)
	}
	if len(pass.Checkpoint) > 0 {
		var ok bool
		if pass.Checkpoint, ok = q.keys.Decrypt(scope, pass.Checkpoint); !ok {
			return invalidCheckpoint("it is of other files, another cluster, or a secret that has been retired")
		}
	}
	passed, err := q.Changes.Pass(q.caller, pass)
	switch {
	case errors.Is(err, changes.ErrCheckpoint):
		return invalidCheckpoint("the cluster's config has gone back since")
	case err != nil:
		return err
	}
	passed.Checkpoint = q.keys.Encrypt(scope, passed.Checkpoint)
	return q.respondJSON(passed)
}

func invalidCheckpoint(why string) error {
	return s3err.BadRequest("InvalidCheckpoint", "The checkpoint cannot be used: "+why+".")
}

func (q *request) listForResync() error {
	var resync api.Resync
	if err := q.readJSON(spec.MaxHeaderBytes, &resync); err != nil {
		return err
	}
	page, err := q.Changes.Resync(q.caller, resync)
	if err != nil {
		return err
	}
	return q.respondJSON(page)
}

func (q *request) readJSON(most int64, document any) error {
	return q.readChargedJSON(most, document, func() error { return nil })
}

// readChargedJSON calls charge once it has decoded the body, whose memory is still charged for meanwhile.
func (q *request) readChargedJSON(most int64, document any, charge func() error) error {
	b, err := q.openBody(most)
	if err != nil {
		return err
	}
	defer b.Close()
	text, err := b.ReadVerified()
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\uFEFF"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(document); err != nil {
		return s3err.InvalidArgument("The body is not the expected JSON: " + err.Error() + ".")
	}
	return charge()
}
