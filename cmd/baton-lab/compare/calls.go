package compare

import (
	"fmt"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench"
)

func callsCommand(r *runner) *cobra.Command {
	var files int
	cmd := &cobra.Command{
		Use: "calls STORE...", Short: "Listings, deletes, HEADs, ranges, a large file and new buckets", Long: storesHelp, Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var table grid
			problems := map[string]string{}
			defer func() { table.print("Call", r.stores, func(name string) string { return problems[name] }) }()
			return r.alternate(cmd.Context(), args, func(s store, repeat int) error {
				return r.withCluster(cmd.Context(), s, func(c *cluster) error {
					report, err := runBench[bench.SurveyReport](cmd.Context(), r, c, fmt.Sprint("calls-", repeat), []string{"calls", fmt.Sprint("--files=", files)}, nil)
					for _, t := range report.Timings {
						table.add(t.Step+": "+t.Unit, s.name, t.Value)
					}
					if report.Problem != "" {
						problems[s.name] = "; **" + report.Problem + "**"
					}
					return err
				})
			})
		},
	}
	cmd.Flags().IntVar(&files, "files", 1_000_000, "how many files the bucket gets")
	return cmd
}
