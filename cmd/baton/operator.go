package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/sys/abandon"
)

// operate completes an operator's command: it adds the common flags, connects, asks, and prints the result, either as
// JSON or with show, whose tabs make columns.
func operate[Result any](
	cmd *cobra.Command, ask func(client *admin.Client, args []string) (Result, error), show func(io.Writer, Result),
) *cobra.Command {
	return operateOn(cmd, func(c *connection, args []string) (Result, error) { return ask(c.operator, args) }, show)
}

// operateOn is operate for a command that needs more than the client.
func operateOn[Result any](cmd *cobra.Command, ask func(c *connection, args []string) (Result, error), show func(io.Writer, Result)) *cobra.Command {
	clusterFlag(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print one JSON value")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := connect(cmd)
		if err != nil {
			return err
		}
		defer c.network.Close()
		say := newsTo(cmd.ErrOrStderr())
		c.operator.Waiting = func(what string) { say("waiting: " + what) }

		result, err := abandon.OnCancel(cmd.Context(), func() (Result, error) { return ask(c, args) })
		if err != nil {
			return err
		}
		if *asJSON {
			return cmp.Or(json.NewEncoder(cmd.OutOrStdout()).Encode(result), shortfallOf(result))
		}
		out := bufio.NewWriter(cmd.OutOrStdout()) // or every cell and its padding would be a system call
		columns := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
		show(columns, result)
		return cmp.Or(columns.Flush(), out.Flush(), shortfallOf(result))
	}
	return cmd
}

// shortfallError says that an order has taken effect, and its result has been printed, but that it is not wholly done.
type shortfallError struct{ error }

func shortfallOf(result any) error {
	if r, can := result.(interface{ Shortfall() error }); can && r.Shortfall() != nil {
		return shortfallError{r.Shortfall()}
	}
	return nil
}

// parent is a command that only holds others.
func parent(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(commands...)
	return cmd
}

// timeText is a time to the second, as --at takes it.
func timeText(t time.Time) string { return t.UTC().Format(time.RFC3339) }

func routeCount(n int) string {
	if n == 1 {
		return "1 route"
	}
	return fmt.Sprintf("%d routes", n)
}

func byteCount(n int64) string { return humanize.IBytes(uint64(n)) }

func hashesText(from, to uint64) string {
	if from == 0 && to == 1<<64-1 {
		return "all"
	}
	return fmt.Sprintf("%016x-%016x", from, to)
}
