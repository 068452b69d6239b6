package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/check/history"
)

// WaitsHeading heads a table of Row.
const WaitsHeading = "waits in ms              calls   failed       p50       p99     p99.9       max  over 1 s"

// LoadBegins starts the line that is printed as the load begins. Other programs wait for it.
const LoadBegins = "load begins"

// SpanLabel labels the Row of Result.Around.
const SpanLabel = "  from -5 s to +25 s"

// Row is one line of a table.
func (w Waits) Row(label string) string {
	return fmt.Sprintf("%-20s %9d %8d %9.2f %9.2f %9.2f %9.2f %9d", label, w.Count, w.Failed, w.P50, w.P99, w.P999, w.Max, w.OverOne)
}

func (r *Result) String() string {
	lines := []string{fmt.Sprintf("%.0f operations a second for %.1f s: %d failed, %d retries, %d reads of absent keys",
		r.Rate, r.Seconds, r.Failed, r.Retries, r.Misses)}
	for _, cause := range slices.Sorted(maps.Keys(r.Errors)) {
		lines = append(lines, fmt.Sprintf("  %d attempts: %s", r.Errors[cause], cause))
	}
	if r.Unsent > 0 {
		lines = append(lines, fmt.Sprintf("  %d calls were not sent: every connection was busy", r.Unsent))
	}
	if r.ServerCPU > 0 {
		lines = append(lines, fmt.Sprintf("servers: %.0f µs of CPU an operation, or %.0f operations a second for each core; the largest held %d MiB",
			r.ServerCPU, 1e6/r.ServerCPU, r.ServerMemory>>20))
	}
	if r.ProxyCPU > 0 {
		lines = append(lines, fmt.Sprintf("proxies: %.0f µs of CPU an operation", r.ProxyCPU))
	}
	lines = append(lines, fmt.Sprintf("load generator: %.0f µs of CPU an operation, at most %.1f ms late", r.ClientCPU, r.MaxLag), "", WaitsHeading)
	for c := range classes {
		if w, ok := r.ByKind[c.String()]; ok {
			lines = append(lines, w.Row(c.String()))
		}
	}
	return strings.Join(append(lines, r.Waits.Row("get and put")), "\n")
}

// Verdict puts a check into words.
func Verdict(report history.Report) string {
	verdict := fmt.Sprintf("Every promise held in %d operations and %d listings on %d keys: "+
		"no lost write, stale read, resurrection, second winner or wrong byte.", report.Operations, report.Listings, report.Keys)
	if err := report.Err(); err != nil {
		verdict = "BROKEN PROMISES: " + err.Error()
	}
	r := report.LongestRefusal
	return fmt.Sprintf("Longest time without an answer: %v, on %s at %.3fs. Writes with an unknown outcome: %d.\n%s",
		r.Length.Round(time.Millisecond), r.Key, r.From.Seconds(), report.Unknown, verdict)
}
