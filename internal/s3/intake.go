package s3

import (
	"bufio"
	"context"
	"io"
	"sync"
	"time"

	"baton.example/baton/internal/s3/spool"
	"baton.example/baton/internal/sys/buffer"
)

// intake turns an upload into chunks in memory. It makes a request's body a blob.Body.
//
// A quick client's chunk is read straight into memory from the quick budget. If that is used up, or the chunk takes
// too long, the chunk goes to the spool as it arrives, and gets memory from the slow budget once it is whole.
// So an upload that waits for memory waits only for owners, and never for another client.
type intake struct {
	from    io.Reader
	buffer  *bufio.Reader // nil until awaitStart, which makes from read through it
	readers *sync.Pool    // lends buffer
	ctx     context.Context
	bucket  string
	budgets budgets
	prompt  time.Duration // a quick client sends a chunk within this

	memory  share
	spooled spool.Queue // the start of the next chunk
	slow    bool        // the previous chunk, or the current one so far, took longer than prompt
}

func newBodyReaders() *sync.Pool {
	return &sync.Pool{New: func() any { return bufio.NewReaderSize(nil, freeBytes) }}
}

func (q *request) newIntake(from io.Reader) intake {
	return intake{
		from: from, readers: q.bodyReaders, ctx: q.r.Context(), bucket: q.bucket,
		budgets: q.uploads, prompt: q.limits.prompt, spooled: q.Spool.Queue(),
	}
}

// TryNext reads a chunk straight into memory, unless the client is slow or the quick budget is used up.
func (in *intake) TryNext(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
	if in.memory.budget == nil {
		in.memory = in.budgets.quick.emptyShare(in.bucket)
	}
	if in.slow || in.memory.budget != in.budgets.quick || !in.memory.tryGrow(size) {
		return buffer.Buffer{}, nil
	}
	chunk := pool.Get(int(size))
	if whole, err := in.readPromptly(chunk.Bytes()); !whole {
		chunk.Release()
		return buffer.Buffer{}, err
	}
	return chunk, nil
}

// readPromptly fills data, unless that takes too long and the spool takes over what has come.
func (in *intake) readPromptly(data []byte) (whole bool, _ error) {
	began := time.Now()
	for have := 0; have < len(data); {
		if time.Since(began) > in.prompt && !in.slow {
			in.slow = true
			if _, err := in.spooled.Write(data[:have]); err == nil {
				return false, nil
			}
		}
		n, err := in.from.Read(data[have:])
		if err != nil {
			return false, err
		}
		have += n
	}
	return true, nil
}

// Next returns a chunk by way of the spool, if TryNext cannot.
func (in *intake) Next(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
	in.memory.release()
	if size <= freeBytes {
		return in.assemble(pool, size)
	}
	if err := in.awaitStart(); err != nil {
		return buffer.Buffer{}, err
	}
	if data, err := in.TryNext(pool, size); data.Len() > 0 || err != nil {
		return data, err
	}
	in.memory.release()
	whole, err := in.spool(size)
	if err != nil {
		return buffer.Buffer{}, err
	}
	if whole {
		in.memory, err = in.budgets.slow.await(in.ctx, in.bucket, size)
	} else {
		// With no room on the disk, the chunk has to arrive in memory.
		in.memory, err = in.budgets.quick.admit(in.ctx, in.bucket, size)
	}
	if err != nil {
		return buffer.Buffer{}, err
	}
	return in.assemble(pool, size)
}

// awaitStart buffers the body's first freeBytes before any memory is reserved. So a client that sends slowly, or not at all,
// holds none of the budget.
func (in *intake) awaitStart() error {
	if in.buffer != nil {
		return nil
	}
	in.buffer = in.readers.Get().(*bufio.Reader)
	in.buffer.Reset(in.from)
	in.from = in.buffer
	began := time.Now()
	_, err := in.buffer.Peek(freeBytes)
	in.slow = time.Since(began) > in.prompt
	return err
}

// spool reads until the spool has size bytes. It reports false if the disk has refused some, which stay unread.
func (in *intake) spool(size int64) (whole bool, err error) {
	began, wasCut := time.Now(), in.spooled.Len() > 0
	for in.spooled.Len() < size {
		if _, err := in.buffer.Peek(1); err != nil {
			return false, err
		}
		arrived, _ := in.buffer.Peek(min(in.buffer.Buffered(), int(size-in.spooled.Len()))) // cannot fail
		if _, refusal := in.spooled.Write(arrived); refusal != nil {
			break
		}
		_, _ = in.buffer.Discard(len(arrived)) // nor can this
	}
	in.slow = wasCut || time.Since(began) > in.prompt
	return in.spooled.Len() == size, nil
}

// assemble joins what is in the spool and whatever the client has yet to send.
func (in *intake) assemble(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
	chunk := pool.Get(int(size))
	have, err := io.ReadFull(&in.spooled, chunk.Bytes()[:in.spooled.Len()])
	if err == nil {
		_, err = io.ReadFull(in.from, chunk.Bytes()[have:])
	}
	if err != nil {
		chunk.Release()
		return buffer.Buffer{}, err
	}
	return chunk, nil
}

func (in *intake) close() {
	in.memory.release()
	in.spooled.Reset()
	if in.buffer != nil {
		in.buffer.Reset(nil)
		in.readers.Put(in.buffer)
		in.buffer, in.from = nil, nil
	}
}
