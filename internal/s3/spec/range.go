package spec

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"baton.example/baton/internal/s3/s3err"
)

// Range is a Range header: the bytes from first to last, or, if it is a suffix, the final last bytes.
type Range struct {
	First, Last int64
	Suffix      bool
}

// ParseRange takes a header with one range.
func ParseRange(header string) (Range, error) {
	unit, spec, _ := strings.Cut(header, "=")
	from, to, dashed := strings.Cut(strings.TrimSpace(spec), "-")
	first, firstOK := ParseOffset(from, 0)
	last, lastOK := ParseOffset(to, math.MaxInt64)
	if !strings.EqualFold(unit, "bytes") || !dashed || !firstOK || !lastOK || from == "" && to == "" || last < first {
		return Range{}, s3err.InvalidArgument("Range must be bytes=FIRST-LAST, bytes=FIRST- or bytes=-COUNT.")
	}
	return Range{first, last, from == ""}, nil
}

// ParseOffset reads a count of bytes, or returns absent for no digits.
func ParseOffset(digits string, absent int64) (int64, bool) {
	if digits == "" {
		return absent, true
	}
	n, err := strconv.ParseUint(digits, 10, 63)
	// A number that is too large comes back as the largest, which lies past the end of every file too.
	return int64(n), err == nil || errors.Is(err, strconv.ErrRange) && strings.Trim(digits, "0123456789") == ""
}

// Within returns the part of a file of the given size that the range covers. The length is 0 if there is none.
func (r Range) Within(size int64) (offset, length int64) {
	switch {
	case r.Suffix:
		length = min(r.Last, size)
		return size - length, length
	case r.First >= size:
		return 0, 0
	}
	return r.First, min(r.Last, size-1) - r.First + 1
}
