package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spool"
	"baton.example/baton/internal/sys/buffer"
)

// Intake turns an upload into chunks in memory. It makes a request's body a blob.Body.
//
// A quick client's chunk is read straight into memory from the quick budget. If that is used up, or the chunk takes
// Intake long, the chunk goes to the spool as it arrives, and gets memory from the slow budget once it is whole.
// So an upload that waits for memory waits only for owners, and never for another client.
type Intake struct {
	x       *Exchange
	from    io.Reader
	buffer  *bufio.Reader // nil until awaitStart, which makes from read through it
	readers *sync.Pool    // lends buffer
	ctx     context.Context
	bucket  string
	budgets budgets
	prompt  time.Duration // a quick client sends a chunk within this

	paid    int64 // the bytes that the gate has been told of
	memory  budget.Share
	spooled spool.Queue // the start of the next chunk
	slow    bool        // the previous chunk, or the current one so far, took longer than prompt
}

// NewIntake reads from the body, or from what decodes it. The caller must Close it.
func (x *Exchange) NewIntake(from io.Reader) Intake {
	return Intake{
		x: x, from: from, readers: &x.port.bodyReaders, ctx: x.R.Context(), bucket: x.Bucket,
		budgets: x.port.uploads, prompt: x.port.limits.Prompt, spooled: x.port.spool.Queue(),
	}
}

// TryNext reads a chunk straight into memory, unless the client is slow or the quick budget is used up.
func (in *Intake) TryNext(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
	if in.x.Received > in.paid {
		in.x.Spend(admission.OfBytes(in.x.Received - in.paid))
		in.paid = in.x.Received
	}
	if in.memory.Budget() == nil {
		in.memory = in.budgets.quick.EmptyShare(in.bucket)
	}
	if in.slow || in.memory.Budget() != in.budgets.quick || !in.memory.TryGrow(size) {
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
func (in *Intake) readPromptly(data []byte) (whole bool, _ error) {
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
func (in *Intake) Next(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
	in.memory.Release()
	if size <= budget.FreeBytes {
		return in.assemble(pool, size)
	}
	if err := in.awaitStart(); err != nil {
		return buffer.Buffer{}, err
	}
	if data, err := in.TryNext(pool, size); data.Len() > 0 || err != nil {
		return data, err
	}
	in.memory.Release()
	whole, err := in.spool(size)
	if err != nil {
		return buffer.Buffer{}, err
	}
	if whole {
		in.memory, err = in.budgets.slow.Await(in.ctx, in.bucket, size)
	} else {
		// With no room on the disk, the chunk has to arrive in memory.
		in.memory, err = in.budgets.quick.Admit(in.ctx, in.bucket, size)
	}
	if err != nil {
		return buffer.Buffer{}, err
	}
	return in.assemble(pool, size)
}

// awaitStart buffers the body's first budget.FreeBytes before any memory is reserved. So a client that sends slowly, or not at all,
// holds none of the budget.
func (in *Intake) awaitStart() error {
	if in.buffer != nil {
		return nil
	}
	in.buffer = in.readers.Get().(*bufio.Reader)
	in.buffer.Reset(in.from)
	in.from = in.buffer
	began := time.Now()
	_, err := in.buffer.Peek(budget.FreeBytes)
	in.slow = time.Since(began) > in.prompt
	return err
}

// spool reads until the spool has size bytes. It reports false if the disk has refused some, which stay unread.
func (in *Intake) spool(size int64) (whole bool, err error) {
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
func (in *Intake) assemble(pool *buffer.Pool, size int64) (buffer.Buffer, error) {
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

// Close gives back all that it holds.
func (in *Intake) Close() {
	in.memory.Release()
	in.spooled.Reset()
	if in.buffer != nil {
		in.buffer.Reset(nil)
		in.readers.Put(in.buffer)
		in.buffer, in.from = nil, nil
	}
}

// NewQueue returns room in the spool. The caller must Reset it.
func (x *Exchange) NewQueue() spool.Queue { return x.port.spool.Queue() }

// SpoolPatiently waits out a busy disk, since the bytes have nowhere else to go.
func (x *Exchange) SpoolPatiently(spooled *spool.Queue, data []byte) error {
	for began := time.Now(); ; time.Sleep(x.port.limits.Prompt / 4) {
		if _, err := spooled.Write(data); !errors.Is(err, spool.ErrStalled) || time.Since(began) > x.port.limits.Admission {
			return err
		}
	}
}

// ReadFailure puts the error of a read of the body in S3's words.
func ReadFailure(err error) error {
	if _, ok := errors.AsType[*sigv4.Error](err); ok {
		return err
	}
	if _, ok := errors.AsType[*s3err.Error](err); ok || errors.Is(err, spool.ErrDamaged) {
		return err
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return s3err.BadRequest("RequestTimeout", "The body stopped arriving.")
	}
	return s3err.BadRequest("IncompleteBody", "The body ended before its stated length.")
}
