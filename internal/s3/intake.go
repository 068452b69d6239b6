package s3

import (
	"context"
	"io"
	"time"

	"baton.example/baton/internal/spool"
)

// intake turns an upload into chunks in memory. It is a coord.PacedBody.
//
// A quick client's chunk is read straight into memory from the quick budget. If that is used up, or the chunk takes
// too long, the chunk goes to the spool as it arrives, and gets memory from the slow budget once it is whole.
// So an upload that waits for memory waits only for owners, and never for another client.
type intake struct {
	from    io.Reader
	ctx     context.Context
	bucket  string
	budgets budgets
	prompt  time.Duration // a quick client sends a chunk within this

	memory  share
	spooled spool.Queue // the start of the next chunk
	slow    bool        // the last chunk, or the next so far, was not prompt
}

func (q *request) newIntake(from io.Reader) intake {
	return intake{from: from, ctx: q.r.Context(), bucket: q.bucket, budgets: q.uploads, prompt: q.limits.prompt, spooled: q.Spool.Queue()}
}

// TryNext reads a chunk straight into memory, unless the client is slow or the quick budget is used up.
func (in *intake) TryNext(size int64) ([]byte, error) {
	if in.memory.budget == nil {
		in.memory = in.budgets.quick.emptyShare(in.bucket)
	}
	if in.slow || in.memory.budget != in.budgets.quick || !in.memory.tryGrow(size) {
		return nil, nil
	}
	data, began := make([]byte, size), time.Now()
	for have := 0; have < len(data); {
		if time.Since(began) > in.prompt && !in.slow {
			in.slow = true
			if _, err := in.spooled.Write(data[:have]); err == nil {
				return nil, nil
			}
		}
		n, err := in.from.Read(data[have:])
		if err != nil {
			return nil, err
		}
		have += n
	}
	return data, nil
}

// Next returns a chunk by way of the spool, if TryNext cannot.
func (in *intake) Next(size int64) ([]byte, error) {
	in.memory.release()
	if size <= freeBytes {
		return in.assemble(size, nil)
	}
	if data, err := in.TryNext(size); data != nil || err != nil {
		return data, err
	}
	in.memory.release()
	unspooled, err := in.spool(size)
	if err != nil {
		return nil, err
	}
	if unspooled == nil {
		in.memory, err = in.budgets.slow.await(in.ctx, in.bucket, size)
	} else {
		// With no room on the disk, the chunk has to arrive in memory.
		in.memory, err = in.budgets.quick.admit(in.ctx, in.bucket, size)
	}
	if err != nil {
		return nil, err
	}
	return in.assemble(size, unspooled)
}

// spool reads until the spool has size bytes. If the disk refuses some, it stops there and returns those.
func (in *intake) spool(size int64) (unspooled []byte, err error) {
	buffer, began, wasCut := make([]byte, spoolBufferBytes), time.Now(), in.spooled.Len() > 0
	for in.spooled.Len() < size {
		n, err := in.from.Read(buffer[:min(spoolBufferBytes, size-in.spooled.Len())])
		if err != nil {
			return nil, err
		}
		if _, refusal := in.spooled.Write(buffer[:n]); refusal != nil {
			unspooled = buffer[:n]
			break
		}
	}
	in.slow = wasCut || time.Since(began) > in.prompt
	return unspooled, nil
}

// assemble joins what is in the spool, what it refused, and whatever the client has yet to send.
func (in *intake) assemble(size int64, unspooled []byte) ([]byte, error) {
	data := make([]byte, size)
	have, err := io.ReadFull(&in.spooled, data[:in.spooled.Len()])
	if err != nil {
		return nil, err
	}
	have += copy(data[have:], unspooled)
	if _, err := io.ReadFull(in.from, data[have:]); err != nil {
		return nil, err
	}
	return data, nil
}

func (in *intake) close() {
	in.memory.release()
	in.spooled.Reset()
}
