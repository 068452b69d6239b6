package spool

import (
	"hash/crc32"
	"slices"
)

// blockBytes is how many bytes share a checksum. It divides slotBytes.
const blockBytes = 8 << 10

// sums holds the checksum of each block of a queue. The last block may still grow.
type sums []uint32

// add takes in the bytes that are appended at place.
func (s *sums) add(place int64, p []byte) {
	for len(p) > 0 {
		within, block := int(place%blockBytes), place/blockBytes
		if within == 0 {
			*s = append(*s, 0)
		}
		n := min(len(p), blockBytes-within)
		(*s)[block] = crc32.Update((*s)[block], crc32.IEEETable, p[:n])
		place, p = place+int64(n), p[n:]
	}
}

// match reports whether blocks, which begin at place, are what was added.
func (s sums) match(place int64, blocks []byte) bool {
	want := s[place/blockBytes:]
	for block := range slices.Chunk(blocks, blockBytes) {
		if crc32.ChecksumIEEE(block) != want[0] {
			return false
		}
		want = want[1:]
	}
	return true
}
