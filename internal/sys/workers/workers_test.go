package workers

import (
	"testing"
	"testing/synctest"
)

// The bubble fails the test if a worker outlives Stop.
func TestWorkersAreBoundedAndReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = maxIdle + 10
		pool := New(limit, func(release chan struct{}) { <-release })
		for range 2 {
			release, started := make(chan struct{}), 0
			for range 2 * limit {
				if pool.Start(release) {
					started++
				}
			}
			close(release)
			synctest.Wait()
			if started != limit || pool.running != maxIdle {
				t.Errorf("%d jobs started, and %d workers stayed", started, pool.running)
			}
		}
		pool.Stop()
		if pool.Start(nil) {
			t.Error("a job started after Stop")
		}
	})
}
