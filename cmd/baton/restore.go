package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/abandon"
)

func backupRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore SNAPSHOT",
		Short: "Write a snapshot's files into a cluster, and then import its teams",
		Long: `It replaces no file that can be read. Run it again to resume.
It fills the buckets that it creates, which refuse deletes until they are whole.
Of a bucket that is in use it names the missing files, and writes only those in --only.
The files need an --admin key. The teams need a cluster FILE that has the secret.`,
		Example: "  baton backup restore 2030-01-31 --vault vault.json\n" +
			"  baton backup restore 2030-01-31 --vault vault.json --only lost.json",
		Args: arguments(1),
	}
	clusterFlag(cmd)
	var order backup.Restore
	o, flags := backupOptions(cmd, "files"), cmd.Flags()
	flags.StringVar(&order.Bucket, "bucket", "", "restore only this `BUCKET`, even if the cluster has deleted it")
	only := flags.String("only", "",
		"restore only the files in this `FILE`: the --json of audit or restore, or BUCKET/KEY on each line")
	flags.BoolVar(&order.NoFiles, "teams", false, "copy no files: create the buckets, and import the teams at once")
	flags.BoolVar(&order.Revive, "accept-revival", false, "also bring back the buckets that the cluster has deleted")
	flags.BoolVar(&order.AcceptLoss, "accept-loss", false, "let buckets take deletes without the files that failed")
	cmd.MarkFlagsMutuallyExclusive("only", "teams", "accept-loss")
	cmd.MarkFlagsMutuallyExclusive("only", "accept-revival")
	return onVault(cmd, func(vault *backup.Vault, args []string) (_ *backup.Restored, err error) {
		order.Snapshot = args[0]
		if flags.Changed("bucket") && order.Bucket == "" {
			return nil, errors.New("--bucket needs a name")
		}
		if order.Cluster, err = clusterStore(cmd); err != nil {
			return nil, err
		}
		if flags.Changed("only") {
			if order.Only, err = readSelection("--only", *only, order.Bucket); err != nil {
				return nil, err
			}
		}
		mayImport := namesSecret(clusterFile(cmd))
		if order.NoFiles && !mayImport {
			return nil, errors.New("--teams needs the cluster's own file, which names its secret")
		}
		restored, err := vault.Restore(cmd.Context(), order, *o)
		switch {
		case err != nil || order.Only != nil:
		case !mayImport:
			o.Say("The teams' keys and rules are not imported: run this with --teams and the cluster's own file.")
		case !restored.Ready || restored.Failures > 0 && !order.AcceptLoss:
			o.Say("The teams are imported once every bucket is whole. To let them in sooner, run this with --teams.")
		default:
			restored.Teams, err = restoreTeams(cmd, vault, order, restored)
		}
		return restored, err
	}, showRestored)
}

func namesSecret(clusterFile string) bool {
	cluster, err := local.Load(clusterFile)
	return err == nil && cluster.Token == ""
}

// restoreTeams leaves out the keys of secrets that the cluster lacks. Of one bucket it restores only the rules.
func restoreTeams(cmd *cobra.Command, v *backup.Vault, order backup.Restore, done *backup.Restored) (*api.Imported, error) {
	c, err := connect(cmd)
	if err != nil {
		return nil, fmt.Errorf("importing the teams: %w", err)
	}
	defer c.network.Close()
	var left []string
	export, revoked, err := v.Teams(cmd.Context(), order.Snapshot, func(damage error) {
		left = append(left, fmt.Sprintf("any revocation that only another run has seen, since %v", damage))
	})
	if err != nil {
		return nil, fmt.Errorf("importing the teams: %w", err)
	}
	if order.Bucket != "" {
		export.Keys = nil
		export.Buckets = slices.DeleteFunc(export.Buckets, func(b api.Bucket) bool { return b.Bucket != order.Bucket })
	}
	left = append(left, done.Confine(export)...)
	secrets := c.secret.ByDigest()
	foreign := export.TakeKeys(func(k api.Key) bool { _, known := secrets[k.Secret]; return !known })
	imported, err := abandon.OnCancel(cmd.Context(), func() (*api.Imported, error) {
		return importTeams(c, export, revoked)
	})
	if err != nil {
		return nil, fmt.Errorf("importing the teams: %w", err)
	}
	for _, key := range foreign {
		left = append(left,
			fmt.Sprintf("the key %s (%q) derives from a secret that this cluster lacks", key.AccessKey, key.Name))
	}
	imported.Left = append(imported.Left, left...)
	return imported, nil
}

func showRestored(w io.Writer, r *backup.Restored) remote.Failures {
	fmt.Fprintf(w, "%s.\n", tallyText(r.Tally))
	if r.Differing > 0 {
		fmt.Fprintf(w, "The cluster keeps its own version of %s.\n", plural(int(r.Differing), "file"))
	}
	if r.Teams != nil {
		showImported(w, r.Teams)
	}
	return r.Failed
}
