package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench/storm"
)

const stormFlags = "--share 0.7 --size 12KB --tail 1.2 --second-move=false --avoid-victim --json"

func stormsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "storms -- 'FLAGS OF BATON DEMO'...",
		Short:   "Run storms at 70% of capacity with heavy-tailed sizes, and print a line for each",
		Long:    "$BATON names the program (default ./baton). The faults cut and slow need one built with -tags inject.",
		Example: "  baton-lab storms -- '--fault none --replace 0' '--fault kill'",
		Args:    cobra.MinimumNArgs(1),
	}
	dir := cmd.Flags().String("out", "compare-results", "the `directory` for each storm's JSON and log")
	cmd.RunE = func(cmd *cobra.Command, storms []string) error {
		if err := os.MkdirAll(*dir, 0o755); err != nil {
			return err
		}
		failed := 0
		for _, flags := range storms {
			err := runStorm(cmd.Context(), flags, *dir, cmd.OutOrStdout())
			if cmd.Context().Err() != nil {
				return context.Cause(cmd.Context())
			}
			if err != nil {
				cmd.PrintErrf("%s: %v\n", flags, err)
				failed++
			}
		}
		if failed > 0 {
			return fmt.Errorf("%d of %d storms failed", failed, len(storms))
		}
		return nil
	}
	return cmd
}

// runStorm prints a storm's figures if it has any, as one that failed may.
func runStorm(ctx context.Context, flags, dir string, out io.Writer) error {
	var result, log bytes.Buffer
	demo := baton(ctx, strings.Fields("demo "+stormFlags+" "+flags)...)
	demo.Stdout, demo.Stderr = &result, &log
	err := demo.Run()
	if err != nil {
		lines := strings.Split(strings.TrimSpace(log.String()), "\n")
		err = fmt.Errorf("%w: %s", err, lines[len(lines)-1])
	}
	path := filepath.Join(dir, "storm"+strings.NewReplacer(" ", "", "/", "").Replace(flags))
	err = errors.Join(err, os.WriteFile(path+".json", result.Bytes(), 0o644), os.WriteFile(path+".log", log.Bytes(), 0o644))

	var f storm.Figures
	if json.Unmarshal(result.Bytes(), &f) != nil || f.Load == nil {
		return errors.Join(err, errors.New("it printed no figures"))
	}
	_, _ = fmt.Fprintf(out, "%s: %.0f/s p99.9 %.1f max %.0f ms, failed %d, settled %.1f complete %.1f s\n",
		flags, f.Offered, f.Span.P999, f.Span.Max, f.Load.Failed, f.Settled, f.Complete)
	return err
}
