package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/payload"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

// This file has the calls by which a worker copies one key from a source to its standby (rules S1, S2 and S4).

// Copies is what a worker needs of an object.Service, which states each method's contract.
type Copies interface {
	ReserveCopy(c access.Caller, bucket, key string) (coord.Slot, error)
	ReadOriginal(access.Caller, object.Read, api.Trust) (*object.Original, error)
	VersionsBelow(c access.Caller, bucket, key string, q api.VersionsBelow) (*api.Versions, error)
	EditVersions(c access.Caller, bucket, key string, r *coord.Reservation, e api.VersionEdit) (record.Ballot, error)
	MendVersion(staged object.Staged, id record.Ballot) error
}

// signsAsWorker ignores an unsigned header, which the holder of a link or a form of the root's could have added.
func (q *request) signsAsWorker() bool {
	return q.R.Header[extension.WorkerHeader] != nil && q.claim.Payload.Signs(strings.ToLower(extension.WorkerHeader))
}

// admitToSite keeps clients from a standby, and from the workers' calls at either site.
func (q *request) admitToSite(op *operation) error {
	switch {
	case q.caller.Worker && op.name == "DeleteBucket":
		return q.admitDrop()
	case q.caller.Worker:
		return nil
	case q.config.Site.Standby:
		return q.refuseAsStandby()
	case op.selector == extension.CopyParam, op.selector == extension.CopyVersionsParam:
		return access.ErrDenied
	}
	return nil
}

func (q *request) refuseAsStandby() error {
	q.Set("Connection", "close") // so that the client's next one follows its DNS or balancer to the other site
	return coord.ErrStandby
}

// admitDrop lets a worker delete only a standby's bucket, and no later one of the name than it means.
func (q *request) admitDrop() error {
	cfg, err := q.Backend.Latest()
	switch {
	case err != nil:
		return err
	case !cfg.Site.Standby:
		return coord.ErrPrimary
	}
	b := cfg.BucketNamed(q.Bucket)
	if b == nil || fmt.Sprint(b.ID) != q.Query.Get(api.BucketIDParam) {
		return coord.ErrNoSuchBucket
	}
	q.caller.Bucket, q.caller.Found = b.Name, b.ID
	return nil
}

func (q *request) reserveCopy() error {
	slot, err := q.Copies.ReserveCopy(q.caller, q.Bucket, q.Key)
	if err != nil {
		return err
	}
	frame, err := api.Frame(slot.Present)
	if err != nil {
		return err
	}
	q.ext.IssueSlot(&q.Exchange, slot.Reservation)
	q.Set(api.IdentityHeader, strconv.FormatInt(int64(slot.Identity), 10))
	q.Set(api.SlotHeader, fmt.Sprintf(api.SlotLayout, slot.Bucket, slot.Term, slot.Versioning))
	return q.respondWith(http.StatusOK, "binary/octet-stream", frame)
}

// trust is zero unless the request has one, and no history is then intact.
func (q *request) trust() api.Trust {
	point, _ := config.ParsePoint(q.Query.Get(api.PointParam))
	accepted, _ := strconv.ParseUint(q.Query.Get(api.AcceptedParam), 10, 64)
	return api.Trust{Point: point, Accepted: config.Version(accepted)}
}

// readOriginal sends a key's record, whatever that holds, and then a file's bytes.
func (q *request) readOriginal() error {
	version, err := q.versionAsked()
	if err != nil {
		return err
	}
	read := object.Read{Bucket: q.Bucket, Key: q.Key, Version: version, ToOpen: !q.Query.Has(api.NoBodyParam)}
	d := &download{request: q}
	if q.Header("Range") != "" {
		if d.span, err = spec.ParseRange(q.Header("Range")); err != nil {
			return err
		}
		d.ranged = true
	}
	original, err := q.Copies.ReadOriginal(q.caller, read, q.trust())
	if err != nil {
		return err
	}
	defer d.memory.Release()
	var answer framed
	var length int64
	if read.ToOpen && original.Live && original.Source().String() != q.Query.Get(api.UnlessParam) {
		answer.body, err = d.open(original.File)
		for errors.Is(err, object.ErrReread) {
			original.Intact = false // that spoke for the earlier read
			answer.body, err = d.open(original.File)
		}
		_, _, length = d.plan(&original.Record)
	}
	if err != nil {
		return err
	}
	if answer.frame, err = api.Frame(original.Record); err != nil {
		return err
	}
	length += int64(len(answer.frame))
	q.Set(api.IdentityHeader, strconv.FormatInt(int64(original.Identity()), 10))
	q.Set(api.IntactHeader, strconv.FormatBool(original.Intact))
	q.Set("Content-Length", strconv.FormatInt(length, 10))
	q.Set("Content-Type", "binary/octet-stream")
	_ = q.respond(http.StatusOK)
	if n, err := q.SendBody(answer, length, &d.memory); err != nil || n != length {
		q.HangUp()
	}
	return nil
}

// framed is a record's frame, and then a body unless that is nil.
type framed struct {
	frame []byte
	body  blob.Stream
}

func (f framed) SendTo(to blob.Sink) (int64, error) {
	head, err := blob.Bytes(f.frame).SendTo(to)
	if err != nil || f.body == nil {
		return head, err
	}
	n, err := f.body.SendTo(to)
	return head + n, err
}

// writeCopy stores what readOriginal has sent. The bytes of a file of parts are in an upload instead.
func (q *request) writeCopy() error {
	reserved, err := q.ext.Slot(&q.Exchange)
	if err != nil {
		return err
	}
	b, err := q.openBody(spec.MaxObjectBytes + api.MaxFrameBytes)
	if err != nil {
		return err
	}
	defer b.Close()
	original, err := api.ReadFrame(b)
	if err != nil {
		return s3err.InvalidArgument("The body does not begin with a record: " + err.Error() + ".")
	}
	from, meta := original.Source(), original.Meta
	meta.Headers = record.WithTags(meta.Headers, meta.Tags()) // the ballot of their last change is the other site's
	if original.Manifest != nil && !q.Query.Has(api.MendParam) {
		_, err = q.Multipart.Complete(q.caller, upload.Completion{
			Bucket: q.Bucket, Upload: q.upload(), ETag: cmp.Or(meta.ETag, "-"),
			If: object.AnyValue, Abandoned: q.Abandoned, Reserved: reserved, Copy: &from, Placing: original.Placing(),
			Assemble: func(_ []record.Header, stored []upload.Part) ([]record.Part, record.Meta, error) {
				parts, err := partsOfCopy(&original, stored)
				return parts, meta, err
			},
		})
	} else {
		err = q.storeOriginal(&original, meta, b, object.Write{Reserved: reserved, Copy: &from, Placing: original.Placing()})
	}
	if err != nil {
		return err
	}
	return q.respond(http.StatusOK)
}

func errDamagedCopy() error {
	return s3err.BadRequest("BadDigest", "The copy does not match its original.")
}

func (q *request) storeOriginal(original *record.Record, meta record.Meta, b *payload.Body, write object.Write) error {
	b.DropRead()
	if b.Size != original.Size {
		return errDamagedCopy()
	}
	present := q.Query.Get(api.PresentParam)
	write.Bucket, write.Key, write.Abandoned = q.Bucket, q.Key, q.Abandoned
	write.Expects = coord.Expectation{Absent: present == "", ETag: present}
	if original.Live {
		write.Body, write.Size, write.Digest = b, b.Size, b.Digest()
	}
	q.Watch.Enter(transport.StepBytes)
	staged, err := q.stage(write)
	if err != nil {
		return err
	}
	defer staged.Close()
	q.Watch.Enter(transport.StepRecord)
	etag, err := b.Finish()
	if err != nil {
		return err
	}
	if isMD5 := !strings.Contains(meta.ETag, "-"); original.Live && isMD5 && etag != meta.ETag {
		return errDamagedCopy()
	}
	if q.Query.Has(api.MendParam) {
		version, ok := record.ParseVersionRef(q.Query.Get(api.MendParam))
		if !ok {
			return errBadVersion()
		}
		return q.Copies.MendVersion(staged, version.ID)
	}
	_, err = staged.Commit(meta)
	return err
}

// partsOfCopy returns the stored parts if they are the original's, by their sizes and their MD5s.
func partsOfCopy(original *record.Record, stored []upload.Part) ([]record.Part, error) {
	if len(stored) != len(original.Manifest.Parts) {
		return nil, errDamagedCopy()
	}
	var sums bytes.Buffer
	parts := make([]record.Part, len(stored))
	for i, want := range original.Manifest.Parts {
		sum, err := hex.DecodeString(stored[i].Meta.ETag)
		if err != nil || stored[i].Blob.Size != want.Blob.Size {
			return nil, errDamagedCopy()
		}
		sums.Write(sum)
		parts[i] = stored[i].Part
		parts[i].Checksum = want.Checksum
	}
	if fmt.Sprintf("%x-%d", md5.Sum(sums.Bytes()), len(parts)) != original.Meta.ETag {
		return nil, errDamagedCopy()
	}
	return parts, nil
}

// The calls below are those on a key's versions (rule S7).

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
	if edit.Retag != nil && !edit.Judged && q.config.Format >= format.Seven {
		return s3err.InvalidArgument("A worker of 0.6.0 would drop the version's lock. Replace it.")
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
