package sim

import (
	"bytes"
	"encoding/binary"
	"io"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

// content returns a range of a put's bytes. Each eight depend on the value and on their place.
func content(v history.Value, offset int64, length int) []byte {
	skip := int(offset % 8)
	b := make([]byte, 0, skip+length+8)
	for word := uint64(offset / 8); len(b) < skip+length; word++ {
		b = binary.LittleEndian.AppendUint64(b, (uint64(v)<<32+word)*0x9e3779b97f4a7c15)
	}
	return b[skip : skip+length]
}

// body is an upload. It may stall once, in the read that reaches stallAt.
type body struct {
	value        history.Value
	offset, size int64
	rt           env.Runtime
	stallAt      int64
	stall        time.Duration
}

func (b *body) Read(p []byte) (int, error) {
	n := copy(p, content(b.value, b.offset, int(min(int64(len(p)), b.size-b.offset))))
	b.offset += int64(n)
	if b.stall > 0 && b.offset >= b.stallAt {
		env.Sleep(b.rt, b.stall)
		b.stall = 0
	}
	if b.offset == b.size {
		return n, io.EOF
	}
	return n, nil
}

// TryNext makes a coordinator let go of its chunks before half of the stalls. It holds them through the others.
func (b *body) TryNext(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
	if b.stall > 0 && b.offset+size >= b.stallAt && b.value%2 == 0 {
		return buffer.Buffer{}, nil
	}
	return b.Next(pool, size)
}

func (b *body) Next(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
	return blob.From(b).Next(pool, size)
}

// verifier compares a download with what was put.
type verifier struct {
	value  history.Value
	offset int64
	wrong  bool
}

func (v *verifier) Write(p []byte) (int, error) {
	v.wrong = v.wrong || !bytes.Equal(p, content(v.value, v.offset, len(p)))
	v.offset += int64(len(p))
	return len(p), nil
}

// KeepingUp has half of the files fetched a chunk at a time, as for a slow client.
func (v *verifier) KeepingUp() bool { return v.value%2 == 1 }
func (v *verifier) CatchUp() error  { return nil }
