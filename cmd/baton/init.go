package main

import (
	"github.com/spf13/cobra"

	"baton.example/baton/internal/control/ledger"
	"baton.example/baton/internal/ops/local"
)

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make the secret and the operator's file for a cluster of several machines",
		Long: "Writes DIR/secret, which every machine needs, and DIR/cluster.json, which holds the S3 credentials and which the\n" +
			"operator's commands take. Run again, it keeps the secret and the authority, and rewrites cluster.json. It starts nothing.",
		Example: "  baton init --dir prod --controls c1:9100,c2:9100,c3:9100 --endpoints http://s1:9000,http://s2:9000,http://s3:9000",
		Args:    cobra.NoArgs,
	}
	dir := cmd.Flags().String("dir", "", "the directory for the two files")
	controls := cmd.Flags().StringSlice("controls", nil, "the addresses of the 3 or 5 control members")
	endpoints := cmd.Flags().StringSlice("endpoints", nil, "the S3 `URLs` of some servers, for baton bench and baton backup")
	caFile := cmd.Flags().String("ca-file", "", "the `FILE` of the endpoints' authority, if the system does not know it")
	for _, name := range []string{"dir", "controls"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := ledger.CheckMembers(*controls); err != nil {
			return err
		}
		secretFile, clusterFile, err := local.Init(*dir, *controls, *endpoints, *caFile)
		if err == nil {
			cmd.PrintErrf("Copy %s to every machine, with mode 0600.\nTo operate: export BATON_CLUSTER=%s\n", secretFile, clusterFile)
		}
		return err
	}
	return cmd
}
