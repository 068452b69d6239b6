package wire

import "math"

// AddGarbage takes one server's report into a reply whose SpareGarbage began at zero.
// Every owner of a key counts its garbage. A write waits for about that many releases in a row, so the sum is not divided.
func (r *ReportReply) AddGarbage(u Usage) {
	r.Releasing = r.Releasing || u.Releasing
	switch {
	case u.Releasing && u.Garbage == 0:
		r.SpareGarbage = nil
	case r.SpareGarbage != nil:
		*r.SpareGarbage += u.Garbage - u.AwaitedRoom
	}
}

// GarbageToSpare returns how many more bytes writes may wait for.
func (r *ReportReply) GarbageToSpare() int64 {
	switch {
	case !r.Releasing:
		return 0
	case r.SpareGarbage == nil:
		return math.MaxInt64
	}
	return *r.SpareGarbage
}
