package test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

func (c *cluster) each(names []string, act func(name string) error) {
	c.t.Helper()
	for _, name := range names {
		must(c.t, act(name))
	}
}

// closeWithFile saves a file between a DeleteBucket's first look and its closing, and kills the control plane while
// paused servers hold up the second look. It reports whether it caught that moment, which a busy machine can miss.
func (c *cluster) closeWithFile(bucket string, body []byte) bool {
	c.eventually(func() error { return c.user("s1").createBucket(bucket) })
	owners := c.owners(bucket)
	u, others := c.user(owners[0]), owners[1:]
	must(c.t, c.Pause(c.controls()...))
	returned := make(chan error, 1)
	go func() { returned <- u.deleteBucket(bucket) }()
	time.Sleep(300 * time.Millisecond)
	must(c.t, u.put(bucket, "saved", body))
	must(c.t, c.Pause(others...))
	defer c.each(others, c.Resume)
	c.each(c.controls(), c.Resume)
	for len(returned) == 0 {
		if slices.ContainsFunc(c.windows(bucket), func(w api.Window) bool { return w.Closed }) {
			time.Sleep(200 * time.Millisecond) // for the first owner to hear of it
			c.kill(c.controls()...)
			return true
		}
		time.Sleep(10 * time.Millisecond)
	}
	return false
}

func TestTheControlPlaneStopsDuringADeleteBucket(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6}) // the config must change while two are paused
	body, bucket := content(1, 50_000), "bucket-0"
	for missed := 1; !c.closeWithFile(bucket, body); missed++ {
		if missed == 5 {
			t.Fatal("no bucket was ever seen closed")
		}
		bucket = fmt.Sprint("bucket-", missed)
	}
	for _, name := range c.serversBut() {
		u := c.user(name)
		must(t, errors.Join(u.expect(bucket, "saved", body), u.put(bucket, name, body)))
	}
	c.restart(c.controls()...)
	c.awaitComplete()
	for _, name := range c.serversBut() {
		must(t, c.user("s1").expect(bucket, name, body))
	}
}
