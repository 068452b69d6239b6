package mirror

import (
	"fmt"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"baton.example/baton/internal/ops/remote"
)

// lister is a store that can only list one bucket of this many files.
type lister int

func keyNumber(i int) string { return fmt.Sprintf("designs/%012d.png", i) }

func (files lister) RoundTrip(r *http.Request) (*http.Response, error) {
	if !isListing(r) {
		return answerOf(http.StatusOK, "<ListAllMyBucketsResult/>"), nil
	}
	from, _ := strconv.Atoi(r.URL.Query().Get("continuation-token"))
	to, page := min(from+1000, int(files)), new(strings.Builder)
	fmt.Fprintf(page, "<IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", to < int(files), to)
	for i := from; i < to; i++ {
		fmt.Fprintf(page, "<Contents><Key>%s</Key><ETag>e</ETag><Size>1</Size><LastModified>%s</LastModified></Contents>",
			keyNumber(i), savedAt().Format(time.RFC3339))
	}
	return answerOf(http.StatusOK, "<ListBucketResult>"+page.String()+"</ListBucketResult>"), nil
}

// BenchmarkAnUnchangedRun mirrors b.N files, and reports the live heap in each quarter.
//
//	go test ./internal/ops/mirror -run - -bench Unchanged -benchtime 10000000x
func BenchmarkAnUnchangedRun(b *testing.B) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	store := clientOf(b, lister(b.N))
	m := &Mirror{From: store, To: store, Bucket: bucket, Delete: true, State: b.TempDir()}
	earlier, err := openState(m.State)
	must(err)
	entries, seen := earlier.files(), remote.Look{ETag: "e", Size: 1, Modified: savedAt().Unix()}
	entries.writes = pebble.NoSync
	for i := range b.N {
		must(entries.set(bucket+"/"+keyNumber(i), fileEntry{Copy: stamp{Look: seen}, Original: seen}))
	}
	must(earlier.db.Close())

	reported := 0
	m.Progress = func(r *Result) {
		if quarter := 4 * r.Unchanged / b.N; quarter > reported {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			b.ReportMetric(float64(stats.HeapAlloc)/(1<<20), fmt.Sprintf("MiB-at-%d/4", quarter))
			reported = quarter
		}
	}
	b.ResetTimer()
	result, err := m.Run(b.Context())
	must(err)
	if err := result.Failed.Err(); err != nil || result.Unchanged != b.N {
		b.Fatalf("%d of %d were unchanged: %v", result.Unchanged, b.N, err)
	}
}
