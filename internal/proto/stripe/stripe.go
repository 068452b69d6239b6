// Package stripe cuts a blob into the shards of a Reed-Solomon code, and puts it together again.
//
// With k data shards, each shard of a blob has ceil(size / k) bytes. Data shard i is the blob's bytes from i times that
// length on, with zeros after the blob's end. So a small range is read from one shard, with no decoding.
// A shard is stored as a piece under BlobID.Shard, with block checksums like any other, and ends in a trailer:
//
//	shard | codec u8 | k u8 | m u8 | 0 u8 | the blob's size u32 | digest u64
//
// Numbers are big-endian. The digest is the XXH64 of the checksums that the blob's writer made, each as a u32.
// So whoever decodes a blob can tell that it has the very bytes that were uploaded. All of this is the stored format.
package stripe

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/reedsolomon"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/buffer"
)

const (
	trailerSize = 16
	// A disk stores a piece in whole pages, after a header of about pieceHeader bytes.
	pageSize    = 4 << 10
	pieceHeader = 512
)

// ErrTooFew means that fewer than k shards were given.
var ErrTooFew = errors.New("too few shards")

// Codecs keeps a Codec for each code, since one takes time to make. The zero value is ready, and is safe for concurrent use.
type Codecs struct {
	mu   sync.Mutex
	made map[config.Code]*Codec
}

// For returns the codec of a wide group. It panics on a code that no config can have.
func (cs *Codecs) For(code config.Code) *Codec {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.made == nil {
		cs.made = map[config.Code]*Codec{}
	}
	if cs.made[code] == nil {
		// A blob is too small to share among threads, and the simulator must start every task itself.
		rs, err := reedsolomon.New(code.K, code.M, reedsolomon.WithMaxGoroutines(1))
		if err != nil || code.Codec != config.ReedSolomon {
			panic(fmt.Sprintf("code %s of codec %d cannot be used: %v", code, code.Codec, err))
		}
		cs.made[code] = &Codec{code, rs}
	}
	return cs.made[code]
}

// Codec is safe for concurrent use. Its methods do not block.
type Codec struct {
	config.Code
	rs reedsolomon.Encoder
}

// Shard is a shard as it is stored, trailer included.
type Shard struct {
	Sums record.Sums
	Data buffer.Buffer
}

// Shards are all the shards of a blob, by number.
type Shards []Shard

// Release releases the Data of every shard.
func (shards Shards) Release() {
	for _, s := range shards {
		s.Data.Release()
	}
}

// ShardLen returns how many bytes of code each shard of a blob has.
func (c *Codec) ShardLen(size int) int { return (size + c.K - 1) / c.K }

// PieceSize returns the size that a shard is stored with, which its checksums are bound to.
func (c *Codec) PieceSize(size int) int { return c.ShardLen(size) + trailerSize }

// Gains reports whether a blob's shards would take at most nine tenths of the pages that its copies do. If not, it keeps those.
//
// Readers look for no shards of a blob that does not gain. So this is part of the format: were it to change, coded blobs would seem lost.
func (c *Codec) Gains(size int) bool {
	pages := func(piece int) int { return (pieceHeader + piece + pageSize - 1) / pageSize }
	return 10*c.Width()*pages(c.PieceSize(size)) <= 9*config.Copies*pages(size)
}

// Encode returns all the shards of a blob, once it has decoded them back to the blob's sums through every parity shard.
func (c *Codec) Encode(pool *buffer.Pool, id record.BlobID, sums record.Sums, blob []byte) (Shards, error) {
	pieces := make(buffer.List, c.Width())
	for i := range pieces {
		pieces[i] = pool.Get(c.PieceSize(len(blob)))
	}
	pieceSums, err := c.EncodeInto(pool, id, sums, blob, pieces.Bytes())
	if err != nil {
		pieces.Release()
		return nil, err
	}
	shards := make(Shards, len(pieces))
	for i := range shards {
		shards[i] = Shard{pieceSums[i], pieces[i]}
	}
	return shards, nil
}

// EncodeInto is Encode into the caller's memory: Width slices of PieceSize bytes, which it overwrites.
// It returns the sums of each shard.
func (c *Codec) EncodeInto(
	pool *buffer.Pool, id record.BlobID, sums record.Sums, blob []byte, pieces [][]byte,
) ([]record.Sums, error) {
	trailer := c.trailer(len(blob), sums)
	length, bare := c.ShardLen(len(blob)), make([][]byte, len(pieces))
	for i, piece := range pieces {
		assert.That(len(piece) == length+trailerSize, "a shard of %d bytes has room for %d", length+trailerSize, len(piece))
		bare[i] = piece[:length]
		copy(piece[length:], trailer)
	}
	for i, shard := range bare[:c.K] {
		filled := copy(shard, blob[min(i*length, len(blob)):])
		clear(shard[filled:])
	}
	if err := c.rs.Encode(bare); err != nil {
		return nil, err
	}
	// The sums come before the proof, so that no byte can change unnoticed between the two.
	pieceSums := make([]record.Sums, len(pieces))
	for i, piece := range pieces {
		pieceSums[i] = record.SumBlob(id.Shard(i), piece)
	}
	if err := c.prove(pool, id, pieces); err != nil {
		return nil, fmt.Errorf("new shards do not decode to their blob: %w", err)
	}
	return pieceSums, nil
}

// prove decodes runs of k shards, from the last parity shard backwards, until every parity shard has been used.
// The data shards that a run leaves out must be the bytes that it gives, padding included.
func (c *Codec) prove(pool *buffer.Pool, id record.BlobID, pieces [][]byte) error {
	for end := len(pieces); end > c.K; end -= c.K {
		run := make([][]byte, len(pieces))
		copy(run[end-c.K:], pieces[end-c.K:end])
		d, err := c.decode(pool, id, borrow(run))
		if err != nil {
			return err
		}
		for i, piece := range pieces[:min(end-c.K, c.K)] {
			if !bytes.HasPrefix(piece, d.shards[i].Bytes()) {
				d.shards.Release()
				return fmt.Errorf("%w: data shard %d of %x", record.ErrChecksum, i, id)
			}
		}
		d.shards.Release()
	}
	return nil
}

func (c *Codec) trailer(size int, sums record.Sums) []byte {
	trailer := binary.BigEndian.AppendUint32([]byte{byte(c.Codec), byte(c.K), byte(c.M), 0}, uint32(size))
	return binary.BigEndian.AppendUint64(trailer, digest(sums))
}

// CodeOf returns the code that a stored shard's trailer names.
func CodeOf(piece []byte) config.Code {
	if len(piece) < trailerSize {
		return config.Code{}
	}
	trailer := piece[len(piece)-trailerSize:]
	return config.Code{Codec: config.Codec(trailer[0]), K: int(trailer[1]), M: int(trailer[2])}
}

func digest(sums record.Sums) uint64 {
	b, _ := binary.Append(nil, binary.BigEndian, []uint32(sums)) // its type has a fixed size
	return xxhash.Sum64(b)
}
