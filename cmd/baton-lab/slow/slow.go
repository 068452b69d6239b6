// Package slow measures what thousands of slow clients on one server cost the quick ones there.
package slow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/crowd"
)

// Command returns `baton-lab slow`.
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "slow CLUSTER.json",
		Short: "Measure what thousands of slow clients on one server cost the quick ones there",
		Long:  "It leaves two buckets behind, so use a cluster that you can throw away, without TLS.",
		Args:  cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	slow := &crowd.Crowd{Bucket: fmt.Sprint("slow-", time.Now().UnixNano())}
	flags.IntVar(&slow.Uploaders, "uploads", 5000, "the slow uploads at any moment")
	flags.IntVar(&slow.Downloaders, "downloads", 5000, "the slow downloads at any moment")
	flags.IntVar(&slow.Rate, "rate", 50_000, "each one's bytes a second; less for a file that would take under 5 s")
	flags.DurationVar(&slow.Ramp, "ramp", 20*time.Second, "the time over which they start")
	flags.IntSliceVar(&slow.Sizes, "sizes", []int{10_000, 300_000, 4_000_000}, "their files' bytes; each client takes the next")
	duration := flags.Duration("duration", 30*time.Second, "how long the quick calls are timed, before and among them")
	cmd.RunE = func(_ *cobra.Command, args []string) error { return run(args[0], slow, *duration) }
	return cmd
}

func run(clusterFile string, slow *crowd.Crowd, duration time.Duration) error {
	if slow.Rate < 1 || len(slow.Sizes) == 0 || slices.Min(slow.Sizes) < 1 {
		return errors.New("--rate and each of --sizes must be above 0")
	}
	target, err := bench.LoadTarget(clusterFile)
	if err != nil {
		return err
	}
	if len(target.Endpoints) == 0 {
		return fmt.Errorf("%s names no endpoint", clusterFile)
	}
	slow.Endpoint, slow.Credentials = target.Endpoints[0], sigv4.Credentials{AccessKey: target.AccessKey, SecretKey: target.SecretKey}
	return measure(slow, duration)
}

func measure(slow *crowd.Crowd, duration time.Duration) error {
	ctx := context.Background()
	if err := slow.Prepare(ctx); err != nil {
		return err
	}
	quick := &quickClient{bucket: slow.Endpoint + "/quick" + slow.Bucket, keyring: sigv4.NewKeyring(slow.Credentials)}
	if err := quick.prepare(); err != nil {
		return err
	}
	quick.time("calm", duration)
	ended := make(chan []error)
	go func() { ended <- slow.Run(ctx) }()
	time.Sleep(slow.Ramp)
	quick.time("among "+strconv.FormatInt(slow.Moving.Load(), 10), duration)
	slow.Hurry()
	failures := <-ended
	fmt.Printf("slow transfers: %d succeeded, %d failed\n", slow.Done.Load(), len(failures))
	return errors.Join(failures[:min(len(failures), 3)]...)
}
