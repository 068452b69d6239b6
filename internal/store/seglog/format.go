// Package seglog is an append-only log of checksummed frames in numbered segment files.
//
// A segment is a header, frames, and then an end frame if the log goes on in the next one. Numbers are little-endian.
//
//	segment header: "BATONLOG" | format u32 | salt u64 | check u32
//	frame:          check u32 | group u32 | meta length u32 | data length u32 | meta CRC | data CRC | meta | data
//
// Frames are written in groups, and a group is synced before the next is written. The group field is the offset at
// which a frame's group starts, so every frame proves that all bytes before that offset were synced. A frame's check
// covers the rest of its header, its offset and the segment's salt, so stored data cannot pass for a frame.
package seglog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/store/disk"
)

const (
	magic  = "BATONLOG"
	format = 1

	// HeaderSize is the size of a segment's header. Its layout is the same in every format.
	HeaderSize = 24
	// FrameOverhead is the size of a frame's header.
	FrameOverhead = 24
	// MaxFrame bounds a frame, a group and a segment's nominal size, so that every offset fits in 32 bits.
	MaxFrame = 1 << 30
	// endMark stands in the data length of an end frame, which has no meta or data.
	endMark = 1<<32 - 1
)

// ErrFormat means that the data is sound, but was written by a version of Baton that this one cannot read.
var ErrFormat = errors.New("unknown storage format")

// Pos is a place in a log: a segment number and an offset. It grows along the log.
type Pos uint64

// Start is the place of a log's first frame.
const Start = Pos(1<<32 | HeaderSize)

// At returns a place in a segment.
func At(segment uint32, offset int64) Pos { return Pos(segment)<<32 | Pos(offset) }

// Segment returns the number of p's segment.
func (p Pos) Segment() uint32 { return uint32(p >> 32) }

// Offset returns p's offset in its segment.
func (p Pos) Offset() int64 { return int64(uint32(p)) }

// FileName names a segment of the log called name.
func FileName(name string, segment uint32) string { return fmt.Sprintf("%s-%010d.seg", name, segment) }

// ParseFileName undoes FileName.
func ParseFileName(file string) (name string, segment uint32, ok bool) {
	name, rest, _ := strings.Cut(file, "-")
	n, err := strconv.ParseUint(strings.TrimSuffix(rest, ".seg"), 10, 32)
	return name, uint32(n), err == nil && file == FileName(name, uint32(n))
}

// Sum extends a CRC-32C over b. The sum of no bytes is zero.
func Sum(sum uint32, b []byte) uint32 { return crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), b) }

// Frame is a short description, Meta, and bulk bytes that are read back by their position.
type Frame struct {
	Meta []byte
	// Data and its Sum are for Append. Frames that are read back leave both out.
	Data    [][]byte
	DataSum uint32
	DataLen int
	// Pos is set by Append.
	Pos Pos
}

// Size returns the bytes that the frame takes in its segment.
func (f *Frame) Size() int64 { return int64(FrameOverhead + len(f.Meta) + f.DataLen) }

// DataPos returns the place of the frame's data.
func (f *Frame) DataPos() Pos { return f.Pos + Pos(FrameOverhead+len(f.Meta)) }

// End returns the place after the frame.
func (f *Frame) End() Pos { return f.Pos + Pos(f.Size()) }

type salt uint64

func segmentHeader(file string, s salt) []byte {
	b := binary.LittleEndian.AppendUint32([]byte(magic), format)
	b = binary.LittleEndian.AppendUint64(b, uint64(s))
	return binary.LittleEndian.AppendUint32(b, segmentCheck(file, b))
}

// segmentCheck covers the file's name, so that one segment cannot stand in for another.
func segmentCheck(file string, header []byte) uint32 { return Sum(Sum(0, []byte(file)), header) }

func parseSegmentHeader(file string, b []byte) (salt, error) {
	if string(b[:8]) != magic || binary.LittleEndian.Uint32(b[20:]) != segmentCheck(file, b[:20]) {
		return 0, fmt.Errorf("%w: %s has a bad header", disk.ErrCorrupt, file)
	}
	if v := binary.LittleEndian.Uint32(b[8:]); v != format {
		return 0, fmt.Errorf("%w: %s has format %d, and this version reads %d", ErrFormat, file, v, format)
	}
	return salt(binary.LittleEndian.Uint64(b[12:])), nil
}

type frameHeader struct{ group, metaLen, dataLen, metaSum, dataSum uint32 }

func (h frameHeader) isEnd() bool { return h.dataLen == endMark }

func (h frameHeader) size() int64 {
	if h.isEnd() {
		return FrameOverhead
	}
	return FrameOverhead + int64(h.metaLen) + int64(h.dataLen)
}

func (s salt) check(offset int64, fields []byte) uint32 {
	var b [12 + FrameOverhead - 4]byte
	binary.LittleEndian.PutUint64(b[:], uint64(s))
	binary.LittleEndian.PutUint32(b[8:], uint32(offset))
	copy(b[12:], fields)
	return uint32(xxhash.Sum64(b[:]))
}

func (s salt) appendHeader(b []byte, offset int64, h frameHeader) []byte {
	at := len(b)
	for _, v := range [...]uint32{0, h.group, h.metaLen, h.dataLen, h.metaSum, h.dataSum} {
		b = binary.LittleEndian.AppendUint32(b, v)
	}
	binary.LittleEndian.PutUint32(b[at:], s.check(offset, b[at+4:]))
	return b
}

// parseHeader reports whether b starts with a frame header that was written at this offset.
func (s salt) parseHeader(b []byte, offset int64) (frameHeader, bool) {
	field := func(i int) uint32 { return binary.LittleEndian.Uint32(b[4*i:]) }
	group := field(1)
	if group < HeaderSize || int64(group) > offset || field(0) != s.check(offset, b[4:FrameOverhead]) {
		return frameHeader{}, false
	}
	return frameHeader{group, field(2), field(3), field(4), field(5)}, true
}
