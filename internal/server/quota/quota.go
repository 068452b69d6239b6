package quota

import (
	"cmp"
	"errors"
	"math"
	"sync"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

const (
	// A bucket may pass its quota by one part in margin.
	margin    = 100
	maxMeters = 1 << 17

	// A record takes space however small its file or part is. So a quota of bytes allows one record
	// for each bytesPerRecord of them, and at least leastRecords.
	bytesPerRecord = 256
	leastRecords   = 100
)

// ErrOverQuota means that a write would take its bucket past its quota. The text around it is for the bucket's users.
var ErrOverQuota = errors.New("the bucket is at its quota")

type weight = record.Weight

// Service is one server's part in quotas. Its methods block, and are safe for concurrent use.
type Service struct {
	records *coord.Coordinator
	rt      env.Runtime
	peers   *peers.Peers

	mu     sync.Mutex
	meters map[record.BucketID]*meter
}

// New returns a Service.
func New(records *coord.Coordinator) *Service {
	return &Service{records: records, rt: records.Runtime, peers: records.Peers, meters: map[record.BucketID]*meter{}}
}

// meterOf returns nil unless the bucket has a quota. A meter that is replaced is like that of a server which has died.
func (s *Service) meterOf(id record.BucketID) *meter {
	b := s.records.Config().Bucket(id)
	if b == nil || b.Quota == (config.Quota{}) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if m := s.meters[id]; m != nil && m.limit == limitOf(b.Quota) {
		return m
	}
	if len(s.meters) == maxMeters {
		clear(s.meters)
	}
	s.meters[id] = newMeter(s, b)
	return s.meters[id]
}

func limitOf(q config.Quota) weight {
	const none = math.MaxInt64 / 2
	bytes := cmp.Or(q.Bytes, none)
	return weight{Files: cmp.Or(q.Files, none), Bytes: bytes, Records: max(bytes/bytesPerRecord, leastRecords)}
}

func divided(w weight, by int64) weight {
	return weight{Files: w.Files / by, Bytes: w.Bytes / by, Records: w.Records / by}
}

// shareOf returns what each server may admit without asking. A quarter of the margin is left for the shares of servers
// that have restarted, whose last writes may still be on their way.
func shareOf(limit weight, servers int) weight {
	share := divided(limit, (4*margin*int64(servers)+2)/3)
	if min(share.Files, share.Bytes, share.Records) == 0 {
		return weight{}
	}
	return share
}

// whole returns the weight of a file or a part that replaces nothing. A full bucket takes no empty file either.
func whole(name string, size int64) weight {
	w := weight{Files: 1, Bytes: max(size, 1), Records: 1}
	if record.IsPart(name) {
		w.Files = 0
	}
	if size == Delete {
		w.Bytes = 0
	}
	return w
}

// fits reports whether w is within room in each way in which adds is above zero.
func fits(w, room, adds weight) bool {
	return (adds.Files == 0 || w.Files <= room.Files) &&
		(adds.Bytes == 0 || w.Bytes <= room.Bytes) &&
		(adds.Records == 0 || w.Records <= room.Records)
}
