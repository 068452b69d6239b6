package record

import (
	"fmt"
	"iter"
	"math/bits"
)

// A piece is a blob's whole copy, or one of its shards. The copy goes by the blob's id. A shard has an id of its own,
// which differs from that only in its PieceKind. So checksums are bound to the shard's number, and whatever stores,
// lists or carries a piece need not know which kind it is.

// PieceKind says which piece of a blob an id stands for: the Copy, or a shard.
type PieceKind uint8

const (
	// Copy is the whole blob.
	Copy PieceKind = 0
	// MaxShards is how many shards an id can number.
	MaxShards = 1<<kindBits - 1

	kindBits = 5
	// kindByte is the byte of an id whose top bits have the PieceKind.
	kindByte = 3
)

// ShardKind returns the PieceKind of a shard, by its number from 0.
func ShardKind(number int) PieceKind {
	if number < 0 || number >= MaxShards {
		panic(fmt.Sprintf("shard %d does not fit in an id", number))
	}
	return PieceKind(number + 1)
}

// Number returns the number of a shard, which is that of its slot.
func (p PieceKind) Number() int { return int(p) - 1 }

func (p PieceKind) String() string {
	if p == Copy {
		return "copy"
	}
	return fmt.Sprint("shard ", p.Number())
}

// Kind returns which piece this is.
func (id BlobID) Kind() PieceKind { return PieceKind(id[kindByte] >> (8 - kindBits)) }

// IsShard reports whether this is the id of a shard, and not of a blob.
func (id BlobID) IsShard() bool { return id.Kind() != Copy }

// Piece returns the id of another piece of the same blob.
func (id BlobID) Piece(p PieceKind) BlobID {
	id[kindByte] = id[kindByte]&(1<<(8-kindBits)-1) | byte(p)<<(8-kindBits)
	return id
}

// Shard returns the id of one of the blob's shards.
func (id BlobID) Shard(number int) BlobID { return id.Piece(ShardKind(number)) }

// Blob returns the id of the blob that a piece belongs to.
func (id BlobID) Blob() BlobID { return id.Piece(Copy) }

// PieceKinds is a set of one blob's pieces.
type PieceKinds uint32

// Set returns the set that has only p.
func (p PieceKind) Set() PieceKinds { return 1 << p }

// Has reports whether p is in the set.
func (s PieceKinds) Has(p PieceKind) bool { return s&p.Set() != 0 }

// Shards returns the set without the copy.
func (s PieceKinds) Shards() PieceKinds { return s &^ Copy.Set() }

// Count returns the size of the set.
func (s PieceKinds) Count() int { return bits.OnesCount32(uint32(s)) }

// All yields the copy, and then the shards in order.
func (s PieceKinds) All() iter.Seq[PieceKind] {
	return func(yield func(PieceKind) bool) {
		for rest := uint32(s); rest != 0 && yield(PieceKind(bits.TrailingZeros32(rest))); {
			rest &= rest - 1
		}
	}
}
