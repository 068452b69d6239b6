package connlimit

import "encoding/binary"

// tlsRecord follows the framing of a TLS stream. Nothing of a record is decrypted, and so parsed, until its last byte has come.
type tlsRecord struct {
	head   [5]byte // a type, a version and a length
	filled int     // of the head
	rest   int     // of the payload, once the head is whole
}

// inert returns how many more bytes can be read that complete no payload.
func (r *tlsRecord) inert() int {
	if r.rest > 0 {
		return r.rest - 1
	}
	return len(r.head) - r.filled
}

func (r *tlsRecord) advance(read []byte) {
	for len(read) > 0 {
		n := min(r.rest, len(read))
		r.rest -= n
		if n == 0 {
			n = copy(r.head[r.filled:], read)
			r.filled += n
		}
		if r.filled == len(r.head) {
			r.filled, r.rest = 0, int(binary.BigEndian.Uint16(r.head[3:]))
		}
		read = read[n:]
	}
}
