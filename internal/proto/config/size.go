package config

import (
	"errors"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// ParseSize reads a number of bytes as an operator types it, such as 300KB or 1.5GiB.
func ParseSize(text string) (int64, error) {
	// A comma marks decimals in some countries and thousands in others, and the library would drop it.
	if strings.Contains(text, ",") {
		return 0, errors.New("write a size without commas, such as 1.5GB or 1500MB")
	}
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 {
		return 0, errors.New("not a size, such as 4KiB or 1.5GB")
	}
	return int64(n), nil
}
