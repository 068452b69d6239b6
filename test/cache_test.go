package test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/ops/local"
)

// The other tests run with no cache. This one's is too small for all its files.
func TestCachedFilesAreNeverStale(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4, Adjust: func(p *local.Process) {
		if p.Endpoint != "" {
			p.Command = append(p.Command, "--cache", "8MiB")
		}
	}})
	writer, reader := c.user("s1"), c.user("s2")
	must(t, writer.createBucket("hot"))
	for round := range 3 {
		for _, size := range []int{20_000, 1 << 20, 2<<20 + 7, 5<<20 + 1} {
			key, want := fmt.Sprint(size), content(round, size)
			must(t, writer.put("hot", key, want))
			// The first range finds nothing cached, and must leave no part of a chunk behind.
			for _, r := range [][2]int{{5, 99}, {0, size - 1}, {0, size - 1}, {size / 2, size - 2}, {5, 99}} {
				out, err := reader.sdk.GetObject(t.Context(), &s3.GetObjectInput{
					Bucket: aws.String("hot"), Key: &key, Range: aws.String(fmt.Sprintf("bytes=%d-%d", r[0], r[1])),
				})
				must(t, err)
				got, err := io.ReadAll(out.Body)
				must(t, err)
				must(t, out.Body.Close())
				if !bytes.Equal(got, want[r[0]:r[1]+1]) {
					t.Fatalf("round %d: bytes %v of %d are wrong", round, r, size)
				}
			}
		}
	}
	must(t, writer.delete("hot", "20000"))
	must(t, reader.expect("hot", "20000", nil))
}
