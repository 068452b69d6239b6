package ext

import (
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// slowBody is how long a body may go on arriving after its reservation before that is no place for it. A client cannot
// see how long its bytes stay in the network.
const slowBody = 250 * time.Millisecond

// slowSoleBody is slowBody for a write with extension.SoleHeader. No rival begins and ends in less.
const slowSoleBody = time.Millisecond

// offerTail tells the client of a reservation what tail its write may have.
func offerTail(x *transport.Exchange, scope string) {
	offer := "true"
	if scope == "" {
		offer = extension.SharedTail
	}
	x.Set(extension.TailHeader, offer)
}

// tailBytes returns how many of the body's last bytes are tails.
func tailBytes(x *transport.Exchange) (n int64) {
	if x.R.Header[extension.TailHeader] != nil {
		n += extension.TailBytes
	}
	if x.R.Header[extension.SharedTailHeader] != nil && !x.Query.Has(extension.ReserveParam) {
		n += extension.TailBytes
	}
	return n
}

// HideTail makes a request whose body has tails look like one without.
func HideTail(x *transport.Exchange) error {
	hidden := tailBytes(x)
	if hidden == 0 {
		return nil
	}
	placed := x.R.Header[extension.ReservationHeader] != nil || x.R.Header[extension.TimeHeader] != nil
	tooShort := 0 <= x.R.ContentLength && x.R.ContentLength <= hidden
	if tooShort || !placed {
		return s3err.InvalidArgument("A tail is for an upload that has " + extension.ReservationHeader +
			" or " + extension.TimeHeader + ", with a body before its tail.")
	}
	x.CutTail(hidden)
	return nil
}

// placer is one call of PlaceAtLastByte.
type placer struct {
	*Service
	*transport.Exchange
	*Dates
	caller *access.Caller
	found  *config.Bucket
}

// PlaceAtLastByte follows an upload's body. The token or date in its tail replaces the request's. found and reserved may be nil.
func (s *Service) PlaceAtLastByte(x *transport.Exchange, d *Dates, c *access.Caller, found *config.Bucket, reserved *coord.Reservation) error {
	p := placer{s, x, d, c, found}
	return p.place(reserved)
}

func (p *placer) place(reserved *coord.Reservation) error {
	tail, err := p.ReadTail()
	if err != nil {
		return err
	}
	switch sent, isDate := p.localTime(tail); {
	case isDate && reserved != nil:
		p.heldUp = true
		return p.expireIfPassed(reserved, time.Since(sent))
	case isDate && p.dated != nil:
		p.dated.sent.Store(&sent)
		return nil
	case tail != "":
		if err := p.renewReservation(reserved, tail); err != nil {
			return err
		}
	}
	if reserved == nil {
		return nil
	}
	sole, once := p.R.Header[extension.SoleHeader] != nil, p.R.Header[extension.OnceHeader] != nil
	if sole && once {
		if renewed, err := p.reserveAnew(reserved); renewed || err != nil {
			return err
		}
	}
	sinceBegan, sinceReserved := time.Since(p.Watch.Began), p.Now().Sub(reserved.At.Std())
	sincePlaced, slow := min(sinceBegan, sinceReserved), slowBody
	if sole && !once {
		sincePlaced, slow = max(sinceBegan, sinceReserved), slowSoleBody
	}
	if sincePlaced < slow || p.R.Header[extension.PlacedHeader] != nil {
		return nil
	}
	ended := p.Arrival().Waited()
	if sincePlaced-ended < slow {
		return nil
	}
	err = p.expireIfPassed(reserved, ended)
	if err != nil && sole {
		p.Set(extension.SoleHeader, "true")
	}
	return err
}

// reserveAnew gives an upload that is sent once a ballot from after its last byte. Its token shows when its client was
// still sending, as a date would. So the new ballot counts only if it is announced in time after that (rule P1).
func (p *placer) reserveAnew(reserved *coord.Reservation) (renewed bool, _ error) {
	late := func() bool { return coord.Overdue(p.Now().Sub(reserved.At.Std())) }
	if reserved.Swap || p.Query.Has(spec.UploadIDParam) || late() {
		return false, nil
	}
	newer, err := p.Backend.Reserve(*p.caller, p.Bucket, p.Key)
	if err != nil || late() || newer.Bucket != reserved.Bucket {
		return false, err
	}
	*reserved = newer
	return true, nil
}

func (p *placer) renewReservation(reserved *coord.Reservation, token string) error {
	p.R.Header.Set(extension.ReservationHeader, token)
	newer, err := p.Reservation(p.Exchange)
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
func (p *placer) expireIfPassed(reserved *coord.Reservation, ago time.Duration) error {
	if reserved.Swap || p.Query.Has(spec.UploadIDParam) || p.found != nil && p.found.Versioning != record.Unversioned {
		return nil // none of these goes beneath another write
	}
	lastByte := p.Now().Add(-ago).UnixNano()
	present, err := p.Backend.ReserveSwap(*p.caller, p.Bucket, p.Key, nil) // a read that shows deletes too
	if err != nil {
		return err
	}
	rival := present.Base
	passed := rival.Above(reserved.Ballot) && rival.Write != reserved.Ballot.Write
	cameLater := lastByte < rival.Date() && rival.Date() <= p.Now().UnixNano()
	if passed && !cameLater {
		return coord.ErrReservationExpired
	}
	return nil
}
