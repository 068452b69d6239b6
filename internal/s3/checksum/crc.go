package checksum

import "encoding/binary"

// polynomial is that of a reflected CRC of 32 or 64 bits, in which the top bit stands for x⁰.
type polynomial uint64

// times multiplies modulo the polynomial. one is x⁰.
func (p polynomial) times(a, b, one uint64) (product uint64) {
	for bit := one; bit != 0; bit >>= 1 {
		if a&bit != 0 {
			product ^= b
		}
		b = b>>1 ^ uint64(p)*(b&1)
	}
	return product
}

// join returns the CRC of two runs of bytes from the CRC of each, as hash.Hash.Sum writes them.
// A CRC is linear, so that is the first one times x to the power of the second run's bits, plus the second one.
func (p polynomial) join(first, second []byte, secondBytes int64) []byte {
	pad := 8 - len(first)
	number := func(sum []byte) uint64 { return binary.BigEndian.Uint64(append(make([]byte, pad, 8), sum...)) }
	one := uint64(1) << (8*len(first) - 1)
	shifted := number(first)
	for power := one >> 8; secondBytes > 0; secondBytes, power = secondBytes>>1, p.times(power, power, one) {
		if secondBytes&1 != 0 {
			shifted = p.times(shifted, power, one)
		}
	}
	return binary.BigEndian.AppendUint64(nil, shifted^number(second))[pad:]
}
