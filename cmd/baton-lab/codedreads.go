package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/cmd/baton-lab/pagecache"
	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

const (
	codedServers = 12
	codedBuckets = 50
	codingLimit  = 5 * time.Minute
)

// codedReads compares the GETs of two clusters that have the same files, one in copies and one in shards.
type codedReads struct {
	code          string
	files, rounds int
	rate          float64
	length        time.Duration
	cold          bool
}

func codedReadsCommand() *cobra.Command {
	var c codedReads
	cmd := &cobra.Command{
		Use:   "coded-reads",
		Short: "Time GETs of coded files against those of copies on twelve servers, calm and with one server paused",
		Long:  "$BATON names the program (default ./baton). The servers cache no file, and every answer is checked.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return c.run(cmd.Context(), cmd.OutOrStdout()) },
	}
	cmd.Flags().StringVar(&c.code, "code", "auto", "the setting `code` of the cluster that codes")
	cmd.Flags().IntVar(&c.files, "files", 1500, "how many files, of 300 KB on average and heavy-tailed")
	cmd.Flags().Float64Var(&c.rate, "rate", 500, "GETs a second")
	cmd.Flags().IntVar(&c.rounds, "rounds", 3, "how often each cluster is measured")
	cmd.Flags().DurationVar(&c.length, "duration", 8*time.Second, "of each measurement")
	cmd.Flags().BoolVar(&c.cold, "cold", true, "keep evicting the servers' files from the page cache")
	return cmd
}

// readSide is one of the two clusters. No client uses its last server, which is the one to be paused.
type readSide struct {
	*local.Running
	bench *bench.Bench
}

func (c *codedReads) run(ctx context.Context, out io.Writer) error {
	return c.with(ctx, "none", func(copies readSide) error {
		return c.with(ctx, c.code, func(coded readSide) error {
			for round := range 2 * c.rounds {
				paused := round%2 == 1
				a, errCopies := c.measure(ctx, copies, paused)
				b, errCoded := c.measure(ctx, coded, paused)
				if err := errors.Join(errCopies, errCoded, ctx.Err()); err != nil {
					return err
				}
				_, _ = fmt.Fprintf(out, "paused %-5t  copies p50 %.2f p99 %.2f ms  coded p50 %.2f p99 %.2f ms  ratio p50 %.2f p99 %.2f\n",
					paused, a.P50, a.P99, b.P50, b.P99, b.P50/a.P50, b.P99/a.P99)
			}
			return nil
		})
	})
}

// with starts a cluster, fills it, and calls use once its files have their final form.
func (c *codedReads) with(ctx context.Context, code string, use func(readSide) error) (err error) {
	port, release, err := local.FreePorts(local.PortsFor(codedServers))
	if err != nil {
		return err
	}
	defer release()
	o := local.Options{Binary: program(), Servers: codedServers, Port: port, Settings: []string{"code=" + code, "code-after=2s"}}
	o.Adjust = func(p *local.Process) {
		if p.Endpoint != "" {
			p.Command = append(p.Command, "--cache", "0")
		}
	}
	if o.Dir, err = os.MkdirTemp("", "baton-coded-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.Dir)) }()
	var s readSide
	if s.Running, err = local.Start(ctx, o); err != nil {
		return err
	}
	defer s.Stop()
	operator, hangUp, err := storm.Operator(s.Cluster)
	if err != nil {
		return err
	}
	defer hangUp()

	target, keys := storm.Target(s.Running, bench.Plain), max(c.files/codedBuckets, 1)
	target.Endpoints = target.Endpoints[:codedServers-1]
	w := bench.DefaultWorkload()
	w.Buckets, w.Keys, w.Preload, w.Zipf, w.Size, w.Tail = codedBuckets, keys, keys, 0, 300_000, 1
	w.Puts, w.Deletes, w.Heads, w.Lists, w.NewKeys = 0, 0, 0, 0, 0
	if s.bench, err = bench.New(target, w); err != nil {
		return err
	}
	defer s.bench.Close()
	if err := s.bench.Prepare(ctx, nil); err != nil {
		return err
	}
	if code != "none" {
		bench.Sleep(ctx, 3*time.Second) // until the last file is older than code-after
		status, err := operator.Wait(ctx, api.Coded, codingLimit, nil)
		if err != nil {
			return err
		}
		if stored := status.Storage; stored.CodedBytes < stored.FileBytes*9/10 {
			return fmt.Errorf("only %d of %d bytes are coded", stored.CodedBytes, stored.FileBytes)
		}
	}
	if err := use(s); err != nil {
		return err
	}
	_, err = s.bench.Verify(ctx, history.PromisedRefusal, nil)
	return err
}

// measure pauses the server under the load, so that the first calls to meet it are counted.
func (c *codedReads) measure(ctx context.Context, s readSide, paused bool) (_ bench.Waits, err error) {
	if c.cold {
		evicting, stop := context.WithCancel(ctx)
		defer stop()
		go pagecache.KeepEvicting(evicting, filepath.Dir(s.Servers[0].Dir), pagecache.Often)
	}
	load := s.bench.Start(ctx, bench.Pace{Rate: c.rate})
	bench.Sleep(ctx, time.Second)
	from, victim := time.Now(), s.Servers[codedServers-1].Name
	if paused {
		err = s.Pause(victim)
	}
	bench.Sleep(ctx, c.length)
	until, result := time.Now(), load.Stop()
	if paused {
		err = errors.Join(err, s.Resume(victim))
		bench.Sleep(ctx, 2*time.Second) // for it to be up again
	}
	return result.Between(from, until), errors.Join(err, result.Err())
}
