package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/durable"
	"baton.example/baton/internal/sys/typed"
)

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export",
		Short:   "Print the buckets' names, quotas and CORS rules, and the access keys",
		Long:    "The output holds no secret. Its keys work in any cluster that has this one's secret file.",
		Example: "  baton export --to teams.json",
		Args:    cobra.NoArgs,
	}
	to := cmd.Flags().String("to", "", "replace this `FILE`, unless it has keys or rules that this cluster has yet to import")
	return operateOn(cmd, func(c *connection, _ []string) (*api.Export, error) {
		export, err := c.teams().Export()
		if err == nil && *to != "" {
			err = saveExport(c, *to, export)
		}
		return export, err
	}, func(w io.Writer, export *api.Export) {
		if *to == "" {
			showJSON(w, export)
		}
	})
}

func saveExport(c *connection, path string, export *api.Export) error {
	var earlier api.Export
	if err := typed.ReadJSON(path, &earlier, typed.KnownFields); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("kept a file that is not an export: %w", err)
	}
	status, err := c.operator.StatusSince(earlier.Point)
	if err != nil {
		return err
	}
	export.Cluster = status.Cluster
	if !export.Continues(&earlier) {
		return fmt.Errorf("kept %s, since this cluster has none of its keys or rules: run baton import on it, or remove it", path)
	}
	// The file's own cluster lacks something too if its machines have gone back. One of an older format cannot tell.
	if status.Format >= config.RevokedFormat {
		switch lacks, err := c.operator.Lacks(&earlier); {
		case err != nil:
			return fmt.Errorf("kept %s, which could not be compared with this cluster: %w", path, err)
		case lacks:
			return fmt.Errorf("kept %s, since this cluster lacks some of its keys or rules: run baton import on it, or remove it", path)
		}
	}
	// A controller that gives no point may be of a snapshot from before the upgrade.
	wentBack := status.History.WentBack || earlier.Point != "" && status.History.Point == ""
	if undone := export.Undoes(&earlier); wentBack && len(undone) > 0 {
		return fmt.Errorf("kept %s, since this cluster may have gone back to snapshots, and differs from it in %s: "+
			"set those as the file has them, or move it away", path, strings.Join(undone, ", "))
	}
	if status.History.Point != "" {
		if export.Point, err = c.operator.MarkHistory(); err != nil {
			return err
		}
	}
	var text bytes.Buffer
	showJSON(&text, export)
	return durable.WriteFile(path, text.Bytes())
}

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "import FILE",
		Short:   "Create the buckets, keys, quotas and CORS rules of an export that the cluster lacks",
		Long:    "It needs the cluster's secret. It deletes and replaces nothing, brings back nothing that was revoked or removed here, and is safe to run again.",
		Example: "  baton import teams.json",
		Args:    arguments(1),
	}
	return operateOn(cmd, func(c *connection, args []string) (*api.Imported, error) {
		if err := c.needSecret(); err != nil {
			return nil, err
		}
		var export api.Export
		if err := typed.ReadJSON(args[0], &export, typed.KnownFields); err != nil {
			return nil, fmt.Errorf("this is not what baton export prints: %w", err)
		}
		return c.withSecret().Import(&export)
	}, func(w io.Writer, n *api.Imported) {
		for _, left := range n.Left {
			fmt.Fprintf(w, "Not imported: %s.\n", left)
		}
		fmt.Fprintf(w, "Imported %d buckets and %d keys.\n", n.Buckets, n.Keys)
	})
}
