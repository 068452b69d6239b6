package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
)

func TestASupervisorGoesOnOnlyOnceAServerHasWhatItMissed(t *testing.T) {
	share(t)
	const bucket, files = "missed", 40
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	check := func(server string) string { return c.Process(server).Monitor + "/-/complete" }
	must(t, u.createBucket(bucket))
	c.kill("s3")
	for i := range files {
		must(t, u.put(bucket, fmt.Sprint(i), content(1, 100_000)))
	}
	for range 20 {
		if status, _ := fetch(check("s1")); status != http.StatusServiceUnavailable {
			t.Fatalf("beside a server that is down, the check answers %d", status)
		}
		time.Sleep(100 * time.Millisecond)
	}

	must(t, c.Restart("s3"))
	c.awaitStatus(check("s3"), http.StatusOK)
	c.kill("s2") // as the supervisor would
	for i := range files {
		at, err := c.operator.Locate(bucket, fmt.Sprint(i))
		must(t, err)
		if at.Spare < 1 {
			t.Errorf("file %d has its record on %v, and its bytes on %v", i, at.Record, at.Bytes)
		}
	}
	if status, body := fetch(check("s3")); status != http.StatusOK {
		t.Errorf("another server's stop turned the check to %d: %s", status, body)
	}
}
