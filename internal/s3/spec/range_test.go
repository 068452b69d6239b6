package spec

import "testing"

func FuzzRange(f *testing.F) {
	for _, header := range []string{"bytes=0-0", "bytes=5-", "bytes=-5", "bytes=0-9223372036854775807", "bytes=-", "bytes=+1-2"} {
		f.Add(header, uint32(10))
	}
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		r, err := ParseRange(header)
		if offset, length := r.Within(int64(size)); err == nil && (offset < 0 || length < 0 || length > int64(size)-offset) {
			t.Errorf("%q of %d bytes: %d from %d", header, size, length, offset)
		}
	})
}
