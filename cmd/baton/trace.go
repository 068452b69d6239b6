package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

func traceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "trace",
		Short:   "Show the slowest calls and the refusals of the last five minutes, and where their time went",
		Example: "  baton trace\n  baton trace --bucket ink --over 100ms --follow",
		Args:    cobra.NoArgs,
	}
	query := api.ActivityQuery{Keys: true} // a console leaves them out for a lower role
	flags := cmd.Flags()
	flags.StringVar(&query.Bucket, "bucket", "", "only the calls on this bucket")
	flags.DurationVar(&query.Over, "over", 0, "only the calls that waited at least this long")
	flags.IntVar(&query.Rows, "rows", api.DefaultRows, "how many slow calls, and how many refusals; with --follow, how many calls of each server in half a second")
	follow := flags.Bool("follow", false, "show calls as they end, until interrupted; with --json, one object a line")
	return operate(cmd, func(client *admin.Client, _ []string) ([]api.TracedCall, error) {
		if *follow {
			return nil, cmp.Or(followCalls(cmd, client, query), cmd.Context().Err())
		}
		calls, gaps, err := client.Trace(query)
		if gaps != "" {
			fmt.Fprintln(cmd.ErrOrStderr(), gaps)
		}
		return calls, err
	}, func(w io.Writer, calls []api.TracedCall) {
		fmt.Fprintln(w, "TIME\tWAIT\tSTATUS\tOPERATION\tFILE\tSERVER\tREQUEST ID\tSTEPS, IN MS")
		for _, call := range calls {
			fmt.Fprintln(w, strings.Join(callCells(call), "\t"))
		}
	})
}

func followCalls(cmd *cobra.Command, client *admin.Client, query api.ActivityQuery) error {
	asJSON, _ := cmd.Flags().GetBool("json")
	out, told := cmd.OutOrStdout(), map[string]bool{"": true}
	return client.FollowCalls(cmd.Context(), query, func(calls []api.TracedCall, gaps string) (err error) {
		if !told[gaps] {
			told[gaps] = true
			fmt.Fprintln(cmd.ErrOrStderr(), gaps)
		}
		for _, call := range calls {
			if asJSON {
				err = json.NewEncoder(out).Encode(call)
			} else {
				_, err = fmt.Fprintln(out, strings.Join(callCells(call), "  "))
			}
		}
		return err
	})
}

func callCells(c api.TracedCall) []string {
	status := strings.TrimSpace(strconv.Itoa(c.Status) + " " + c.Error)
	if c.Abandoned {
		status += " (abandoned)"
	}
	var steps []string
	for _, name := range slices.SortedFunc(maps.Keys(c.Steps), func(a, b string) int { return cmp.Compare(c.Steps[b], c.Steps[a]) }) {
		if c.Steps[name] >= c.Wait/20 {
			steps = append(steps, fmt.Sprintf("%s %.1f", name, c.Steps[name]))
		}
	}
	account := strings.Join(steps, ", ")
	if len(c.WaitedFor) > 0 {
		account += "; waited for " + strings.Join(c.WaitedFor, ", ")
	}
	if c.Session != "" {
		account += "; session " + c.Session
	}
	file := c.Bucket
	if c.Key != "" {
		file += "/" + c.Key
	}
	return []string{c.Time.UTC().Format("15:04:05.000"), msText(c.Wait), status, c.Operation, usersText(file), c.Server, c.RequestID, account}
}
