package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

func salvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage [SERVER...]",
		Short: "Give up on servers, so that routes and groups which have lost two serve what is left",
		Long: `Give up on servers, so that routes and groups which have lost two serve what is left.

Name the servers that are gone for good. One that is up, but has lost a disk, need not be named.
Without --accept-data-loss it only says what may be lost. If a server can be started with its disk, do that instead.
After going ahead it runs an audit, which names the files whose bytes are lost.`,
		Example: "  baton salvage s4 s5\n  baton salvage s4 s5 --accept-data-loss",
	}
	confirm := cmd.Flags().Bool("accept-data-loss", false, "go ahead; this cannot be undone")
	return operate(cmd, func(client *admin.Client, args []string) (auditedSalvage, error) {
		salvaged, err := client.Salvage(api.Salvage{Servers: args, Confirm: *confirm})
		if err != nil {
			return auditedSalvage{}, err
		}
		return auditAfter(cmd, client, salvaged), nil
	}, showAuditedSalvage)
}

func showSalvaged(w io.Writer, s *api.Salvaged) {
	left := s.Left.Advice()
	for _, advice := range left {
		fmt.Fprintf(w, "Not freed by this: %s.\n", advice)
	}
	switch {
	case len(s.Routes) == 0 && len(s.Servers) > 0:
		fmt.Fprintf(w, "No route is known to lose a record without %s.\n", strings.Join(s.Servers, " "))
	case len(s.Routes)+len(left) == 0:
		fmt.Fprintln(w, "No route needs salvaging.")
	case len(s.Routes) > 0:
		fmt.Fprintln(w, "BUCKET\tHASHES\tSIZE\tWHAT IS AT STAKE")
	}
	for _, r := range s.Routes {
		stake := fmt.Sprintf("writes and deletions since %s that had not reached %s", timeText(r.Since), r.Survivor)
		switch {
		case len(r.RestoredFrom) > 0:
			stake = "every write and deletion since the backups of " + strings.Join(r.RestoredFrom, " ")
		case r.Everything:
			stake = "every file"
		case r.Survivor == "":
			stake = "any write or deletion since " + timeText(r.Since)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", r.Bucket, hashesText(r.From, r.To), byteCount(r.Bytes), stake)
	}
	if len(s.Routes) > 0 {
		fmt.Fprintln(w, "\nA lost write leaves the key's older value, and a lost deletion brings a file back.")
	}
	if slices.ContainsFunc(s.Routes, func(r api.LostRoute) bool { return len(r.RestoredFrom) > 0 }) {
		fmt.Fprintln(w, "Files that were deleted since those backups were made come back. Start every restored server before you go ahead.")
	}
	showLostGroups(w, s.Groups)
	switch {
	case !s.Done && len(s.Routes)+len(s.Groups)+len(s.Servers) > 0:
		fmt.Fprintln(w, "Nothing has changed. To go ahead, make sure that the lost servers are switched off, and add --accept-data-loss.")
	case len(s.Servers) > 0:
		fmt.Fprintf(w, "Given up for good: %s. Salvaged: %s and %s.\n", strings.Join(s.Servers, " "), routeCount(len(s.Routes)), plural(len(s.Groups), "group"))
	case len(s.Routes)+len(s.Groups) > 0:
		fmt.Fprintf(w, "Salvaged: %s and %s.\n", routeCount(len(s.Routes)), plural(len(s.Groups), "group"))
	}
}

func showLostGroups(w io.Writer, groups []api.LostGroup) {
	if len(groups) == 0 {
		return
	}
	fmt.Fprintln(w, "\nGROUP\tSIZE\tWHAT IS AT STAKE")
	largestFirst := func(a, b api.LostGroup) int { return cmp.Compare(b.Bytes, a.Bytes) }
	for _, g := range slices.SortedStableFunc(slices.Values(groups), largestFirst) {
		stake := "every blob"
		if len(g.Survivors) > 0 {
			stake = "blobs that had not reached " + strings.Join(g.Survivors, " or ")
		}
		switch {
		case g.ShardsLeft < g.ShardsNeeded && len(g.Survivors) > 0:
			stake = fmt.Sprintf("every coded blob, with %d of the %d shards that it needs; and other %s", g.ShardsLeft, g.ShardsNeeded, stake)
		case g.ShardsLeft >= g.ShardsNeeded && g.ShardsNeeded > 0:
			stake += ", unless coded"
		}
		fmt.Fprintf(w, "%d\t%s\t%s\n", g.Group, byteCount(g.Bytes), stake)
	}
	fmt.Fprintln(w, "\nA file that has lost a blob is still listed, and reading it fails. If a lost disk turns up later, its blobs are taken back.")
}
