package scale

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench"
)

func mergeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "merge FILE...", Short: "Sum up the --samples of several `baton bench` as one load", Args: cobra.MinimumNArgs(1)}
	var boundary time.Time
	cmd.Flags().TimeVar(&boundary, "boundary", time.Time{}, []string{time.RFC3339}, "also report the span around this `time`, and the calm before it")
	bySecond := cmd.Flags().Bool("by-second", false, "also report each second")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		r, err := bench.Merge(paths...)
		if err != nil {
			return err
		}
		lines := []string{fmt.Sprintf("%.0f operations a second for %.0f s: %d failed", r.Rate, r.Seconds, r.Failed), bench.WaitsHeading}
		for _, kind := range slices.Sorted(maps.Keys(r.ByKind)) {
			lines = append(lines, r.ByKind[kind].Row(kind))
		}
		lines = append(lines, r.Waits.Row("get and put"))
		if !boundary.IsZero() {
			lines = append(lines, r.Between(r.Began, boundary.Add(-bench.SpanBefore)).Row("  until -5 s"), r.Around(boundary).Row(bench.SpanLabel))
		}
		for i := 0; *bySecond && i < len(r.BySecond); i++ {
			lines = append(lines, r.BySecond[i].Row(r.Began.Add(time.Duration(i)*time.Second).UTC().Format("  15:04:05")))
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), strings.Join(lines, "\n"))
		return errors.Join(err, r.Err())
	}
	return cmd
}
