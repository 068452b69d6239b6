package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench"
)

func benchCallsCommand() *cobra.Command {
	var o benchOptions
	survey := bench.Survey{Large: 1e9}
	cmd := &cobra.Command{
		Use:     "calls",
		Short:   "Time listings, deletes, HEADs, ranges, a large file and new buckets, and check every answer",
		Long:    "It leaves its files and buckets behind, so use a cluster that you can throw away.",
		Example: "  baton bench calls",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			target, err := o.target()
			if err != nil {
				return err
			}
			var report bench.SurveyReport
			err = survey.Run(cmd.Context(), target, func(t bench.Timing) {
				report.Timings = append(report.Timings, t)
				if !o.JSON {
					_, _ = fmt.Fprintf(cmd.OutOrStdout(), "%-40s %10.0f %s\n", t.Step, t.Value, t.Unit)
				}
			})
			if err != nil {
				report.Problem = err.Error()
			}
			if o.JSON {
				err = errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(report))
			}
			return err
		},
	}
	f := cmd.Flags()
	o.targetFlags(f)
	clientFlag(f, &o.client)
	f.IntVar(&survey.Files, "files", 1_000_000, "how many files the bucket gets")
	f.Var((*byteSize)(&survey.Large), "large", "the size of the large file")
	f.IntVar(&survey.Buckets, "buckets", 40_000, "how many buckets to create")
	f.DurationVar(&survey.Each, "each", 5*time.Second, "how long a step may repeat its call; creating buckets gets six times that")
	return cmd
}
