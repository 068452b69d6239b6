package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

func keyCommand() *cobra.Command {
	return parent("key", "Create, list and revoke access keys", createKeyCommand(), listKeysCommand(), revokeKeyCommand())
}

func createKeyCommand() *cobra.Command {
	var order api.CreateKey
	cmd := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create an access key, and print its secret",
		Long:    "NAME is a label, which several keys may share. The buckets must exist. No other command shows the secret.",
		Example: "  baton key create team-ink --write ink-designs --read brand-assets",
		Args:    arguments(1),
	}
	cmd.Flags().StringSliceVar(&order.Read, "read", nil, "`buckets` whose files it may read and list")
	cmd.Flags().StringSliceVar(&order.Write, "write", nil, "`buckets` whose files it may also write and delete")
	cmd.Flags().BoolVar(&order.Admin, "admin", false, "it may do all that S3 offers, with every bucket")
	cmd.Flags().BoolVar(&order.ReadAll, "read-all", false, "it may read and list every bucket, present or future, as a backup does")
	cmd.Flags().BoolVar(&order.NoDestroy, "no-destroy", false,
		"it may write only where versioning is enabled, and may remove no version")
	cmd.Flags().BoolVar(&order.Gateway, "gateway", false, "it may fetch every bucket's routes, and no file")
	return operateOn(cmd, func(c *connection, args []string) (*admin.NewKey, error) {
		order.Name = args[0]
		return c.teams().CreateKey(order)
	}, func(w io.Writer, k *admin.NewKey) {
		fmt.Fprintf(w, "AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s\n", k.AccessKey, k.SecretKey)
	})
}

func listKeysCommand() *cobra.Command {
	var query api.KeysQuery
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the access keys and their rights",
		Example: "  baton key list --bucket ink-designs",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().StringVar(&query.Name, "name", "", "only the keys of this name")
	cmd.Flags().StringVar(&query.Bucket, "bucket", "", "only the keys that can read this `BUCKET`")
	return operate(cmd, func(client *admin.Client, _ []string) ([]api.Key, error) { return client.Keys(query) },
		func(w io.Writer, keys []api.Key) {
			fmt.Fprintln(w, "NAME\tACCESS KEY\tCREATED\tRIGHTS")
			for _, k := range keys {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", k.Name, k.AccessKey, timeText(k.Created), rightsText(k))
			}
		})
}

func rightsText(k api.Key) string {
	var rights []string
	if k.Admin {
		rights = append(rights, "admin")
	}
	if k.ReadAll {
		rights = append(rights, "read all")
	}
	if k.NoDestroy {
		rights = append(rights, "no-destroy")
	}
	if k.Gateway {
		rights = append(rights, "gateway")
	}
	if len(k.Write) > 0 {
		rights = append(rights, "write "+strings.Join(k.Write, ","))
	}
	if len(k.Read) > 0 {
		rights = append(rights, "read "+strings.Join(k.Read, ","))
	}
	return cmp.Or(strings.Join(rights, "; "), "none: its buckets have been deleted")
}

func revokeKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke ACCESS_KEY",
		Short: "Revoke an access key, and with it every URL that it has signed",
		Long: "Exits with 0 if every server has confirmed that it refuses the key, and with 2 if the key is revoked but some have not.\n" +
			"Run it again to ask those again. After any other failure the key may not be revoked.",
		Example: "  baton key revoke BATONAAAAAAAAAAAAAAA",
		Args:    arguments(1),
	}
	revoke := func(client *admin.Client, args []string) (*api.Revoked, error) { return client.RevokeKey(args[0]) }
	return operate(cmd, revoke, showRevoked)
}

func showRevoked(w io.Writer, r *api.Revoked) {
	if r.Repeated {
		fmt.Fprintf(w, "%s was already revoked.\n", r.AccessKey)
	} else {
		fmt.Fprintf(w, "Revoked %s (%s).\n", r.AccessKey, r.Name)
	}
	if r.Everywhere {
		fmt.Fprintf(w, "All %d servers have confirmed it.\n", len(r.Confirmed))
	} else {
		fmt.Fprintf(w, "Confirmed by:\t%s\n", strings.Join(r.Confirmed, " "))
		fmt.Fprintf(w, "Not confirmed by:\t%s\n", strings.Join(r.Unconfirmed, " "))
	}
	if len(r.Drained) > 0 {
		fmt.Fprintf(w, "Drained, and not asked:\t%s\n", strings.Join(r.Drained, " "))
	}
}
