//go:build !linux

package pagecache

import "errors"

// Evict fails.
func Evict(string) error { return errors.New("--cold needs Linux") }
