package stripe

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/buffer"
)

// Assemble returns a blob, and the sums that its writer made. pieces lends the Data of shard i at index i, or nothing.
// The blob shares the memory of the data shards that are given, and only those that are missing are computed.
//
// It fails with record.ErrChecksum rather than return other bytes. Given more than k shards, it gets past one that is wrong.
func (c *Codec) Assemble(pool *buffer.Pool, id record.BlobID, pieces []buffer.Buffer) (buffer.List, record.Sums, error) {
	d, err := c.decode(pool, id, pieces)
	for i := 0; i < len(pieces) && errors.Is(err, record.ErrChecksum); i++ {
		others := slices.Clone(pieces)
		others[i] = buffer.Buffer{}
		if without, failure := c.decode(pool, id, others); failure == nil {
			d, err = without, nil
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return d.blob(), d.sums, nil
}

// Decode is Assemble for a caller that needs the blob in one Buffer.
func (c *Codec) Decode(pool *buffer.Pool, id record.BlobID, pieces [][]byte) (buffer.Buffer, record.Sums, error) {
	parts, sums, err := c.Assemble(pool, id, borrow(pieces))
	defer parts.Release()
	return parts.Join(pool), sums, err
}

// borrow wraps pieces for the length of a call, during which their owner holds them.
func borrow(pieces [][]byte) []buffer.Buffer {
	wrapped := make([]buffer.Buffer, len(pieces))
	for i, piece := range pieces {
		wrapped[i] = buffer.Of(piece)
	}
	return wrapped
}

// decoded is the data shards of a blob, with their padding and without their trailers.
type decoded struct {
	shards buffer.List
	size   int
	sums   record.Sums
}

// blob returns the shards without the padding, under the same references.
func (d decoded) blob() buffer.List {
	parts, left := make(buffer.List, len(d.shards)), d.size
	for i, shard := range d.shards {
		parts[i] = shard.Slice(0, min(shard.Len(), left))
		left -= parts[i].Len()
	}
	return parts
}

// decode uses the first k pieces. The caller releases the shards that it returns.
func (c *Codec) decode(pool *buffer.Pool, id record.BlobID, pieces []buffer.Buffer) (decoded, error) {
	trailer, size, err := c.trailerOf(id, pieces)
	if err != nil {
		return decoded{}, err
	}
	shards, err := c.dataShards(pool, pieces, c.ShardLen(size))
	if err != nil {
		return decoded{}, err
	}
	sums := record.SumBlob(id, decoded{shards: shards, size: size}.blob().Bytes()...)
	if digest(sums) != binary.BigEndian.Uint64(trailer[8:]) {
		shards.Release()
		return decoded{}, fmt.Errorf("%w: %x, decoded from its shards", record.ErrChecksum, id)
	}
	return decoded{shards, size, sums}, nil
}

// trailerOf returns the first piece's trailer and the size of blob that it names, if all the pieces fit that.
func (c *Codec) trailerOf(id record.BlobID, pieces []buffer.Buffer) (trailer []byte, size int, _ error) {
	first := slices.IndexFunc(pieces, func(p buffer.Buffer) bool { return p.Len() > 0 })
	if first < 0 || len(pieces) != c.Width() {
		return nil, 0, ErrTooFew
	}
	piece := pieces[first].Bytes()
	if CodeOf(piece) != c.Code {
		return nil, 0, fmt.Errorf("%w: shard %d of %x is not of code %s", record.ErrChecksum, first, id, c.Code)
	}
	trailer = piece[len(piece)-trailerSize:]
	size = int(binary.BigEndian.Uint32(trailer[4:]))
	misfit := func(p buffer.Buffer) bool { return p.Len() > 0 && p.Len() != c.PieceSize(size) }
	if size == 0 || size > record.MaxBlobSize || slices.ContainsFunc(pieces, misfit) {
		return nil, 0, fmt.Errorf("%w: the shards of %x do not fit a blob of %d bytes", record.ErrChecksum, id, size)
	}
	return trailer, size, nil
}

// dataShards returns the first length bytes of each data shard.
func (c *Codec) dataShards(pool *buffer.Pool, pieces []buffer.Buffer, length int) (buffer.List, error) {
	shards, bare := make(buffer.List, c.K), make([][]byte, len(pieces))
	for i, piece := range pieces {
		if piece.Len() > 0 {
			bare[i] = piece.Bytes()[:length]
		}
	}
	for i := range shards {
		if bare[i] != nil {
			shards[i] = pieces[i].Slice(0, length).Share()
			continue
		}
		shards[i] = pool.Get(length)
		bare[i] = shards[i].Bytes()[:0] // the library decodes into the room of an empty shard
	}
	if err := c.Reconstruct(bare); err != nil {
		shards.Release()
		return nil, err
	}
	return shards, nil
}

// Reconstruct fills in the data shards that are empty. ranges has the same range of at least k shards, by number, within ShardLen.
// It checks nothing: only a whole blob can be held against its writer's sums.
func (c *Codec) Reconstruct(ranges [][]byte) error {
	err := c.rs.ReconstructData(ranges)
	if errors.Is(err, reedsolomon.ErrTooFewShards) {
		return ErrTooFew
	}
	return err
}
