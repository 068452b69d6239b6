package s3

import (
	"bytes"
	"io"
	"strconv"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// slowBody is how long a body may go on arriving after its reservation before that is no place for it. A client cannot
// see how long its bytes stay in the network.
const slowBody = 250 * time.Millisecond

// slowSoleBody is slowBody for a write with extension.SoleHeader. No rival begins and ends in less.
const slowSoleBody = time.Millisecond

// offerTail tells the client of a reservation what tail its write may have.
func (q *request) offerTail(scope string) {
	offer := "true"
	if scope == "" {
		offer = extension.SharedTail
	}
	q.set(extension.TailHeader, offer)
}

// tailBytes returns how many of the body's last bytes are tails.
func (q *request) tailBytes() (n int64) {
	if q.r.Header[extension.TailHeader] != nil {
		n += extension.TailBytes
	}
	if q.r.Header[extension.SharedTailHeader] != nil && !q.query.Has(extension.ReserveParam) {
		n += extension.TailBytes
	}
	return n
}

// hideTail makes a request whose body has tails look like one without.
func (q *request) hideTail() error {
	hidden := q.tailBytes()
	if hidden == 0 {
		return nil
	}
	placed := q.r.Header[extension.ReservationHeader] != nil || q.r.Header[extension.TimeHeader] != nil
	tooShort := 0 <= q.r.ContentLength && q.r.ContentLength <= hidden
	if tooShort || !placed {
		return invalidArgument("A tail is for an upload that has " + extension.ReservationHeader +
			" or " + extension.TimeHeader + ", with a body before its tail.")
	}
	r := q.r.Clone(q.r.Context()) // net/http goes by its own copy for what is left to read
	r.Header.Del(extension.TailHeader)
	r.Header.Del(extension.SharedTailHeader)
	whole := r.Body
	if r.ContentLength < 0 {
		body := &allButTail{from: whole, size: int(hidden)}
		r.Body, q.tail = io.NopCloser(body), func() ([]byte, error) { return body.held, nil }
	} else {
		r.ContentLength -= hidden
		r.Header.Set("Content-Length", strconv.FormatInt(r.ContentLength, 10))
		r.Body = io.NopCloser(io.LimitReader(whole, r.ContentLength))
		q.tail = func() ([]byte, error) {
			q.r.Body = whole
			return io.ReadAll(q)
		}
	}
	q.r = r
	return nil
}

// allButTail reads a body of unknown length, and always holds its last size bytes back.
type allButTail struct {
	from io.Reader
	size int
	held []byte
}

func (b *allButTail) Read(p []byte) (n int, err error) {
	p = p[:min(len(p), freeBytes)]
	for n == 0 && err == nil && len(p) > 0 {
		n, err = b.from.Read(p)
		b.held = append(b.held, p[:n]...)
		n = copy(p, b.held[:max(len(b.held)-b.size, 0)])
		b.held = append(b.held[:0], b.held[n:]...)
	}
	return n, err
}

// readTail returns the text of the first tail, if there is one, once the body has been read.
func (q *request) readTail() (string, error) {
	if q.tail == nil {
		return "", nil
	}
	if _, err := io.Copy(io.Discard, q); err != nil {
		return "", readFailure(err)
	}
	tail, err := q.tail()
	if err != nil {
		return "", readFailure(err)
	}
	q.tail = nil
	return string(bytes.TrimRight(tail[:min(len(tail), extension.TailBytes)], " ")), nil
}

// placeAtLastByte follows an upload's body. The token or date in its tail replaces the request's. reserved may be nil.
func (q *request) placeAtLastByte(reserved *coord.Reservation) error {
	tail, err := q.readTail()
	if err != nil {
		return err
	}
	switch sent, isDate := q.localTime(tail); {
	case isDate && reserved != nil:
		q.heldUp = true
		return q.expireIfPassed(reserved, time.Since(sent))
	case isDate && q.dated != nil:
		q.dated.sent.Store(&sent)
		return nil
	case tail != "":
		if err := q.renewReservation(reserved, tail); err != nil {
			return err
		}
	}
	if reserved == nil {
		return nil
	}
	sole, once := q.r.Header[extension.SoleHeader] != nil, q.r.Header[extension.OnceHeader] != nil
	if sole && once {
		if renewed, err := q.reserveAnew(reserved); renewed || err != nil {
			return err
		}
	}
	sinceBegan, sinceReserved := time.Since(q.trace.began), q.Now().Sub(reserved.At.Std())
	sincePlaced, slow := min(sinceBegan, sinceReserved), slowBody
	if sole && !once {
		sincePlaced, slow = max(sinceBegan, sinceReserved), slowSoleBody
	}
	if sincePlaced < slow || q.r.Header[extension.PlacedHeader] != nil {
		return nil
	}
	ended := q.arrival.Waited()
	if sincePlaced-ended < slow {
		return nil
	}
	err = q.expireIfPassed(reserved, ended)
	if err != nil && sole {
		q.set(extension.SoleHeader, "true")
	}
	return err
}

// reserveAnew gives an upload that is sent once a ballot from after its last byte. Its token shows when its client was
// still sending, as a date would. So the new ballot counts only if it is announced in time after that (rule L7).
func (q *request) reserveAnew(reserved *coord.Reservation) (renewed bool, _ error) {
	late := func() bool { return coord.Overdue(q.Now().Sub(reserved.At.Std())) }
	if reserved.Swap || q.query.Has(uploadIDParam) || late() {
		return false, nil
	}
	newer, err := q.Backend.Reserve(q.caller, q.bucket, q.key)
	if err != nil || late() || newer.Bucket != reserved.Bucket {
		return false, err
	}
	*reserved = newer
	return true, nil
}

func (q *request) renewReservation(reserved *coord.Reservation, token string) error {
	q.r.Header.Set(extension.ReservationHeader, token)
	newer, err := q.reservation()
	if err != nil {
		return err
	}
	if reserved == nil || newer.Bucket != reserved.Bucket {
		return coord.ErrReservationExpired
	}
	*reserved = *newer
	return nil
}

// expireIfPassed is for an upload whose reservation is older than its last byte, which came some time ago. If the key's
// value is from in between, the upload would be acknowledged and never be seen. So its client must start it again.
func (q *request) expireIfPassed(reserved *coord.Reservation, ago time.Duration) error {
	if reserved.Swap || q.query.Has(uploadIDParam) || q.found != nil && q.found.Versioning != record.Unversioned {
		return nil // none of these goes beneath another write
	}
	lastByte := q.Now().Add(-ago).UnixNano()
	present, err := q.Backend.ReserveSwap(q.caller, q.bucket, q.key, nil) // a read that shows deletes too
	if err != nil {
		return err
	}
	rival := present.Base
	passed := rival.Above(reserved.Ballot) && rival.Write != reserved.Ballot.Write
	cameLater := lastByte < rival.Date() && rival.Date() <= q.Now().UnixNano()
	if passed && !cameLater {
		return coord.ErrReservationExpired
	}
	return nil
}
