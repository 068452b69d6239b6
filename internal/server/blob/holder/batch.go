package holder

import (
	"errors"
	"slices"
	"sync/atomic"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

var errBadBatch = errors.New("a batch needs up to 64 different pieces of one group, and their bytes")

// batches cuts a list into runs of at most so many items and bytes. A run has at least one item.
func batches[T any](items []T, most, mostBytes int, size func(T) int) (runs [][]T) {
	for len(items) > 0 {
		n, bytes := 1, size(items[0])
		for n < min(len(items), most) && bytes+size(items[n]) <= mostBytes {
			bytes += size(items[n])
			n++
		}
		runs, items = append(runs, items[:n:n]), items[n:]
	}
	return runs
}

// pack joins pieces into the payload of a message.
func pack(pool *buffer.Pool, batch []pieces.Piece) (heads []wire.PieceHead, payload buffer.Buffer) {
	size := 0
	for _, p := range batch {
		heads = append(heads, wire.PieceHead{ID: p.ID, Key: p.Key, Sums: p.Sums, Size: sizeOf(p)})
		size += sizeOf(p)
	}
	if len(batch) == 1 {
		return heads, batch[0].Data.Share()
	}
	payload = pool.Get(size)
	rest := payload.Bytes()
	for _, p := range batch {
		rest = rest[copy(rest, p.Data.Bytes()):]
	}
	return heads, payload
}

// unpack undoes pack. Each piece has a reference of its own to the payload. It leaves checking the sums to the store.
func unpack(g record.GroupID, heads []wire.PieceHead, payload buffer.Buffer) (batch []pieces.Piece, _ error) {
	left := payload.Len()
	for _, head := range heads {
		if head.ID.Group() != g || head.Size <= 0 || head.Size > left {
			return nil, errBadBatch
		}
		left -= head.Size
	}
	if left > 0 || len(heads) > wire.BatchPieces {
		return nil, errBadBatch
	}
	from := 0
	for _, head := range heads {
		data := payload.Slice(from, from+head.Size).Share()
		batch = append(batch, pieces.Piece{ID: head.ID, Key: head.Key, Sums: head.Sums, Data: data})
		from += head.Size
	}
	return batch, nil
}

// checkBatch fails unless some ids are those of a batch of a group's pieces.
func checkBatch(g record.GroupID, ids []record.BlobID) error {
	if len(ids) == 0 || len(ids) > wire.BatchPieces {
		return errBadBatch
	}
	for i, id := range ids {
		if id.Group() != g || slices.Contains(ids[:i], id) {
			return errBadBatch
		}
	}
	return nil
}

func idsOf(batch []pieces.Piece) []record.BlobID {
	ids := make([]record.BlobID, len(batch))
	for i, p := range batch {
		ids[i] = p.ID
	}
	return ids
}

func sizeOf(p pieces.Piece) int { return p.Data.Len() }

func release(batch []pieces.Piece) {
	for _, p := range batch {
		p.Data.Release()
	}
}

// eachIndex is env.Each for the numbers below n. A single call needs no task.
func eachIndex(rt env.Runtime, n, workers int, f func(i int)) {
	if n == 1 {
		f(0)
		return
	}
	var next atomic.Int64
	env.Each(rt, make([]struct{}, n), workers, func(struct{}) { f(int(next.Add(1) - 1)) })
}
