package pieces

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/store/disk"
)

const (
	// MaxNameSize is the size of the longest name in a piece's key. It keeps a header within one page.
	MaxNameSize = 3 << 10
	// MaxValueSize is the size of a group's largest value. It keeps an op within one frame.
	MaxValueSize = 3 << 10

	pageSize = disk.PageSize
	// format is the version of everything that this package stores.
	format = 1
)

// The label, the frames and the headers each begin a page, and are sealed:
//
//	magic (4 bytes) | format u16 | length u16 | check u64 | body
//
// Numbers are little-endian, and the body is MessagePack. The check is the XXH64, seeded with the disk's salt, of the
// page's number, the first 8 bytes and the body. A file's bytes cannot pass for a header, since no user knows the salt.
const (
	labelMagic  = "BPLB"
	frameMagic  = "BPFR"
	headerMagic = "BPPC"

	sealSize = 16
)

func seal(magic string, salt uint64, at page, body msgp.Marshaler) []byte {
	return sealBytes(magic, salt, at, encode(body))
}

func sealBytes(magic string, salt uint64, at page, body []byte) []byte {
	b := append(make([]byte, sealSize, 256), body...)
	copy(b, magic)
	binary.LittleEndian.PutUint16(b[4:], format)
	binary.LittleEndian.PutUint16(b[6:], uint16(len(b)-sealSize))
	binary.LittleEndian.PutUint64(b[8:], checksum(salt, at, b))
	return b
}

func checksum(salt uint64, at page, sealed []byte) uint64 {
	h := xxhash.NewWithSeed(salt)
	for _, part := range [][]byte{binary.LittleEndian.AppendUint64(nil, uint64(at)), sealed[:8], sealed[sealSize:]} {
		_, _ = h.Write(part) // it cannot fail
	}
	return h.Sum64()
}

// sealedSize returns the size of what is sealed at the start of b, or 0 if nothing sound is.
func sealedSize(magic string, salt uint64, at page, b []byte) int {
	if len(b) < sealSize || !bytes.HasPrefix(b, []byte(magic)) {
		return 0
	}
	size := sealSize + int(binary.LittleEndian.Uint16(b[6:]))
	if size > len(b) || binary.LittleEndian.Uint64(b[8:]) != checksum(salt, at, b[:size]) {
		return 0
	}
	return size
}

func sealedFormat(b []byte) uint16 { return binary.LittleEndian.Uint16(b[4:]) }

// unseal is sealedSize, and decodes the body.
func unseal(magic string, salt uint64, at page, b []byte, body msgp.Unmarshaler) int {
	size := sealedSize(magic, salt, at, b)
	if size == 0 || decode(b[sealSize:size], body) != nil {
		return 0
	}
	return size
}

func pagesFor(size int) page { return page((size + pageSize - 1) / pageSize) }

func (p page) bytes() int64 { return int64(p) * pageSize }

func (e extent) end() page { return e.Start + e.Pages }

func totalPages(extents []extent) (n page) {
	for _, e := range extents {
		n += e.Pages
	}
	return n
}

// padded returns b with zeros to the end of a page.
func padded(b []byte) []byte { return append(b, make([]byte, -len(b)&(pageSize-1))...) }
