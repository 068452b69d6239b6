package upload

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

const (
	// maxUntidied bounds the uploads that requests have left to be tidied, maxTidying at a time. Package reclaim finds any others.
	maxUntidied = 8192
	maxTidying  = 16
	// partDeleters is how many parts of one upload are being deleted at once.
	partDeleters = 8
)

// Expired reports whether an open upload with this record has been sent nothing for upload-expiry.
// Nothing expires while the cluster's time is only a guess, which one wrong clock may have decided. No jump of it is age.
func (s *Service) Expired(id record.UploadID, state *record.Record) bool {
	clock, cfg := s.peers.Clock.Read(), s.files.Config()
	expiry := cfg.Settings.UploadExpiry
	now := cfg.Calendar.WithoutJumps(clock.Now, expiry, cfg.Settings.CalendarTick())
	return s.expiry.steady(expiry, s.rt.Elapsed()) && clock.Generation != 0 && id.Abandoned(state, now.Std(), expiry)
}

// Tidy ends an upload that has expired, and settles a claim that its Complete has left. If the upload has ended, it deletes the parts that its file does not name.
// Their bytes then go as those of any deleted record do. It is safe at any time, from any server.
func (s *Service) Tidy(bucket record.BucketID, u record.Upload) error {
	m := &multipart{s, s.files.Gate.Pass(access.Caller{Worker: true}), bucket, u}
	state, err := m.readWhole(m.Name())
	if err != nil {
		return err
	}
	if claimOf(&state).Claimed() {
		state.Live, err = m.settleIfDue(claimOf(&state))
		if state.Live {
			return err
		}
	}
	if state.Live {
		if !s.Expired(u.ID, &state) {
			return nil
		}
		if busy, err := m.hasRecentPart(); busy || err != nil {
			return err
		}
		_, err := m.swap(state.Origin, coord.Write{})
		if errors.Is(err, errChanged) {
			return nil // it has been renewed, claimed or ended meanwhile
		} else if err != nil {
			return err
		}
	}
	// The upload has ended, so this read settles every Complete that may still send its record. See complete.
	file, err := m.readWhole(m.File)
	if err != nil {
		return err
	}
	files := []*record.Manifest{file.Manifest}
	if file.History != nil { // the rows come after the head (rule V11)
		older, err := m.Records.ManifestsOf(m.key(m.File), u.ID)
		if err != nil {
			return err
		}
		files = append(files, older...)
	}
	var unnamed []string
	if err := m.eachPart(m.PartsPrefix(), "", func(p Part) bool {
		if !slices.ContainsFunc(files, func(f *record.Manifest) bool { return f.Names(u.ID, p.Part) }) {
			unnamed = append(unnamed, u.PartName(p.Part))
		}
		return true
	}); err != nil {
		return err
	}
	var failure atomic.Pointer[error]
	env.Each(s.rt, unnamed, partDeleters, func(name string) {
		if failure.Load() != nil {
			return
		}
		if err := m.remove(name); err != nil {
			failure.Store(&err)
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

// hasRecentPart reports whether a part has arrived within upload-expiry. The upload's own date cannot show that if the expiry
// has been lowered since, and a server that has restarted does not know whether it has.
func (m *multipart) hasRecentPart() (recent bool, _ error) {
	expiry := m.files.Config().Settings.UploadExpiry
	err := m.eachPart(m.PartsPrefix(), "", func(p Part) bool {
		recent = m.Records.Within(expiry, config.Time(p.Meta.Modified))
		return !recent
	})
	return recent, err
}

// readWhole is read for one who would delete on the strength of it. After a salvage from backups, a record can seem
// to be missing until the route is complete again.
func (m *multipart) readWhole(name string) (record.Record, error) {
	restoring := func() bool {
		route := m.files.Config().RouteOf(record.Key{Bucket: m.bucket, Name: name})
		return route != nil && route.IsRestoring()
	}
	was := restoring()
	r, err := m.read(name)
	if err == nil && (was || restoring()) {
		err = fmt.Errorf("%w: the route is being restored", coord.ErrUnavailable)
	}
	return r, err
}

// settleIfDue settles a claim that is overdue, or that a write has passed. It reports whether the upload may live on.
func (m *multipart) settleIfDue(c claim) (live bool, _ error) {
	present, err := m.read(m.File)
	if err != nil || m.fresh(&c) && !present.Origin.Above(c.First) {
		return true, err
	}
	ended, err := m.settle(c)
	if errors.Is(err, errChanged) {
		err = nil // somebody else is at work on it
	}
	return !ended, err
}

// tidyQueue has the uploads that requests have left to be tidied.
type tidyQueue struct {
	mu      sync.Mutex
	waiting []*multipart
	workers int
}

func (m *multipart) tidySoon() { m.TidySoon(m.bucket, m.Upload) }

// TidySoon frees an upload's parts without holding up the request that made them garbage.
func (s *Service) TidySoon(bucket record.BucketID, u record.Upload) {
	q := &s.tidying
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == maxUntidied {
		return
	}
	q.waiting = append(q.waiting, &multipart{bucket: bucket, Upload: u})
	if q.workers == maxTidying {
		return
	}
	q.workers++
	s.rt.Go(func() {
		for next := q.take(); next != nil; next = q.take() {
			_ = s.Tidy(next.bucket, next.Upload) // package reclaim tries again
		}
	})
}

// take returns nil if nothing waits, and the worker must then end.
func (q *tidyQueue) take() *multipart {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		q.waiting, q.workers = nil, q.workers-1
		return nil
	}
	next := q.waiting[0]
	q.waiting = q.waiting[1:]
	return next
}
