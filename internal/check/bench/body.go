package bench

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"baton.example/baton/internal/check/history"
)

// A body is its value, then a run of a fixed pool of random bytes. The value alone decides the size and where the run
// starts, so any body can be checked with one comparison and nothing stored.
const (
	headerSize = 8
	poolSize   = 8_388_593 // a prime, so that a body with two chunks swapped never matches
	// The low bits of a value count the attempts of one call, which all have one size.
	attemptBits = 3
	trickledBit = 1 << attemptBits
	callShift   = attemptBits + 1
)

type bodies struct {
	workload *Workload
	pool     []byte
	buffers  sync.Pool // of *readBuffer; shared, so that the few in use stay in the CPU's cache
}

type readBuffer [320 << 10]byte

func newBodies(w *Workload) *bodies {
	b := &bodies{workload: w, pool: make([]byte, poolSize)}
	b.buffers.New = func() any { return new(readBuffer) }
	_, _ = rand.NewChaCha8([32]byte{}).Read(b.pool) // it never fails
	return b
}

func (b *bodies) size(v history.Value) int64 {
	w := b.workload
	if v&trickledBit != 0 {
		return w.TrickleSize
	}
	if w.Tail == 0 {
		return w.Size
	}
	normal := math.Sqrt2 * math.Erfinv(float64(scatter(uint64(v>>callShift))>>11)/(1<<52)-1)
	factor := min(math.Exp(w.Tail*normal-w.Tail*w.Tail/2), maxSizeFactor)
	return min(max(int64(factor*float64(w.Size)), headerSize), maxSize)
}

func scatter(n uint64) uint64 { return rand.NewPCG(n, n).Uint64() }

// body reads the content of one value.
type body struct {
	pool         []byte
	header       [headerSize]byte
	start        int64
	offset, size int64
}

func (b *bodies) open(v history.Value) *body {
	r := &body{pool: b.pool, start: int64(scatter(uint64(v)) % poolSize), size: b.size(v)}
	binary.BigEndian.PutUint64(r.header[:], uint64(v))
	return r
}

// next returns up to limit further bytes without copying them, and nothing at the end.
func (r *body) next(limit int) []byte {
	run := r.pool[(r.start+r.offset)%poolSize:]
	if r.offset < headerSize {
		run = r.header[r.offset:]
	}
	run = run[:min(int64(len(run)), int64(limit), r.size-r.offset)]
	r.offset += int64(len(run))
	return run
}

func (r *body) Read(p []byte) (int, error) {
	if r.offset == r.size {
		return 0, io.EOF
	}
	n := copy(p, r.next(len(p)))
	return n + copy(p[n:], r.next(len(p)-n)), nil
}

func (r *body) Close() error { return nil }

// identify reads a whole body, and returns its value or Garbled. An error means that it broke off, and was right so far.
func (b *bodies) identify(r io.Reader, size int64) (history.Value, error) {
	if size < headerSize {
		return history.Garbled, nil
	}
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, err
	}
	value := history.Value(binary.BigEndian.Uint64(header[:]))
	want := b.open(value)
	want.next(headerSize)
	if want.size != size || value == history.Absent {
		return history.Garbled, nil
	}
	if same, err := b.matches(r, want); err != nil {
		return 0, err
	} else if !same {
		return history.Garbled, nil
	}
	return value, nil
}

// matches reports whether r goes on with what is left of want. A wrong byte counts even if r then breaks off.
func (b *bodies) matches(r io.Reader, want *body) (bool, error) {
	buffer := b.buffers.Get().(*readBuffer)
	defer b.buffers.Put(buffer)
	for want.offset < want.size {
		run := want.next(len(buffer))
		if n, err := io.ReadFull(r, buffer[:len(run)]); !bytes.Equal(run[:n], buffer[:n]) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}

func (b *bodies) md5(v history.Value) string {
	sum := md5.New()
	for r := b.open(v); r.offset < r.size; {
		sum.Write(r.next(poolSize))
	}
	return hex.EncodeToString(sum.Sum(nil))
}

// trickle hands out a body in pieces, so that the last one leaves at the time end.
type trickle struct {
	*body
	ctx        context.Context
	begin, end time.Time
}

const tricklePieces = 50

func (t *trickle) Read(p []byte) (int, error) {
	p = p[:min(int64(len(p)), t.size/tricklePieces+1)]
	n, err := t.body.Read(p)
	due := t.begin.Add(time.Duration(float64(t.end.Sub(t.begin)) * float64(t.offset) / float64(t.size)))
	if !Sleep(t.ctx, time.Until(due)) {
		return 0, errors.New("the upload was cancelled")
	}
	return n, err
}

// Sleep waits for d or until ctx ends, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
