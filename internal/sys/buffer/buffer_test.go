package buffer

import (
	"runtime"
	"strings"
	"testing"
)

func panics(f func()) (did bool) {
	defer func() { did = recover() != nil }()
	f()
	return false
}

func TestBuffersBeginAtAPageAndWasteLittle(t *testing.T) {
	for _, pool := range []*Pool{nil, NewPool(1 << 20), NewChecked()} {
		for _, n := range []int{1, PageSize, PageSize + 1, 5 * PageSize, 60_016, 300_000, 1<<20 + 1} {
			b := pool.Get(n)
			if data := b.Bytes(); len(data) != n || cap(data) != n || toNextPage(data) != 0 {
				t.Errorf("asked for %d bytes: got %d of %d, %d before a page", n, len(data), cap(data), toNextPage(data))
			}
			if b.Footprint() < n || b.Footprint() > wholePages(n)*17/16 {
				t.Errorf("%d bytes take %d", n, b.Footprint())
			}
			b.Release()
		}
	}
}

func TestMemoryIsReusedOnlyAfterItsLastReference(t *testing.T) {
	pool := NewPool(1 << 20)
	first := pool.Copy([]byte("the first user"))
	part := first.Slice(4, 9).Share()
	first.Release()
	first.Release() // a mistake, which must not end the other reference
	pool.Copy([]byte("the other user"))
	if got := string(part.Bytes()); got != "first" || pool.Stats().Reused != 0 {
		t.Fatalf("a shared view reads %q, and the pool has %+v", got, pool.Stats())
	}
	part.Release()
	pool.Get(1)
	if got := pool.Stats(); got != (Stats{Reused: PageSize, Allocated: 2 * PageSize}) {
		t.Errorf("after the last release the pool has %+v", got)
	}
}

func TestIdleMemoryIsBoundedAndFollowsDemand(t *testing.T) {
	const limit = 8 * PageSize
	pool := NewPool(limit)
	cycle := func(count, size int) {
		held := make([]Buffer, count)
		for i := range held {
			held[i] = pool.Get(size)
		}
		for _, b := range held {
			b.Release()
		}
	}
	cycle(20, PageSize)
	cycle(4, 2*PageSize)
	cycle(1, 2*limit)
	cycle(4, 2*PageSize)
	if got := pool.Stats(); got.Idle != limit || got.Reused != limit {
		t.Errorf("the pool has %+v", got)
	}
}

func TestACheckedPoolFindsEachMistake(t *testing.T) {
	for name, mistake := range map[string]func(Buffer){
		"reading":         func(b Buffer) { b.Bytes() },
		"reading a slice": func(b Buffer) { b.Slice(0, 1).Bytes() },
		"sharing":         func(b Buffer) { b.Share() },
		"releasing":       Buffer.Release,
	} {
		b := NewChecked().Get(10)
		other := b.Share() // the memory stays, so only the reference can tell
		b.Release()
		if !panics(func() { mistake(b) }) {
			t.Errorf("%s after a release went unseen", name)
		}
		other.Release()
	}
}

func TestALeakIsTracedToItsOrigin(t *testing.T) {
	pool := NewChecked()
	b := pool.Get(10)
	kept := b.Share()
	b.Release()
	if err := pool.Leaks(); err == nil || !strings.Contains(err.Error(), "1 from buffer."+t.Name()) {
		t.Errorf("with one reference held: %v", err)
	}
	kept.Release()
	if err := pool.Leaks(); err != nil {
		t.Error(err)
	}
}

func TestACheckedPoolFindsASliceThatOutlivesItsBuffer(t *testing.T) {
	for name, mistake := range map[string]func(*Pool, []byte){
		"sent to another process": func(_ *Pool, stale []byte) { NewChecked().Copy(stale[3:]).Release() },
		"written, by the end": func(pool *Pool, stale []byte) {
			stale[50] = 0
			_ = pool.Leaks()
		},
		"written, as the pool goes on": func(pool *Pool, stale []byte) {
			stale[50] = 0
			pool.Get(quarantineBytes).Release()
			pool.Get(1).Release()
		},
	} {
		pool := NewChecked()
		b := pool.Get(100)
		stale := b.Bytes()
		b.Release()
		if !panics(func() { mistake(pool, stale) }) {
			t.Errorf("a stale slice went unseen: %s", name)
		}
	}
}

func TestAWatchedPoolReportsWhatNobodyCanRelease(t *testing.T) {
	lost := make(chan error, 3)
	pool := NewWatched(func(err error) { lost <- err })
	kept := pool.Get(1)
	pool.Get(1).Release()
	pool.Copy([]byte("forgotten"))
	runtime.GC()
	if err := <-lost; !strings.Contains(err.Error(), "(*Pool).Copy") {
		t.Error(err)
	}
	kept.Release()
}

func TestAListSharesAnyRange(t *testing.T) {
	const text = "abcdefg"
	pool := NewChecked()
	list := List{pool.Copy([]byte(text[:3])), {}, pool.Copy([]byte(text[3:4])), pool.Copy([]byte(text[4:]))}
	for from := range len(text) {
		for to := from; to <= len(text); to++ {
			part := list.Share(from, to)
			joined := part.Join(pool)
			if got := string(joined.Bytes()); got != text[from:to] {
				t.Errorf("bytes %d to %d are %q", from, to, got)
			}
			part.Release()
			joined.Release()
		}
	}
	list.Release()
	if err := pool.Leaks(); err != nil {
		t.Error(err)
	}
}

func TestABlockThatIsALittleLargerDoesToo(t *testing.T) {
	const size = 100 * PageSize
	for wanted, reused := range map[int]bool{size + 4*PageSize: false, size: true, size * 7 / 8: true, size * 3 / 4: false} {
		pool := NewPool(2 * size)
		pool.Get(size).Release()
		b := pool.Get(wanted)
		if got := pool.Stats(); b.Len() != wanted || (got.Reused > 0) != reused || reused && b.Footprint() < size {
			t.Errorf("asked for %d bytes, it gives %d of %d, and has %+v", wanted, b.Len(), b.Footprint(), got)
		}
	}
}

func TestScratchBuffersComeInFewSizes(t *testing.T) {
	pool, sizes := NewPool(0), map[int]bool{}
	for n := 1; n <= 1<<20+PageSize; n += 1 + n/7 {
		b := pool.Scratch(n)
		sizes[b.Footprint()] = true
		if b.Len() != n || b.Footprint() > 2*n+2*PageSize {
			t.Errorf("asked for %d bytes, it gives %d of %d", n, b.Len(), b.Footprint())
		}
	}
	if len(sizes) > 9 {
		t.Errorf("the sizes are %v", sizes)
	}
}
