package meter

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

const (
	storers = 32
	// showWithin leaves an operator's request a second to spare.
	showWithin = 2 * time.Second
	// maxShown bounds the buckets of one request.
	maxShown = 2000
	// storeTries is how often a store yields to another server's.
	storeTries = 3
)

var (
	errOvertaken = errors.New("another server has stored the meters meanwhile")
	errClosed    = errors.New("the bucket is being deleted")
)

func countsByBucket(counts []wire.BucketCount) map[record.BucketID][]wire.BucketCount {
	by := map[record.BucketID][]wire.BucketCount{}
	for _, c := range counts {
		by[c.Bucket] = append(by[c.Bucket], c)
	}
	return by
}

// store adds counts to a bucket's record. It calls stored with the totals of each value that is known to be durable.
func (s *Service) store(id record.BucketID, counts []wire.BucketCount, stored func(record.Totals)) error {
	// A boot's count is passed over once a later boot's has been taken.
	slices.SortFunc(counts, func(a, b wire.BucketCount) int { return cmp.Compare(a.Count.Boot, b.Count.Boot) })
	err := errOvertaken
	for try := 0; try < storeTries && errors.Is(err, errOvertaken); try++ {
		err = s.tryStore(record.MetersKey(id), counts, stored)
	}
	return err
}

func (s *Service) tryStore(key record.Key, counts []wire.BucketCount, stored func(record.Totals)) error {
	found, err := s.Records.Glance(key, showWithin)
	if err != nil {
		return err
	}
	meters, err := record.MetersIn(&found)
	if err != nil {
		return err
	}
	stored(meters.Sum())
	grown := false
	for _, c := range counts {
		grown = meters.Take(c.Count) || grown
	}
	if !grown {
		return nil
	}
	if r := s.Records.Config().RouteOf(key); r == nil || r.Last().Closed {
		return errClosed // a write could open it again
	}
	write := coord.Write{If: func(present *record.Record) error {
		if !slices.Equal(present.Meta.Headers, found.Meta.Headers) {
			return errOvertaken
		}
		return nil
	}}
	if write.Value, err = meters.Record(); err != nil {
		return err
	}
	if _, err = s.Records.Put(coord.ByID(key), write); err == nil {
		stored(meters.Sum())
	}
	return err
}

// show gathers and stores every server's counts of some buckets. It returns what is stored within showWithin.
func (s *Service) show(names []string) (shown []wire.Shown) {
	if len(names) == 0 {
		return nil
	}
	cfg, deadline := s.Records.Config(), s.rt.Elapsed()+showWithin
	var ids []record.BucketID
	for _, name := range names[:min(len(names), maxShown)] {
		if b := cfg.BucketNamed(name); b != nil {
			ids = append(ids, b.ID)
		}
	}
	counts := s.gather(cfg, ids)
	var mu sync.Mutex
	totals, done := map[record.BucketID]record.Totals{}, s.rt.NewSignal()
	s.rt.Go(func() {
		defer done.Notify()
		env.Each(s.rt, ids, storers, func(id record.BucketID) {
			if deadline-s.rt.Elapsed() < showWithin/4 {
				return // it is better left for the next request than shown without its latest counts
			}
			_ = s.store(id, counts[id], func(t record.Totals) { // whoever has the counts keeps them
				mu.Lock()
				defer mu.Unlock()
				totals[id] = t
			})
		})
	})
	done.Wait(max(deadline-s.rt.Elapsed(), 0))
	mu.Lock()
	defer mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(totals)) {
		shown = append(shown, wire.Shown{Bucket: cfg.Bucket(id).Name, Totals: totals[id]})
	}
	return shown
}

func (s *Service) gather(cfg *config.Config, ids []record.BucketID) map[record.BucketID][]wire.BucketCount {
	requests := map[config.ServerID]wire.Request{}
	for server := range cfg.Servers() {
		requests[server.ID] = wire.Request{Meter: &wire.Meter{Gather: ids}}
	}
	gone := func(id config.ServerID) bool { return s.peers.Gone(id) || cfg.Server(id).Leaves != 0 && s.failing(id) }
	replies := s.peers.SendEach(requests, askTimeout)(gone)
	var counts []wire.BucketCount
	for _, id := range slices.Sorted(maps.Keys(replies)) {
		if reply := replies[id]; reply != nil && reply.Meter != nil {
			counts = append(counts, reply.Meter.Counts...)
		}
	}
	return countsByBucket(counts)
}
