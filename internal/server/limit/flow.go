package limit

import (
	"math"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// A transfer moves one part in piecesPerSecond of its limit each time that it passes the gate, and at least leastPiece bytes.
const piecesPerSecond, leastPiece = 50, 1 << 10

// mostJoined is how many flows of one bucket a server lets Join. The AWS CLI moves ten parts at a time.
const mostJoined = 32

// Flow paces the bytes of one call that has passed its gate. Were a large file only charged, it would go at full speed,
// and its bucket would then be shut for minutes.
type Flow struct {
	service *Service
	bucket  record.BucketID
	room    int64
	joined  bool
	// Charged is how many bytes have moved.
	Charged int64
}

// Flow returns one that has room for its first piece.
func (s *Service) Flow(bucket record.BucketID) Flow {
	f := Flow{service: s, bucket: bucket}
	f.room = f.piece()
	return f
}

// Join is for a part or a range of a file that a client moves in many calls. Those keep the gate busy, and it would
// refuse most of the rest. So Join stands in for Ask, and returns a Flow that waits for its first piece too, and must End.
// It reports false if too many are waiting.
func (s *Service) Join(b *config.Bucket) (_ Flow, ok bool) {
	if s.Recheck(b, Bytes) != nil {
		return Flow{}, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.joined[b.ID] >= mostJoined {
		return Flow{}, false
	}
	s.joined[b.ID]++
	return Flow{service: s, bucket: b.ID, joined: true}, true
}

// End makes way for another to Join.
func (f *Flow) End() {
	if !f.joined {
		return
	}
	s := f.service
	s.mu.Lock()
	defer s.mu.Unlock()
	s.joined[f.bucket]--
	if s.joined[f.bucket] == 0 {
		delete(s.joined, f.bucket)
	}
}

func (f *Flow) piece() int64 {
	if rate := Bytes.rateIn(f.service.Config().Bucket(f.bucket)); rate > 0 {
		return max(rate/piecesPerSecond, leastPiece)
	}
	return math.MaxInt32 // the limit has been lifted
}

// Room returns how many bytes may move now. After a zero, the caller waits about 20 ms before it asks again.
func (f *Flow) Room() int64 {
	if f.room <= 0 && f.service.Ask(f.service.Config().Bucket(f.bucket), Bytes) == nil {
		f.room = f.piece()
	}
	return max(f.room, 0)
}

// Moved charges for some bytes.
func (f *Flow) Moved(n int64) {
	f.room, f.Charged = f.room-n, f.Charged+n
	f.service.Charge(f.service.Config().Bucket(f.bucket), Bytes, n)
}
