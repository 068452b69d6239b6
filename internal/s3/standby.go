package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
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
	return q.r.Header[extension.WorkerHeader] != nil && q.payload.Signs(strings.ToLower(extension.WorkerHeader))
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
	q.set("Connection", "close") // so that the client's next one follows its DNS or balancer to the other site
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
	b := cfg.BucketNamed(q.bucket)
	if b == nil || fmt.Sprint(b.ID) != q.query.Get(api.BucketIDParam) {
		return coord.ErrNoSuchBucket
	}
	q.caller.Bucket, q.caller.Found = b.Name, b.ID
	return nil
}

func (q *request) reserveCopy() error {
	slot, err := q.Copies.ReserveCopy(q.caller, q.bucket, q.key)
	if err != nil {
		return err
	}
	frame, err := api.Frame(slot.Present)
	if err != nil {
		return err
	}
	fields, _ := binary.Append(nil, binary.BigEndian, slot.Reservation) // it has a fixed size
	q.set(extension.ReservationHeader, q.seal(forCopy, "", fields))
	q.set(api.IdentityHeader, strconv.FormatInt(int64(slot.Identity), 10))
	q.set(api.SlotHeader, fmt.Sprintf(api.SlotLayout, slot.Bucket, slot.Term, slot.Versioning))
	return q.respondWith(http.StatusOK, "binary/octet-stream", frame)
}

// slot returns the reservation that reserveCopy has given out.
func (q *request) slot() (*coord.Reservation, error) {
	fields, ok := q.unseal(forCopy, "", q.header(extension.ReservationHeader))
	r := new(coord.Reservation)
	if _, err := binary.Decode(fields, binary.BigEndian, r); err != nil || !ok {
		return nil, coord.ErrReservationExpired // the cluster's secret may have been rotated
	}
	return r, nil
}

// trust is zero unless the request has one, and no history is then intact.
func (q *request) trust() api.Trust {
	point, _ := config.ParsePoint(q.query.Get(api.PointParam))
	accepted, _ := strconv.ParseUint(q.query.Get(api.AcceptedParam), 10, 64)
	return api.Trust{Point: point, Accepted: config.Version(accepted)}
}

// readOriginal sends a key's record, whatever that holds, and then a file's bytes.
func (q *request) readOriginal() error {
	version, err := q.versionAsked()
	if err != nil {
		return err
	}
	read := object.Read{Bucket: q.bucket, Key: q.key, Version: version, ToOpen: !q.query.Has(api.NoBodyParam)}
	d := &download{request: q}
	if q.header("Range") != "" {
		if d.span, err = parseRange(q.header("Range")); err != nil {
			return err
		}
		d.ranged = true
	}
	original, err := q.Copies.ReadOriginal(q.caller, read, q.trust())
	if err != nil {
		return err
	}
	defer d.memory.release()
	var answer framed
	var length int64
	if read.ToOpen && original.Live && original.Source().String() != q.query.Get(api.UnlessParam) {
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
	q.set(api.IdentityHeader, strconv.FormatInt(int64(original.Identity()), 10))
	q.set(api.IntactHeader, strconv.FormatBool(original.Intact))
	q.set("Content-Length", strconv.FormatInt(length, 10))
	q.set("Content-Type", "binary/octet-stream")
	_ = q.respond(http.StatusOK)
	if n, err := q.sendBody(answer, length, &d.memory); err != nil || n != length {
		q.hangUp()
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
	reserved, err := q.slot()
	if err != nil {
		return err
	}
	b, err := q.openBody(maxObjectBytes + api.MaxFrameBytes)
	if err != nil {
		return err
	}
	defer b.close()
	original, err := api.ReadFrame(b)
	if err != nil {
		return invalidArgument("The body does not begin with a record: " + err.Error() + ".")
	}
	from, meta := original.Source(), original.Meta
	meta.Headers = record.WithTags(meta.Headers, meta.Tags()) // the ballot of their last change is the other site's
	if original.Manifest != nil && !q.query.Has(api.MendParam) {
		_, err = q.Multipart.Complete(q.caller, upload.Completion{
			Bucket: q.bucket, Upload: q.upload(), ETag: cmp.Or(meta.ETag, "-"),
			If: object.AnyValue, Abandoned: q.abandoned, Reserved: reserved, Copy: &from, Placing: original.Placing(),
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

func errDamagedCopy() error { return badRequest("BadDigest", "The copy does not match its original.") }

func (q *request) storeOriginal(original *record.Record, meta record.Meta, b *body, write object.Write) error {
	b.size = b.left
	if b.size != original.Size {
		return errDamagedCopy()
	}
	present := q.query.Get(api.PresentParam)
	write.Bucket, write.Key, write.Abandoned = q.bucket, q.key, q.abandoned
	write.Expects = coord.Expectation{Absent: present == "", ETag: present}
	if original.Live {
		write.Body, write.Size, write.Digest = b, b.size, b.digest()
	}
	q.trace.enter(stepBytes)
	staged, err := q.stage(write)
	if err != nil {
		return err
	}
	defer staged.Close()
	q.trace.enter(stepRecord)
	etag, err := b.finish()
	if err != nil {
		return err
	}
	if isMD5 := !strings.Contains(meta.ETag, "-"); original.Live && isMD5 && etag != meta.ETag {
		return errDamagedCopy()
	}
	if q.query.Has(api.MendParam) {
		version, ok := record.ParseVersionRef(q.query.Get(api.MendParam))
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
