package ext

import (
	"strconv"
	"sync/atomic"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/access"
)

// Dates is what a write's client has said of when it was sending. Its zero value is for a write with no date.
type Dates struct {
	dated  *datedWrite // nil unless the request has come with a date
	heldUp bool
}

// Dated reports whether the request has come with a date.
func (d *Dates) Dated() bool { return d.dated != nil }

// HeldUp reports whether the tail of a reserved upload has a date, since a gateway has got no newer reservation in time.
func (d *Dates) HeldUp() bool { return d.heldUp }

// Follow lets the backends ask c how old a write is, so that they refuse one which its client may have given up.
func (s *Service) Follow(x *transport.Exchange, d *Dates, c *access.Caller) {
	arrived := x.Arrival()
	began := arrived.Began
	c.Waited, c.AwaitsClient = arrived.Waited, awaitsClient(x)
	c.Age = func() time.Duration { return time.Since(began) }
	if sent, ok := s.localTime(x.Header(extension.TimeHeader)); ok {
		// The network may have held it up too. A false date can only get this request refused.
		began = began.Add(min(sent.Sub(began), 0))
		dated := new(datedWrite)
		dated.sent.Store(&began)
		d.dated, c.Dated = dated, true
		c.Waited = func() time.Duration { return max(time.Since(*dated.sent.Load()), arrived.Waited()) }
	}
}

// datedWrite follows a write that has come with a date, so that its bytes are no sign of a client that still waits.
type datedWrite struct {
	// sent is when the client was last known to be sending: at the write's date, and then at its tail's.
	sent atomic.Pointer[time.Time]
}

// localTime turns a date in the cluster's time into a reading of this server's monotonic clock.
func (s *Service) localTime(date string) (_ time.Time, ok bool) {
	if date == "" {
		return time.Time{}, false
	}
	nanoseconds, err := strconv.ParseInt(date, 10, 64)
	return time.Now().Add(time.Unix(0, nanoseconds).Sub(s.Now())), err == nil
}

// awaitsClient is nil for a request that is too small to hold its key's turn.
func awaitsClient(x *transport.Exchange) func() bool {
	if 0 <= x.R.ContentLength && x.R.ContentLength <= record.MaxBlobSize {
		return nil
	}
	return x.Arrival().AwaitsClient
}

// TellTime gives the client a date for its next write.
func (s *Service) TellTime(x *transport.Exchange) {
	x.Set(extension.TimeHeader, strconv.FormatInt(s.Now().UnixNano(), 10))
}
