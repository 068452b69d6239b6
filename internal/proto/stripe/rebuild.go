package stripe

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/buffer"
)

// Cut returns a blob in the k parts that Assemble gives.
func (c *Codec) Cut(blob []byte) [][]byte {
	parts, length := make([][]byte, c.K), c.ShardLen(len(blob))
	for i := range parts {
		parts[i] = blob[min(i*length, len(blob)):min((i+1)*length, len(blob))]
	}
	return parts
}

// EncodeOne returns one shard of the blob that has these k parts, once it has got back to the blob's sums through that shard.
// Repair needs no more, and Encode takes several times as long.
func (c *Codec) EncodeOne(pool *buffer.Pool, id record.BlobID, sums record.Sums, parts [][]byte, number int) (_ Shard, err error) {
	size, length, bare := 0, len(parts[0]), make([][]byte, c.Width())
	for i, part := range parts {
		size, bare[i] = size+len(part), part
		if len(part) < length {
			padded := pool.Get(length)
			defer padded.Release()
			bare[i] = padded.Bytes()
			clear(bare[i][copy(bare[i], part):])
		}
	}
	piece, spare := pool.Get(length+trailerSize), pool.Get(length)
	defer piece.Release()
	defer spare.Release()
	copy(piece.Bytes()[length:], c.trailer(size, sums))
	if number < c.K {
		copy(piece.Bytes(), bare[number])
	} else if err := c.reconstruct(bare, number, piece.Bytes()); err != nil {
		return Shard{}, err
	}
	// The sums come before the proof, so that no byte can change unnoticed between the two.
	pieceSums, again := record.SumBlob(id.Shard(number), piece.Bytes()), slices.Clone(parts)
	if number < c.K {
		again[number] = piece.Bytes()[:len(parts[number])]
	} else {
		// The first part has no padding, so it depends on every byte of the new shard.
		again[0], err = spare.Bytes(), c.reconstruct(bare, 0, spare.Bytes())
	}
	if err == nil && !slices.Equal(record.SumBlob(id, again...), sums) {
		err = fmt.Errorf("%w: new shard %d of %x does not decode to its blob", record.ErrChecksum, number, id)
	}
	if err != nil {
		return Shard{}, err
	}
	return Shard{pieceSums, piece.Share()}, nil
}

// reconstruct computes one shard from the others that are given, into some memory.
func (c *Codec) reconstruct(bare [][]byte, number int, into []byte) error {
	required := make([]bool, c.Width())
	required[number], bare[number] = true, into[:0]
	return c.rs.ReconstructSome(bare, required)
}
