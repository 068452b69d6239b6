package main

import (
	"cmp"
	"errors"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/ops/events"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
)

func eventsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "events --webhook URL --state DIR",
		Short: "Post each change to a webhook, as an S3 event",
		Long: `Post each change to a webhook, as an S3 event.

It follows the files that the cluster file's key may read, until it is stopped. Run again, it goes on where it stopped.
An event may come twice, and one whose file has been overwritten since may be left out.
If BATON_WEBHOOK_TOKEN is set, each post has it as a bearer token.`,
		Example: "  baton events --bucket designs --webhook http://127.0.0.1:8080 --state thumbnails",
		Args:    cobra.NoArgs,
	}
	var o events.Options
	flags := cmd.Flags()
	webhook := flags.String("webhook", "", "post to this `URL`")
	flags.StringVar(&o.StateDir, "state", "", "keep the checkpoint in this `DIR`")
	flags.StringVar(&o.Follow.Bucket, "bucket", "", "only this `BUCKET`")
	flags.StringVar(&o.Follow.Prefix, "prefix", "", "only the keys that start with this `TEXT`")
	flags.BoolVar(&o.Existing, "existing", false, "on the first run, also post the files that are there already")
	clusterFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *webhook == "" || o.StateDir == "" {
			return errors.New("say where to post with --webhook URL, and where to keep the checkpoint with --state DIR")
		}
		if o.Webhook, err = events.NewWebhook(*webhook, os.Getenv("BATON_WEBHOOK_TOKEN")); err != nil {
			return err
		}
		cluster, err := local.LoadStore(clusterFile(cmd))
		if err != nil {
			return err
		}
		if o.Feed, err = remote.New(cluster); err != nil {
			return err
		}
		o.Region, o.Log = cmp.Or(cluster.Region, sigv4.Region), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		return events.Run(cmd.Context(), o)
	}
	return cmd
}
