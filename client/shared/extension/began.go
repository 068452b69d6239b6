package extension

import (
	"strconv"
	"strings"
	"time"
)

// BeganHeader comes with ViaHeader, and says when the client's call reached the gateway. It has a random name for
// the gateway's clock, and that clock's reading in microseconds, both in hex. Older servers ignore this name.
const BeganHeader = "Baton-Began"

// FormatBegan returns a BeganHeader.
func FormatBegan(clock uint32, reading time.Duration) string {
	text := strconv.AppendUint(make([]byte, 0, 32), uint64(clock), 16)
	return string(strconv.AppendInt(append(text, ' '), reading.Microseconds(), 16))
}

// ParseBegan reports false for what is no BeganHeader.
func ParseBegan(header string) (clock uint32, reading time.Duration, ok bool) {
	first, second, _ := strings.Cut(header, " ")
	name, badName := strconv.ParseUint(first, 16, 32)
	microseconds, badReading := strconv.ParseInt(second, 16, 52)
	return uint32(name), time.Duration(microseconds) * time.Microsecond, badName == nil && badReading == nil
}
