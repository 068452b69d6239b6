package main

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"baton.example/baton/cmd/baton-lab/pagecache"
)

func program() string { return cmp.Or(os.Getenv("BATON"), "./baton") }

// baton prepares a run of the program that $BATON names. It gets SIGTERM when ctx ends, so that it stops its cluster.
func baton(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program(), args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

func startCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start DIR BASE_PORT",
		Short: "Run six Baton servers until SIGTERM, as a start script for compare",
		Long:  "$BATON names the program (default ./baton), and $BATON_UP holds further flags for `baton up`.",
		Args:  cobra.ExactArgs(2),
	}
	cold := cmd.Flags().Bool("cold", false, "make reads come from the disk: cache no bytes, and keep evicting files from the page cache")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, dir, port := cmd.Context(), args[0], args[1]
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		// The link dangles until every server is serving.
		if err := os.Symlink("cluster.json", filepath.Join(dir, "peer.json")); err != nil {
			return err
		}
		up := baton(ctx, "up", "--dir", dir, "--port", port)
		up.Args = append(up.Args, strings.Fields(os.Getenv("BATON_UP"))...)
		up.Stdout, up.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
		if *cold {
			if err := pagecache.Evict(dir); err != nil {
				return err
			}
			up.Env = append(os.Environ(), "BATON_CACHE=0")
			go pagecache.KeepEvicting(ctx, dir, pagecache.Often)
		}
		if err := up.Run(); err != nil && ctx.Err() == nil {
			return err
		}
		return nil
	}
	return cmd
}
