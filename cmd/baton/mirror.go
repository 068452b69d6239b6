package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/mirror"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/typed"
)

func mirrorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mirror",
		Short: "Move buckets in from another S3 store",
		Long: `Each FILE is like cluster.json: it has access_key, secret_key and the endpoint of some servers, and may have region and ca_file.
It copies what has changed since its last run, checks every file's bytes, and fails if any file could not be copied.
It replaces and deletes only files that it has written itself, and out of Baton none.
Once the apps write to the destination, it deletes nothing. To back up, use baton backup.`,
		Example: "  baton mirror --from old.json --to baton.json --state move-in",
		Args:    cobra.NoArgs,
	}
	m, flags := new(mirror.Mirror), cmd.Flags()
	from := flags.String("from", "", "the `FILE` of the store to read")
	to := flags.String("to", "", "the `FILE` of the store to write")
	flags.StringVar(&m.Bucket, "bucket", "", "copy only this `BUCKET`")
	flags.BoolVar(&m.Delete, "delete", false, "delete the files that the source no longer has")
	flags.BoolVar(&m.AcceptLoss, "accept-loss", false,
		"also undo what others have saved or deleted at the destination; with --restore, do without the files that it names")
	flags.BoolVar(&m.OpaqueETags, "opaque-etags", false,
		"the source's ETags only look like MD5s: check a file that does not match its ETag by reading it twice")
	flags.StringVar(&m.State, "state", "", "the `DIR` that remembers what has been copied (default: one for this destination, in the user's cache directory)")
	flags.BoolVar(&m.Restore, "restore", false, "restore a vault that baton mirror has written, and replace no file")
	flags.BoolVar(&m.AcceptRevival, "accept-revival", false, "fill buckets that are older than the --state or the restore, although that brings back files which were deleted from them")
	lost := flags.String("lost", "", "restore only the lost files that this `FILE` names, as baton audit --json prints it")
	asJSON := flags.Bool("json", false, "print one JSON value")
	_ = cmd.MarkFlagRequired("from") // the flags exist
	_ = cmd.MarkFlagRequired("to")
	cmd.MarkFlagsMutuallyExclusive("delete", "restore")
	cmd.MarkFlagsMutuallyExclusive("delete", "lost")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := connectMirror(m, *from, *to); err != nil {
			return err
		}
		say := newsTo(cmd.ErrOrStderr())
		m.Progress = func(r *mirror.Result) { say(mirroredText(r) + " so far") }
		result, err := runMirror(cmd, m, *lost)
		if result == nil {
			return err
		}
		if *asJSON {
			return cmp.Or(json.NewEncoder(cmd.OutOrStdout()).Encode(result), err, result.Failed.Err())
		}
		showMirrored(cmd.OutOrStdout(), result)
		return cmp.Or(err, result.Failed.Err())
	}
	return cmd
}

func connectMirror(m *mirror.Mirror, fromFile, toFile string) error {
	from, fromErr := local.LoadStore(fromFile)
	to, toErr := local.LoadStore(toFile)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return err
	}
	if from.AccessKey == to.AccessKey && slices.Equal(from.Endpoints(), to.Endpoints()) {
		return errors.New("--from and --to name the same store")
	}
	if m.State == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return fmt.Errorf("give --state: %w", err)
		}
		m.State = filepath.Join(cache, "baton", fmt.Sprintf("mirror-%.8x", sha256.Sum256([]byte(to.Endpoints()[0]))))
	}
	m.Source = from.AccessKey + " at " + from.Endpoints()[0]
	m.From, fromErr = remote.New(from)
	m.To, toErr = remote.New(to)
	return cmp.Or(fromErr, toErr)
}

func runMirror(cmd *cobra.Command, m *mirror.Mirror, lostFile string) (*mirror.Result, error) {
	if lostFile == "" {
		return m.Run(cmd.Context())
	}
	var audit api.Audited
	if err := typed.ReadJSON(lostFile, &audit, typed.KnownFields); err != nil {
		return nil, fmt.Errorf("--lost needs what baton audit --json prints: %w", err)
	}
	return m.RestoreLost(cmd.Context(), audit.Lost)
}

func mirroredText(r *mirror.Result) string {
	return fmt.Sprintf("%d copied, %d unchanged, %d deleted, %d failed", r.Copied, r.Unchanged, r.Deleted, len(r.Failed))
}

func showMirrored(w io.Writer, r *mirror.Result) {
	for _, f := range r.Failed {
		fmt.Fprintf(w, "failed: %s %q: %s\n", f.Bucket, f.Key, f.Why)
	}
	fmt.Fprintf(w, "%s.\n", mirroredText(r))
}
