package s3

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// byteRange is a Range header: the bytes from first to last, or, if it is a suffix, the final last bytes.
type byteRange struct {
	first, last int64
	suffix      bool
}

func parseRange(header string) (byteRange, error) {
	unit, spec, _ := strings.Cut(header, "=")
	from, to, dashed := strings.Cut(strings.TrimSpace(spec), "-")
	first, firstOK := parseOffset(from, 0)
	last, lastOK := parseOffset(to, math.MaxInt64)
	if !strings.EqualFold(unit, "bytes") || !dashed || !firstOK || !lastOK || from == "" && to == "" || last < first {
		return byteRange{}, invalidArgument("Range must be bytes=FIRST-LAST, bytes=FIRST- or bytes=-COUNT.")
	}
	return byteRange{first, last, from == ""}, nil
}

func parseOffset(digits string, absent int64) (int64, bool) {
	if digits == "" {
		return absent, true
	}
	n, err := strconv.ParseUint(digits, 10, 63)
	// A number that is too large comes back as the largest, which lies past the end of every file too.
	return int64(n), err == nil || errors.Is(err, strconv.ErrRange) && strings.Trim(digits, "0123456789") == ""
}

// within returns the part of a file of the given size that the range covers. The length is 0 if there is none.
func (r byteRange) within(size int64) (offset, length int64) {
	switch {
	case r.suffix:
		length = min(r.last, size)
		return size - length, length
	case r.first >= size:
		return 0, 0
	}
	return r.first, min(r.last, size-1) - r.first + 1
}
