package main

import (
	"errors"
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
	prefix := cmd.Flags().String("prefix", "", "it reaches only the files whose names begin with this `TEXT`")
	expires := cmd.Flags().String("expires", "", "it and its presigned URLs end after this `DURATION`, or at this time")
	return operateOn(cmd, func(c *connection, args []string) (*admin.NewKey, error) {
		if cmd.Flags().Changed("prefix") {
			order.Prefix = prefix
		}
		if cmd.Flags().Changed("expires") {
			order.Expires = expires
		}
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
	if !k.HasRights() {
		return "none: its buckets have been deleted"
	}
	if k.Prefix != "" {
		rights = append(rights, fmt.Sprintf("under %q", k.Prefix))
	}
	if !k.Expires.IsZero() {
		rights = append(rights, "until "+timeText(k.Expires))
	}
	return strings.Join(rights, "; ")
}

func revokeKeyCommand() *cobra.Command {
	var expired bool
	cmd := &cobra.Command{
		Use:   "revoke ACCESS_KEY",
		Short: "Revoke an access key, and with it every URL that it has signed",
		Long: "Exits with 0 if every server has confirmed that it refuses the key, and with 2 if the key is revoked but some have not.\n" +
			"Run it again to ask those again. After any other failure the key may not be revoked.",
		Example: "  baton key revoke BATONAAAAAAAAAAAAAAA\n  baton key revoke --expired",
		Args: func(cmd *cobra.Command, args []string) error {
			if !expired {
				return arguments(1)(cmd, args)
			} else if len(args) > 0 {
				return errors.New("give an access key or --expired, and not both")
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&expired, "expired", false, "revoke every key that has expired, in place of one ACCESS_KEY")
	return operate(cmd, func(client *admin.Client, args []string) (any, error) {
		if expired {
			return client.RevokeExpired()
		}
		return client.RevokeKey(args[0])
	}, func(w io.Writer, result any) {
		switch r := result.(type) {
		case *api.Revoked:
			showRevoked(w, r)
		case []api.Key:
			for _, k := range r {
				fmt.Fprintf(w, "Revoked %s (%s), which expired at %s.\n", k.AccessKey, k.Name, timeText(k.Expires))
			}
			fmt.Fprintln(w, "No expired key is left.")
		}
	})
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
