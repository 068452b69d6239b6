package blob

import (
	"fmt"
	"sync/atomic"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

// When the disks or the links are the limit, new blobs wait here, by bucket, and the excess is refused before any copy
// is sent. Every server both writes and holds, so three windows' worth wait at the average holder, in a fleet of any size.
// A blob leaves with its second answer, so one slow holder takes up no room.
const (
	windowBytes = 16 << 20
	// blobWork stands for the costs of a blob that do not depend on its size.
	blobWork                = 32 << 10
	fewWaiters, mostWaiters = 16, 1 << 14
)

func newWindow(rt env.Runtime) *turns.Queue {
	return turns.New(rt, turns.Options{Fits: turns.Width(windowBytes), FewWaiters: fewWaiters, MostWaiters: mostWaiters})
}

// flight is a blob's place in the window, for its first attempt. Later ones are spaced out by rests.
type flight struct {
	window *turns.Queue
	turn   turns.Turn
	// awaited counts the answers until it leaves.
	awaited atomic.Int32
}

// takeOff waits for the blob's turn. To refuse a later blob of an upload would waste the earlier ones.
func (s *staging) takeOff() (*flight, error) {
	f := &flight{window: s.window}
	f.turn = turns.Turn{Bucket: uint64(s.key.Bucket), Work: turns.Work(blobWork + s.data.Len()), Begun: s.follows, Patience: patience}
	f.awaited.Store(config.Quorum)
	if err := s.window.Await(f.turn); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return f, nil
}

// answered is told of each copy that has ended, or was not sent. The flight may be nil.
func (f *flight) answered() {
	if f != nil && f.awaited.Add(-1) == 0 {
		f.window.Leave(&f.turn)
	}
}
