package remote

import (
	"cmp"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/api"
)

// Failure is a file that a command could not copy. It has no key if it is a whole bucket's.
type Failure struct {
	api.File
	Why string `json:"why"`
}

// Failures are those of one command.
type Failures []Failure

// Sort orders the failures by bucket and key.
func (f Failures) Sort() {
	slices.SortFunc(f, func(a, b Failure) int {
		return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Key, b.Key))
	})
}

// Err returns nil unless something has failed.
func (f Failures) Err() error {
	if len(f) == 0 {
		return nil
	}
	return fmt.Errorf("failures: %d; the first is %q in %s: %s", len(f), f[0].Key, f[0].Bucket, f[0].Why)
}
