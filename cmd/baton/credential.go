package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/console"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

func credentialCommand() *cobra.Command {
	return parent("credential", "Create, list and revoke the credentials of operators and services",
		createCredentialCommand(), listCredentialsCommand(), revokeCredentialCommand())
}

func createCredentialCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create NAME --role ROLE",
		Short:   "Create a credential, and print a cluster file that has its token",
		Long:    "It needs the cluster's secret. The holder's commands go through a console. No other command shows the token.",
		Example: "  (umask 077; baton credential create on-call --role operate --console https://m1:9443 > on-call.json)",
		Args:    arguments(1),
	}
	role := cmd.Flags().String("role", "", "the `ROLE`: watch, teams or operate")
	address := cmd.Flags().String("console", "", "the `URL` of the console that the holder uses (default: the one in cluster.json)")
	caFile := cmd.Flags().String("ca-file", "", "the `FILE` in which the holder keeps the console's authority, if their system does not know it")
	cobra.CheckErr(cmd.MarkFlagRequired("role"))
	return operateOn(cmd, func(c *connection, args []string) (*local.Credential, error) {
		url := cmp.Or(*address, c.cluster.Console)
		if url == "" {
			return nil, errors.New("say with --console URL where baton console runs")
		}
		if _, err := console.CheckURL(url); err != nil {
			return nil, err
		}
		token, err := c.operator.CreateCredential(args[0], api.RoleName(*role))
		return local.NewCredential(url, token, *caFile), err
	}, showJSON)
}

// showJSON is for a result that is meant to be saved.
func showJSON[Result any](w io.Writer, result Result) {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	_ = encoder.Encode(result) // the flush reports a write that fails
}

func listCredentialsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the credentials and their roles", Example: "  baton credential list", Args: cobra.NoArgs}
	return operate(cmd, func(client *admin.Client, _ []string) ([]api.Credential, error) { return client.Credentials() },
		func(w io.Writer, all []api.Credential) {
			fmt.Fprintln(w, "NAME\tROLE\tCREATED")
			for _, c := range all {
				fmt.Fprintf(w, "%s\t%s\t%s\n", c.Name, c.Role, timeText(c.Created))
			}
		})
}

func revokeCredentialCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME", Short: "Revoke a credential at once", Example: "  baton credential revoke on-call", Args: arguments(1)}
	return operate(cmd, func(client *admin.Client, args []string) (*api.Credential, error) {
		return client.RevokeCredential(args[0])
	},
		func(w io.Writer, c *api.Credential) {
			fmt.Fprintf(w, "Revoked %s. The access keys that it created still work: baton changes names them.\n", c.Name)
		})
}
