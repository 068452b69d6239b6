package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

// resumedBucketsShown bounds the names that resume prints. Its JSON has them all.
const resumedBucketsShown = 20

func resumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resume",
		Short: "Let routes serve whose machines have rebooted beside a server that stays down",
		Long: `Let routes serve whose machines have rebooted beside a server that stays down.

A rebooted server cannot prove that its disk still has its last writes, so its routes wait for their third owner.
By running this, you say that no rebooted server's disk was put back to a snapshot or started from a copy.
If that is so, nothing is lost. The servers that are down may return later, with their disks or without.`,
		Example: "  baton resume --dry-run\n  baton resume",
		Args:    cobra.NoArgs,
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "only say which routes would serve, and whose disks that trusts")
	return operate(cmd, func(client *admin.Client, _ []string) (*api.Resumed, error) {
		return client.Resume(api.Resume{DryRun: *dryRun})
	}, showResumed)
}

func showResumed(w io.Writer, r *api.Resumed) {
	if r.Routes == 0 {
		fmt.Fprintln(w, "No route waits to be resumed. If requests are refused, `baton status` says why.")
		return
	}
	buckets := strings.Join(r.Buckets[:min(len(r.Buckets), resumedBucketsShown)], " ")
	if more := len(r.Buckets) - resumedBucketsShown; more > 0 {
		buckets += fmt.Sprintf(" and %d more, which --json lists", more)
	}
	verb := "Resumed"
	if r.DryRun {
		verb = "Would resume"
	}
	fmt.Fprintf(w, "%s:\t%s, without %s\n", verb, routeCount(r.Routes), strings.Join(r.Down, " "))
	fmt.Fprintf(w, "Buckets:\t%s\n", buckets)
	fmt.Fprintf(w, "Assuming:\tthat no disk of %s was put back to a snapshot\n", strings.Join(r.Rebooted, " "))
}
