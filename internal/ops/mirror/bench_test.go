package mirror

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"baton.example/baton/internal/ops/local"
)

// BenchmarkAnUnchangedRun mirrors b.N files between two stores that can only list, and reports the live heap in each quarter.
//
//	go test ./internal/ops/mirror -run - -bench Unchanged -benchtime 10000000x
func BenchmarkAnUnchangedRun(b *testing.B) {
	date := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	keyOf := func(i int) string { return fmt.Sprintf("designs/%012d.png", i) }
	lister := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("list-type") {
			_, _ = fmt.Fprintf(w, "<R><Buckets><Bucket><Name>b</Name><CreationDate>%s</CreationDate></Bucket></Buckets></R>", date.Format(time.RFC3339))
			return
		}
		from, _ := strconv.Atoi(r.URL.Query().Get("continuation-token"))
		to, page := min(from+1000, b.N), new(strings.Builder)
		for i := from; i < to; i++ {
			fmt.Fprintf(page, "<Contents><Key>%s</Key><ETag>e</ETag><Size>1</Size><LastModified>%s</LastModified></Contents>", keyOf(i), date.Format(time.RFC3339))
		}
		_, _ = fmt.Fprintf(w, "<R><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>%s</R>", to < b.N, to, page)
	}))
	defer lister.Close()
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	var file local.Cluster
	must(json.Unmarshal(fmt.Appendf(nil, `{"access_key": "a", "secret_key": "s", "servers": [{"endpoint": %q}]}`, lister.URL), &file))
	store, err := NewStore(&file)
	must(err)
	m := &Mirror{From: store, To: store, State: b.TempDir()}

	earlier, err := openMemory(m.State)
	must(err)
	born, seen := birth(date.UnixMilli()), look{"e", 1, date.Unix()}
	equal, err := json.Marshal(note{Source: born, From: seen, To: seen})
	must(err)
	for i := range b.N {
		must(earlier.db.Set(place{"b", born}.key(keyOf(i)), equal, pebble.NoSync))
	}
	must(earlier.db.Close())

	m.Progress = func(r *Result) {
		if quarter := max(b.N/4, 1); r.Unchanged > 0 && r.Unchanged%quarter == 0 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			b.ReportMetric(float64(stats.HeapAlloc)/(1<<20), fmt.Sprintf("MiB-at-%d/4", r.Unchanged/quarter))
		}
	}
	b.ResetTimer()
	result, err := m.Run(b.Context())
	must(err)
	if err := result.Err(); err != nil || result.Unchanged != b.N {
		b.Fatalf("%d of %d were unchanged: %v", result.Unchanged, b.N, err)
	}
}
