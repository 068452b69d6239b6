package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/proto/api"
)

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export",
		Short:   "Print the buckets' names, quotas and CORS rules, and the access keys",
		Long:    "The output holds no secret. Its keys work in any cluster that has this one's secret file.",
		Example: "  baton export > teams.json",
		Args:    cobra.NoArgs,
	}
	return operateOn(cmd, func(c *connection, _ []string) (*api.Export, error) { return c.teams().Export() }, showJSON)
}

type imported struct {
	Buckets int `json:"buckets"`
	Keys    int `json:"keys"`
}

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "import FILE",
		Short:   "Create the buckets and keys of an export, and set its quotas and CORS rules",
		Long:    "It needs the cluster's secret. It deletes no bucket and no key, and is safe to run again.",
		Example: "  baton import teams.json",
		Args:    arguments(1),
	}
	return operateOn(cmd, func(c *connection, args []string) (*imported, error) {
		if err := c.needSecret(); err != nil {
			return nil, err
		}
		text, err := os.ReadFile(args[0])
		if err != nil {
			return nil, err
		}
		var export api.Export
		decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&export); err != nil {
			return nil, fmt.Errorf("%s is not what baton export prints: %w", args[0], err)
		}
		return &imported{len(export.Buckets), len(export.Keys)}, c.withSecret().Import(&export)
	}, func(w io.Writer, n *imported) {
		fmt.Fprintf(w, "Imported %d buckets and %d keys.\n", n.Buckets, n.Keys)
	})
}
