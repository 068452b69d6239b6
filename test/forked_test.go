package test

import (
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
)

// The second worker's first attempt has reached no server. Its retry is the same, byte for byte, as the first worker's would be.
func TestTheRetryOfAForkedWorkerGetsNoLockThatIsTaken(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	must(t, c.user("s1").createBucket("locks"))
	lock := func(attempt string) int {
		r := c.signed("s1", http.MethodPut, "locks/k", strings.NewReader("mine"))
		r.Header.Set("If-None-Match", "*")
		r.Header.Set("Amz-Sdk-Invocation-Id", "shared")
		r.Header.Set("Amz-Sdk-Request", attempt)
		status, _ := send(r)
		return status
	}
	same(t, "the first worker", lock("attempt=1"), http.StatusOK)
	same(t, "the second worker", lock("attempt=2"), http.StatusPreconditionFailed)
}
