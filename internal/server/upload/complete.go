package upload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// Completion is a request to make a file of an upload's parts.
type Completion struct {
	Bucket string
	record.Upload
	// ETag is the file's, and is not empty. Completions with the same ETag are attempts at one thing.
	ETag string
	// PartETags says which sending of each part the client means.
	PartETags PartETags
	// Assemble is given the upload's headers, and of each number the sending that is meant, or else the latest.
	// It picks the file's parts, in order of number, and describes the file. It may be called several times.
	Assemble func(headers []record.Header, stored []Part) ([]record.Part, record.Meta, error)
	// Listed, when set, is told how many stored parts have been read, as they come. It may wait for memory, or fail.
	Listed func(parts int) error
	// If, Abandoned, Reserved, Since, Copy and Placing are as in a Write.
	If        func(present *record.Record) error
	Abandoned func() bool
	Reserved  *coord.Reservation
	Since     *coord.Reservation
	Copy      *record.Source
	Placing   record.Placing

	place *coord.Place
}

// holdsTurn reports whether the call may have other writes of its key wait for it.
func (c *Completion) holdsTurn() bool {
	return cmp.Or(c.Reserved, c.Since) == nil && c.If == nil && c.Copy == nil
}

var (
	// errCompleted fails the write of a file that another attempt has written.
	errCompleted = errors.New("the file has been written")
	// errPassed fails the write of a file whose key has had a value since the upload was claimed.
	errPassed = errors.New("another write has passed the claim on the upload")
)

// Complete claims the upload, writes the file and ends the upload. It moves no bytes, and returns the file's record.
// It takes effect once. It may be repeated until a write with no condition has replaced the file. If others have,
// the record has only its Origin and ETag. As with a Write, it has no Origin if a concurrent write has replaced it unseen.
func (s *Service) Complete(c access.Caller, req Completion) (file record.Record, err error) {
	pass := s.files.Gate.PassTo(c, access.Write, req.File)
	waited := pass.Waited()
	m, found, err := s.findUpload(pass, req.Bucket, req.Upload)
	if err == nil {
		err = m.checkComplete(&found)
	}
	reserved, seen := cmp.Or(req.Reserved, req.Since) != nil, 0
	req.place = coord.NewPlace(req.File, waited)
	if reserved { // that gives it its place, and this one only says what it can go beneath
		req.place = coord.NewPlace(req.File, func() time.Duration { return 0 })
	}
	if err == nil {
		err = m.Records.TakePlace(m.ref(m.File), req.place, coord.WatchRivals)
	}
	if err == nil && req.holdsTurn() {
		m.Records.Keep(req.place, m.writeID(req.ETag), func() bool { return true }) // the claim takes two syncs
		defer req.place.Stop()
		m = m.with(m.Records.At(req.place))
	}
	if err == nil && !reserved {
		seen, err = m.countInTime(m.PartsPrefix(), waited)
	}
	if err == nil {
		err = m.untilSteady(func() (err error) {
			file, err = m.complete(&req, seen, waited)
			return err
		})
	}
	if !errors.Is(err, ErrNoSuchUpload) && !errors.Is(err, errCompleted) && !errors.Is(err, errPassed) || errors.Is(err, coord.ErrIndeterminate) {
		return file, err
	}
	work, readErr := m.Records.FindWork(m.ref(m.File), m.writeID(req.ETag))
	switch {
	case readErr != nil:
		return record.Record{}, readErr
	case work.Present.Manifest.Of(m.ID) && work.Present.Meta.ETag == req.ETag:
		file = work.Present
		file.Origin = file.CurrentSince() // the head has a new one whenever another version is removed
		return file, nil
	case !work.Origin.IsZero():
		history := historyOf(work.Origin, work.Version)
		return record.Record{Origin: work.Origin, Meta: record.Meta{ETag: req.ETag}, History: history}, nil
	case m.wasReplaced(&req):
		return record.Record{Meta: record.Meta{ETag: req.ETag}}, nil
	case errors.Is(err, errPassed):
		return record.Record{}, fmt.Errorf("%w: %s", coord.ErrIndeterminate, err.Error())
	}
	return record.Record{}, ErrNoSuchUpload
}

// historyOf returns as much of a History as tells which version a write has made.
func historyOf(origin record.Ballot, version record.VersionRef) *record.History {
	if version.IsZero() {
		return nil
	}
	h := &record.History{ID: origin}
	if version.Null {
		h.Null = h.ID
	}
	return h
}

// wasReplaced reports whether an upload that has ended during a call was spent on the call's file, and a concurrent write has
// replaced that. It does not matter then whether any attempt wrote the file.
func (m *multipart) wasReplaced(req *Completion) bool {
	if req.If != nil {
		return false
	}
	found, err := m.read(m.Name())
	state := record.UploadStateOf(&found)
	return err == nil && state.Ended && state.ETag == req.ETag && m.Records.Replaced(req.place)
}

// untilSteady repeats a step for as long as it fails because the upload's record has changed.
func (m *multipart) untilSteady(step func() error) error {
	for giveUp := m.rt.Elapsed() + coord.Patience; m.rt.Elapsed() < giveUp; {
		if err := step(); !errors.Is(err, errChanged) || errors.Is(err, coord.ErrIndeterminate) {
			return err
		}
	}
	return fmt.Errorf("%w: %s", coord.ErrUnavailable, errChanged.Error())
}

// complete is one try under one claim. errPassed means that the upload has ended, since a rival attempt may have made the file.
func (m *multipart) complete(req *Completion, seen int, waited func() time.Duration) (record.Record, error) {
	file, held, err := m.prepare(req)
	if err != nil {
		return record.Record{}, err
	}
	if err := m.yieldToDropped(req, file.Manifest, seen, waited); err != nil {
		if ended := m.giveBack(held, false); ended {
			err = errPassed
		}
		return record.Record{}, err
	}
	w := coord.Write{Value: file, ID: m.writeID(req.ETag), Above: held.First, Abandoned: req.Abandoned, Reserved: req.Reserved, Since: req.Since}
	w.Place, w.Blind = req.place, req.If == nil
	w.Value.From, w.Copy, w.Placing = req.Copy, req.Copy != nil, req.Placing
	w.Call.First = true // whether another attempt has made the file is for the condition to say
	w.If = func(present *record.Record) error {
		if err := m.refuse(req, present); err != nil {
			return err
		}
		// Where every write since the claim has kept a lineage, that can show that none of them has made the file.
		// Without versions a new claim will do as well, unless the call would lose the turn that it holds.
		claimsAnew := present.History == nil && !req.holdsTurn()
		if present.Origin.Above(held.First) && (claimsAnew || m.mayBeMade(present, &held)) {
			return errPassed
		}
		// Tidy must not delete a part that a late Complete then names. This check runs after the round has left its promise.
		// So whoever ends the claim and then reads the file has either made it fail, or meets the promise and settles the round.
		return m.stillHolds(held)
	}
	written, err := m.files.Put(m.Pass, m.ref(m.File), m.Gated(w))
	if err == nil || errors.Is(err, errCompleted) && !errors.Is(err, coord.ErrIndeterminate) {
		m.end()
		written.Record.History = historyOf(written.Record.Origin, written.Version)
		return written.Record, err
	}
	if errors.Is(err, ErrNoSuchUpload) {
		return record.Record{}, err
	}
	// While the claim is this call's alone, no other attempt has made the file, and none can once the upload has ended.
	if w.Blind && held.alone && lostToRival(err) && m.Records.Replaced(req.place) {
		switch _, err := m.swap(held.origin, m.Gated(m.become(held.spent()))); {
		case err == nil:
			m.tidySoon()
			return record.Record{Meta: file.Meta}, nil
		case errors.Is(err, coord.ErrIndeterminate):
			return record.Record{}, err
		}
	}
	switch ended := m.giveBack(held, errors.Is(err, coord.ErrIndeterminate)); {
	case errors.Is(err, coord.ErrIndeterminate):
	case ended:
		err = errPassed
	case errors.Is(err, errPassed):
		err = errChanged
	}
	return record.Record{}, err
}

// yieldToDropped refuses a Complete that would drop a part which was sent after the Complete began, since its client may have
// given up. The upload must be claimed: see confirmPart.
func (m *multipart) yieldToDropped(req *Completion, file *record.Manifest, seen int, waited func() time.Duration) error {
	dropped := func(p Part) bool { return !file.Names(m.ID, p.Part) }
	if r := cmp.Or(req.Reserved, req.Since); r != nil {
		age := func() time.Duration { return m.peers.ClusterTime().Sub(r.At.Std()) }
		n, err := m.count(m.PartsPrefix(), func(p Part) bool { return dropped(p) && m.Records.Within(age(), config.Time(p.Origin.Counter)) })
		if n > 0 {
			return coord.ErrReservationExpired // so a client that is still there starts again
		}
		return err
	}
	err := m.yieldToParts(m.PartsPrefix(), seen, waited)
	if errors.Is(err, coord.ErrLate) {
		if n, listErr := m.count(m.PartsPrefix(), dropped); n == 0 {
			return listErr
		}
	}
	return err
}

// lostToRival reports whether the write of a file has had no effect because of another write to its key.
func lostToRival(err error) bool {
	lost := errors.Is(err, errPassed) || errors.Is(err, coord.ErrConflict) || errors.Is(err, coord.ErrReservationExpired)
	return lost && !errors.Is(err, coord.ErrIndeterminate)
}

// end ends an upload whose file is stored. If that fails, the next call on the upload or Tidy does it.
func (m *multipart) end() {
	_ = m.remove(m.Name())
	m.tidySoon()
}

// prepare returns the file to write, and a claim under which to write it. A Complete that must fail claims nothing.
func (m *multipart) prepare(req *Completion) (file record.Record, held claim, err error) {
	stored, state, err := m.metered(req.Listed).parts(1, math.MaxUint16, req.PartETags)
	if err != nil {
		return file, held, err
	}
	held = claimOf(&state)
	if held.Claimed() && (held.ETag != req.ETag || held.Fenced) {
		return file, held, m.awaitClaim(&state)
	}
	file = record.Record{Live: true, Manifest: &record.Manifest{Upload: m.ID}}
	if file.Manifest.Parts, file.Meta, err = req.Assemble(usersHeaders(held.Headers), stored); err != nil {
		return file, held, err
	}
	for _, p := range file.Manifest.Parts {
		file.Size += p.Blob.Size
	}
	present, err := m.read(m.File)
	switch {
	case err != nil:
		return file, held, err
	case present.Manifest.Of(m.ID), !m.madeAs(&present, req.ETag).IsZero():
		m.end()
		return file, held, errCompleted
	case held.Claimed() && present.Origin.Above(held.First):
		return file, held, m.settleAndLookAgain(held)
	case req.Reserved != nil && present.Origin.Above(req.Reserved.Base):
		return file, held, m.expire(req, held)
	case req.If != nil && req.Reserved == nil: // a reserved write must learn whether its refusal holds for every attempt
		if err := req.If(&present); err != nil {
			return file, held, err
		}
	}
	if err := m.checkParts(&file); err != nil {
		return file, held, err
	}
	// The claim must leave the file free to take the turn that the call holds.
	held, err = m.with(m.Records.Below(req.place)).takeClaim(held, req, present.Ballot)
	return file, held, err
}

// with returns a handle that uses another Coordinator.
func (m *multipart) with(records *coord.Coordinator) *multipart {
	handle, pass := *m, *m.Pass
	pass.Records, handle.Pass = records, &pass
	return &handle
}

// metered returns a handle that counts the records which it lists, and tells listed, unless that is nil.
func (m *multipart) metered(listed func(int) error) *multipart {
	if listed == nil {
		return m
	}
	n := 0
	return m.with(m.Records.Metered(func(*coord.Listed) error {
		n++
		return listed(n)
	}))
}

// expire ends an attempt whose reservation a write has passed. Its client will start again, and forget every attempt so far.
// A claim that one of those took later would look as if it might have made the file, and could end the upload.
// So this attempt takes none, and changes the upload's record, which stops any other that has yet to see the write.
func (m *multipart) expire(req *Completion, found claim) error {
	if err := m.reopen(found); err != nil {
		return err
	}
	// This write is never made. It learns whether its refusal holds for every attempt.
	w := coord.Write{ID: m.writeID(req.ETag), Reserved: req.Reserved, Call: coord.Call{First: true}}
	w.If = func(present *record.Record) error {
		return cmp.Or(m.refuse(req, present), coord.ErrReservationExpired)
	}
	_, err := m.Records.Put(m.ref(m.File), w)
	return cmp.Or(err, errCompleted)
}

// refuse says why a Complete must not replace a value, whatever its claim.
func (m *multipart) refuse(req *Completion, present *record.Record) error {
	switch {
	case present.Manifest.Of(m.ID), !m.madeAs(present, req.ETag).IsZero():
		return errCompleted
	case req.If != nil:
		return req.If(present)
	}
	return nil
}

// Abort ends an upload. If it returns nil, no file was or will be made of the upload.
// Every attempt at a call that has a name succeeds if one has, since they end the upload under one id.
func (s *Service) Abort(c access.Caller, bucket string, u record.Upload) error {
	pass := s.files.Gate.PassTo(c, access.Write, u.File)
	waited := pass.Waited()
	var id record.WriteID
	if c.Call != "" {
		id = coord.Call{Name: "abort " + c.Call, Whole: true}.WriteID(nil)
	}
	m, found, err := s.findUpload(pass, bucket, u)
	if err == nil {
		err = m.abort(&found, id, waited)
	}
	if id == 0 || !errors.Is(err, ErrNoSuchUpload) {
		return err
	}
	if ended, readErr := m.read(m.Name()); readErr != nil || !ended.Live && ended.Origin.Write == id {
		return readErr
	}
	return err
}

func (m *multipart) abort(found *record.Record, id record.WriteID, waited func() time.Duration) error {
	if err := m.checkAbort(found); err != nil {
		return err
	}
	seen, err := m.countInTime(m.PartsPrefix(), waited)
	if err != nil {
		return err
	}
	return m.untilSteady(func() error {
		state, err := m.state()
		if err != nil {
			return err
		}
		if claimOf(&state).Claimed() {
			return m.awaitClaim(&state)
		}
		// A condition is asked after each round's promise, which confirmPart needs. The gate is not asked again once the write is in doubt.
		end := m.Gated(coord.Write{ID: id, If: func(*record.Record) error { return m.yieldToParts(m.PartsPrefix(), seen, waited) }})
		if _, err := m.swap(state.Origin, end); err != nil {
			return err
		}
		m.tidySoon()
		return nil
	})
}
