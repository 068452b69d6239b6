package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

// drainDir first has the controller make room on the server's other disks, and then has the server empty the one.
func drainDir(
	cmd *cobra.Command, client *admin.Client, order api.DrainDir, run func(*admin.Client, func(api.Order) (*api.Moved, error)) (outcome, error),
) (outcome, error) {
	ctx := cmd.Context()
	if timeout, err := cmd.Flags().GetDuration("timeout"); err == nil && cmd.Flags().Changed("timeout") {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timed out after %v", timeout))
		defer cancel()
	}
	result, err := run(client, func(o api.Order) (*api.Moved, error) {
		order.Order = o
		return client.DrainDir(order)
	})
	result.Dir = order.Dir
	if err != nil || order.DryRun {
		return result, err
	}
	say := newsTo(cmd.ErrOrStderr())
	if err := client.EmptyDir(ctx, order, result.Moved, func(left int64) { say(byteCount(left) + " left on " + order.Dir) }); err != nil {
		return result, err
	}
	status, err := client.Status()
	result.Unerased = err != nil || !hasErased(status, order)
	return result, nil
}

// hasErased tells a disk that its server has emptied from one that it has only done without, which nothing erases.
func hasErased(status *api.Status, order api.DrainDir) bool {
	return slices.ContainsFunc(status.Servers, func(s api.Server) bool {
		return s.Name == order.Server && s.Health != api.Down && !slices.ContainsFunc(s.Disks, func(d api.Disk) bool {
			return d.Problem != "" && filepath.Clean(d.Dir) == filepath.Clean(order.Dir)
		})
	})
}

func showDrainedDir(w io.Writer, o outcome) {
	switch {
	case o.Moved == nil:
		fmt.Fprintf(w, "%s takes pieces again.\n", o.Dir)
	case o.Complete:
		fmt.Fprintf(w, "%s holds nothing that is needed, and may be destroyed. Take it out of the server's --dir flags before its next start.\n", o.Dir)
		if o.Unerased {
			fmt.Fprintln(w, "It has not been erased, since it or its server has failed. Wipe it before it leaves your hands.")
		}
	case o.Slots == 0:
		fmt.Fprintf(w, "The server's other disks have room for all that is on %s.\n", o.Dir)
	default:
		fmt.Fprintf(w, "To make room for what is on %s, %s with %s would first move to other servers.\n", o.Dir, plural(o.Slots, "slot"), byteCount(o.Bytes))
	}
}
