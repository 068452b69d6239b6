package test

import (
	"errors"
	"fmt"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/record"
)

// A copy takes another path for a file that lies in its record, in one blob, or in several.
func TestARewindPutsBackFilesOfEverySize(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	r := &rewinding{cluster: c, u: c.user("s1"), bucket: "sizes"}
	must(t, errors.Join(r.u.createBucket(r.bucket), r.u.enableVersioning(r.bucket)))
	each := func(do func(deleted, replaced string, body []byte) error) {
		for _, size := range []int{100, record.MaxBlobSize, record.MaxBlobSize + 1} {
			must(t, do(fmt.Sprint("k-deleted-", size), fmt.Sprint("k-replaced-", size), content(1, size)))
		}
	}
	each(func(deleted, replaced string, body []byte) error {
		return errors.Join(r.u.put(r.bucket, deleted, body), r.u.put(r.bucket, replaced, body))
	})
	r.markTime()
	each(func(deleted, replaced string, _ []byte) error {
		return errors.Join(r.u.delete(r.bucket, deleted), r.u.put(r.bucket, replaced, []byte("damage")))
	})
	r.run("{6 0 0 []}", "", nil)
	each(func(deleted, replaced string, body []byte) error {
		return errors.Join(r.u.expect(r.bucket, deleted, body), r.u.expect(r.bucket, replaced, body))
	})
}
