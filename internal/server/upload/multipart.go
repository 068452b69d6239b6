package upload

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// A multipart upload is a set of ordinary records on its file's route, so the rules carry it through every handover.
// Its own record is live until the upload ends. It holds a record.UploadState.
// Parts are deleted only after the upload has ended: see Tidy.

// errChanged fails a swap.
var errChanged = errors.New("the upload's record has changed")

// Part is a part as it was stored.
type Part struct {
	record.Part
	Meta   record.Meta
	Origin record.Ballot // of the parts that share a number, the highest is the latest
}

// Open is an upload that has not ended, with what was given at its creation.
type Open struct {
	record.Upload
	Headers []record.Header
}

// multipart is one call's handle on an upload. It names the bucket by id, so all its steps meet the same bucket.
type multipart struct {
	*Service
	*access.Pass
	bucket record.BucketID
	record.Upload
}

// findUpload returns the upload's record. With ErrNoSuchUpload the handle is still good.
func (s *Service) findUpload(p *access.Pass, bucket string, u record.Upload) (*multipart, record.Record, error) {
	found, err := p.Records.Get(coord.Named(bucket, u.Name()), false)
	if err == nil && !found.Record.Live {
		err = ErrNoSuchUpload
	}
	return &multipart{s, p, found.Key.Bucket, u}, found.Record, err
}

func (m *multipart) key(name string) record.Key { return record.Key{Bucket: m.bucket, Name: name} }

func (m *multipart) ref(name string) coord.Ref { return coord.ByID(m.key(name)) }

func (m *multipart) read(name string) (record.Record, error) {
	found, err := m.Records.Get(m.ref(name), false)
	return found.Record, err
}

func (m *multipart) remove(name string) error {
	_, err := m.Records.Put(m.ref(name), coord.Write{})
	return err
}

// state returns the upload's record, unless the upload has ended.
func (m *multipart) state() (record.Record, error) {
	r, err := m.read(m.Name())
	if err == nil && !r.Live {
		err = ErrNoSuchUpload
	}
	return r, err
}

// become returns a write that gives the upload a state.
func (m *multipart) become(s record.UploadState) coord.Write {
	return coord.Write{Value: s.Record()}
}

// swap makes a write to the upload's record, if that is still the one that was written as from.
// The write's own condition, if it has one, comes second.
func (m *multipart) swap(from record.Ballot, w coord.Write) (record.Ballot, error) {
	own := w.If
	w.If = func(present *record.Record) error {
		if !present.Live || present.Origin != from {
			return errChanged
		}
		if own != nil {
			return own(present)
		}
		return nil
	}
	written, err := m.Records.Put(m.ref(m.Name()), w)
	return written.Record.Origin, err
}

// CreateUpload begins a multipart upload, and keeps the headers for its Complete.
// Attempts that share a reservation all create the same upload. It may be nil.
func (s *Service) CreateUpload(c access.Caller, bucket, key string, headers []record.Header, r *coord.Reservation) (record.UploadID, error) {
	if err := s.files.Gate.PassTo(c, access.Write, key).CheckKeepsVersions(bucket); err != nil {
		return record.UploadID{}, err
	}
	u := record.Upload{File: key}
	if r != nil {
		u.ID = record.NewUploadID(r.At.Std(), uint64(r.Ballot.Write))
	} else {
		u.ID = record.NewUploadID(s.peers.ClusterTime(), s.rt.Uint64())
	}
	staged, err := s.files.Stage(c, object.Write{Bucket: bucket, Key: u.Name(), Body: blob.From(strings.NewReader("")), Reserved: r})
	if err == nil {
		_, err = staged.Commit(record.Meta{Headers: withInitiator(headers, c)})
	}
	return u.ID, err
}

// InProgress is an upload that takes parts.
type InProgress interface {
	// Headers returns those that it was created with.
	Headers() []record.Header
	// Stage is object.Service.Stage for a part, and goes by the write's Body, Size, Digest, Abandoned, Reserved and Since.
	// An attempt whose reservation another sending has passed stores nothing.
	Stage(number uint16, req object.Write) (object.Staged, error)
}

// Resume finds an open upload. It waits for the outcome of a Complete that has claimed it.
func (s *Service) Resume(c access.Caller, bucket string, u record.Upload) (InProgress, error) {
	m, state, err := s.findUpload(s.files.Gate.PassTo(c, access.Write, u.File), bucket, u)
	if err == nil {
		err = m.CheckKeepsVersions(bucket)
	}
	if err == nil && claimOf(&state).Claimed() {
		state, err = m.awaitOpen()
	}
	return &resumed{m, state}, err
}

// awaitOpen returns the upload's record once no Complete has a claim on it, unless the upload has ended.
func (m *multipart) awaitOpen() (state record.Record, err error) {
	err = m.untilSteady(func() (err error) {
		if state, err = m.state(); err == nil && claimOf(&state).Claimed() {
			err = m.awaitClaim(&state)
		}
		return err
	})
	return state, err
}

type resumed struct {
	*multipart
	found record.Record // the upload's
}

func (u *resumed) Headers() []record.Header { return usersHeaders(u.found.Meta.Headers) }

func (u *resumed) Stage(number uint16, req object.Write) (object.Staged, error) {
	p := &stagedPart{of: u.multipart, part: record.Part{Number: number, Attempt: u.rt.Uint64()}}
	if r := req.Reserved; r != nil {
		p.part.Attempt = r.Ballot.Counter ^ uint64(r.Ballot.Write) // so that its attempts store one record between them
	}
	var err error
	p.stopRenewing = u.keepAlive(u.found)
	if p.Content, err = u.files.StagePart(u.Pass, u.key(u.PartName(p.part)), req); err != nil {
		p.stopRenewing()
		return nil, err
	}
	return p, nil
}

// stagedPart keeps its upload from expiring until it is closed.
type stagedPart struct {
	*object.Content
	of           *multipart
	part         record.Part
	stopRenewing func()
}

// Commit looks first whether the upload has ended, since the body may have taken hours.
func (p *stagedPart) Commit(meta record.Meta) (origin record.Ballot, err error) {
	if _, err := p.of.state(); err != nil {
		return origin, err
	}
	stored, err := p.twin(meta.ETag)
	if err == nil && stored.Origin.IsZero() {
		stored.Part = p.part
		stored.Origin, err = p.Content.Commit(meta)
	}
	if errors.Is(err, object.ErrPartStored) {
		stored, err = p.twin(meta.ETag)
	}
	if err != nil {
		return origin, err
	}
	return stored.Origin, p.of.confirmPart(stored.Part)
}

// twin returns a sending of the same bytes since the part's reservation, if it is the call's own or the latest. The call has then
// taken effect, and its client may have sent the part anew. After any other sending, the client may have given up on this call:
// it must say by a new reservation that it has not.
func (p *stagedPart) twin(etag string) (twin Part, err error) {
	reserved := cmp.Or(p.Request.Reserved, p.Request.Since)
	if reserved == nil {
		return twin, nil
	}
	err = p.of.eachPart(p.of.NumberPrefix(p.part.Number), "", func(other Part) bool {
		if !other.Origin.Above(reserved.Ballot) {
			return true
		}
		own := other.Origin.Write == reserved.Ballot.Write && other.Meta.ETag == etag
		if own || other.Origin.Above(twin.Origin) {
			twin = other
		}
		return !own
	})
	if err == nil && !twin.Origin.IsZero() && twin.Meta.ETag != etag {
		err = coord.ErrReservationExpired
	}
	return twin, err
}

// confirmPart returns nil if a committed part may be acknowledged. An Abort or a Complete marks the upload's record and then
// lists the parts, and a part commits and then reads that record. So one of the two sees the other.
func (m *multipart) confirmPart(p record.Part) error {
	_, err := m.awaitOpen()
	if errors.Is(err, ErrNoSuchUpload) {
		var file record.Record
		if file, err = m.read(m.File); err == nil && !file.Manifest.Names(m.ID, p) {
			return ErrNoSuchUpload
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", coord.ErrIndeterminate, err)
	}
	return nil
}

// yieldToParts refuses a late call if more parts have names with a prefix than it has seen in time. An open upload loses none.
// Each sending has a key of its own, so no query shows that.
func (m *multipart) yieldToParts(prefix string, seen int, waited func() time.Duration) error {
	if !coord.Late(waited()) {
		return nil
	}
	n, err := m.count(prefix, everyPart)
	if err == nil && n > seen {
		return coord.ErrLate
	}
	return err
}

// countInTime counts the parts whose names have a prefix. A call that is overdue by then has seen none.
func (m *multipart) countInTime(prefix string, waited func() time.Duration) (int, error) {
	n, err := m.count(prefix, everyPart)
	if coord.Overdue(waited() + m.Allowance()) {
		n = 0
	}
	return n, err
}

func everyPart(Part) bool { return true }

func (m *multipart) count(prefix string, match func(Part) bool) (n int, err error) {
	err = m.eachPart(prefix, "", func(p Part) bool {
		if match(p) {
			n++
		}
		return true
	})
	return n, err
}

func (p *stagedPart) Close() {
	p.Content.Close()
	p.stopRenewing()
}

// eachPart yields the parts whose names have a prefix, superseded ones included.
func (m *multipart) eachPart(prefix, from string, yield func(Part) bool) error {
	return m.Records.Each(m.ref(m.Name()), prefix, from, object.PartsPage, func(f coord.Listed) bool {
		p := Part{Part: record.ParseName(f.Name).Part, Meta: f.Record.Meta, Origin: f.Record.Origin}
		p.Blob.Size = f.Record.Size
		return yield(p)
	})
}

// PartETags has the ETag that a client names for each number.
type PartETags map[uint16]string

// prefer reports whether one sending of a part counts rather than another. The one that is named does, so a sending
// that lands late cannot take its place. Otherwise the later one does.
func (named PartETags) prefer(p, other *Part) bool {
	etag, given := named[p.Number]
	if isNamed := p.Meta.ETag == etag; given && isNamed != (other.Meta.ETag == etag) {
		return isNamed
	}
	return p.Origin.Above(other.Origin)
}

// parts returns the sending that counts of each number from one on, up to a limit, and the upload's record.
func (m *multipart) parts(from uint16, limit int, named PartETags) (parts []Part, state record.Record, err error) {
	err = m.eachPart(m.PartsPrefix(), m.NumberPrefix(from), func(p Part) bool {
		switch last := len(parts) - 1; {
		case last >= 0 && parts[last].Number == p.Number:
			if named.prefer(&p, &parts[last]) {
				parts[last] = p
			}
		case len(parts) == limit:
			return false
		default:
			parts = append(parts, p)
		}
		return true
	})
	if err == nil {
		// This comes second: if the upload has not ended by now, no part was deleted under the listing.
		state, err = m.state()
	}
	return parts, state, err
}

// Parts returns up to limit parts from a number on, and the upload's headers.
func (s *Service) Parts(c access.Caller, bucket string, u record.Upload, from uint16, limit int) ([]Part, []record.Header, error) {
	m, _, err := s.findUpload(s.files.Gate.PassTo(c, access.Write, u.File), bucket, u)
	if err != nil {
		return nil, nil, err
	}
	parts, state, err := m.parts(from, limit, nil)
	return parts, usersHeaders(record.UploadStateOf(&state).Headers), err
}

// Uploads returns the first uploads, up to a limit above 0, whose files have a prefix, in order of file and then of id from one on.
func (s *Service) Uploads(c access.Caller, bucket, prefix string, from record.Upload, limit int) (uploads []Open, err error) {
	records := s.files.Gate.PassTo(c, access.List, prefix).Records
	err = records.Each(coord.Named(bucket, ""), record.UploadsPrefix(prefix), from.Name(), max(limit, 128), func(f coord.Listed) bool {
		uploads = append(uploads, Open{record.ParseName(f.Name).Upload, usersHeaders(record.UploadStateOf(&f.Record).Headers)})
		return len(uploads) < limit
	})
	return uploads, err
}
