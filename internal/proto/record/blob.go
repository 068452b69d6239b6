package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

//msgp:ignore Blocks

// GroupID names a group of servers that hold blobs. It has 24 bits.
type GroupID uint32

// Era is a cluster-wide counter that dates blobs. It has 35 bits.
type Era uint64

// The largest numbers that fit in a BlobID.
const (
	MaxGroupID GroupID = 1<<24 - 1
	MaxEra     Era     = 1<<eraBits - 1

	eraBits = 35
)

// BlobID is group (24 bits), PieceKind (5), era (35) and a random number (64), big-endian. A blob's PieceKind is zero.
// So ids sort by group, with the copies before the shards, and then by era.
type BlobID [16]byte

// NewBlobID panics if the group or the era does not fit.
func NewBlobID(group GroupID, era Era, random uint64) (id BlobID) {
	if group > MaxGroupID || era > MaxEra {
		panic(fmt.Sprintf("group %d or era %d does not fit in a blob's id", group, era))
	}
	binary.BigEndian.PutUint64(id[:], uint64(group)<<(kindBits+eraBits)|uint64(era))
	binary.BigEndian.PutUint64(id[8:], random)
	return id
}

// Group returns the group that holds the blob.
func (id BlobID) Group() GroupID {
	return GroupID(binary.BigEndian.Uint64(id[:]) >> (kindBits + eraBits))
}

// Era returns the era in which the blob was made.
func (id BlobID) Era() Era { return Era(binary.BigEndian.Uint64(id[:])) & MaxEra }

// Compare orders ids by their bytes.
func (id BlobID) Compare(o BlobID) int { return bytes.Compare(id[:], o[:]) }

const (
	// MaxBlobSize is the size of the largest blob.
	MaxBlobSize = 1 << 20
	// BlockSize is the size of every block of a blob but the last. It is part of the stored format.
	BlockSize = 32 << 10
)

// ErrChecksum means that bytes are not those of the blob that they were taken for.
var ErrChecksum = errors.New("a blob's bytes fail their checksum")

// Sums has the checksums of consecutive blocks. Each is the CRC-32C of the blob's id, its size and the block's number
// (4 bytes each, big-endian), and then the block. They are made once, where the bytes enter, and travel with them.
type Sums []uint32

// BlockCount returns how many blocks size bytes make.
func BlockCount(size int) int { return (size + BlockSize - 1) / BlockSize }

// SumBlob makes the checksums of a blob, whose bytes are those of the parts in turn.
func SumBlob(id BlobID, parts ...[]byte) Sums {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	s, sums, at := newSummer(id, size), make(Sums, BlockCount(size)), 0
	for i := range sums {
		sums[i] = s.begin(i)
	}
	for _, part := range parts {
		for len(part) > 0 {
			block, n := at/BlockSize, min(len(part), BlockSize-at%BlockSize)
			sums[block] = crc32.Update(sums[block], s.table, part[:n])
			part, at = part[n:], at+n
		}
	}
	return sums
}

// summer makes the checksums of one blob.
type summer struct {
	table *crc32.Table
	place [24]byte // the blob's id and size, and a block's number
}

func newSummer(id BlobID, size int) *summer {
	s := &summer{table: crc32.MakeTable(crc32.Castagnoli)} // the library makes the table only once
	copy(s.place[:], id[:])
	binary.BigEndian.PutUint32(s.place[16:], uint32(size))
	return s
}

// begin returns the checksum of a block before its first byte.
func (s *summer) begin(number int) uint32 {
	binary.BigEndian.PutUint32(s.place[20:], uint32(number))
	return crc32.Checksum(s.place[:], s.table)
}

// block sums the block with which data begins.
func (s *summer) block(number int, data []byte) uint32 {
	return crc32.Update(s.begin(number), s.table, data[:min(len(data), BlockSize)])
}

// Check returns ErrChecksum unless data is the whole blob that these sums were made for.
func (s Sums) Check(id BlobID, data []byte) error {
	return Blocks{Size: len(data), Sums: s, Data: data}.Check(id)
}

// Blocks is a run of whole blocks of a blob, with their checksums.
type Blocks struct {
	Size  int // of the whole blob
	First int // the number of the first block
	Sums  Sums
	Data  []byte
}

// Check returns ErrChecksum unless these are one or more blocks of the blob. It trusts no field.
func (b Blocks) Check(id BlobID) error {
	inBlob := b.Size <= MaxBlobSize && b.First >= 0 && len(b.Sums) > 0 && b.First <= BlockCount(b.Size)-len(b.Sums)
	if !inBlob || len(b.Data) != min(len(b.Sums)*BlockSize, b.Size-b.First*BlockSize) {
		return fmt.Errorf("%w: %d bytes and %d sums from block %d do not fit a blob of %d bytes",
			ErrChecksum, len(b.Data), len(b.Sums), b.First, b.Size)
	}
	s := newSummer(id, b.Size)
	for i, sum := range b.Sums {
		if sum != s.block(b.First+i, b.Data[i*BlockSize:]) {
			return fmt.Errorf("%w: block %d of %x", ErrChecksum, b.First+i, id)
		}
	}
	return nil
}

// Slice returns length bytes from an offset in the blob, and false if checked blocks do not hold them all.
func (b Blocks) Slice(offset, length int) ([]byte, bool) {
	from := offset - b.First*BlockSize
	if from < 0 || length < 0 || length > len(b.Data)-from {
		return nil, false
	}
	return b.Data[from : from+length], true
}
