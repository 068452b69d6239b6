package test

import (
	"errors"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/local"
)

func TestARewindTakesNoOlderVersionForOneThatHasGone(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	r := &rewinding{cluster: c, u: c.user("s1"), bucket: "designs"}
	must(t, errors.Join(r.u.createBucket(r.bucket), r.u.enableVersioning(r.bucket), r.save("draft")))
	must(t, errors.Join(r.u.suspendVersions(r.bucket), r.save("final"), r.u.enableVersioning(r.bucket)))
	r.markTime()
	must(t, errors.Join(r.u.suspendVersions(r.bucket), r.save("damage"), r.u.enableVersioning(r.bucket)))
	r.run("", "", nil)
	known.Bug(t, r.u.expect(r.bucket, "k", []byte("damage"))) // nothing has "final", so the key should be named and left
}
