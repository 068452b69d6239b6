package pieces

import (
	"os"
	"strings"
)

var variant = os.Getenv("PIECES_VARIANT")

// x selects a variant to measure.
func x(letter byte) bool { return strings.IndexByte(variant, letter) >= 0 }
