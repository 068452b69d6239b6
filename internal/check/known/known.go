// Package known runs the tests of bugs that are still open. The README and docs/reference/known-issues.md list each.
package known

import "testing"

// Bug marks a test as expected to fail. broken is what the test saw of the bug, or nil if the system did right.
// The set-up must fail the test in the usual way, so that only the bug itself is excused.
func Bug(t testing.TB, broken error) {
	t.Helper()
	if broken == nil {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take the bug out of the known issues")
	}
	t.Logf("expected to fail, and did: %v", broken)
}
