// Command slow measures what thousands of slow clients on one server cost the quick ones there.
// It leaves two buckets behind, so use a cluster that you can throw away, without TLS.
//
//	go run ./bench/slow CLUSTER.json
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/crowd"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "slow:", err)
		os.Exit(1)
	}
}

func run() error {
	slow := &crowd.Crowd{Bucket: fmt.Sprint("slow-", time.Now().UnixNano())}
	flag.IntVar(&slow.Uploaders, "uploads", 5000, "the slow uploads at any moment")
	flag.IntVar(&slow.Downloaders, "downloads", 5000, "the slow downloads at any moment")
	flag.IntVar(&slow.Rate, "rate", 50_000, "each one's bytes a second; less for a file that would take under 5 s")
	flag.DurationVar(&slow.Ramp, "ramp", 20*time.Second, "the time over which they start")
	sizes := flag.String("sizes", "10000,300000,4000000", "their files' bytes; each client takes the next")
	duration := flag.Duration("duration", 30*time.Second, "how long the quick calls are timed, before and among them")
	flag.Parse()
	for text := range strings.SplitSeq(*sizes, ",") {
		size, err := strconv.Atoi(text)
		if err != nil || size < 1 {
			return fmt.Errorf("-sizes has %q, which is not a number of bytes", text)
		}
		slow.Sizes = append(slow.Sizes, size)
	}
	if flag.NArg() != 1 || slow.Rate < 1 {
		return errors.New("want a rate above 0, and one argument, a cluster.json")
	}
	target, err := bench.LoadTarget(flag.Arg(0))
	if err != nil {
		return err
	}
	if len(target.Endpoints) == 0 {
		return fmt.Errorf("%s names no endpoint", flag.Arg(0))
	}
	slow.Endpoint, slow.Credentials = target.Endpoints[0], sigv4.Credentials{AccessKey: target.AccessKey, SecretKey: target.SecretKey}
	return measure(slow, *duration)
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
