package scale

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// oldFile is the i-th filled record of every bucket, with a random name and ETag so that it compresses as a real one does.
// It has no body.
func oldFile(bucket record.BucketID, i int) record.Entry {
	named, drawn := rand.New(rand.NewPCG(uint64(i), 0)), rand.New(rand.NewPCG(uint64(i), uint64(bucket)))
	ballot := record.Ballot{Window: 1, Counter: 1, Write: record.WriteID(drawn.Uint64())}
	return record.Entry{
		Key: record.Key{Bucket: bucket, Name: fmt.Sprintf("old/%016x/%08x.svg", named.Uint64(), named.Uint32())},
		Record: record.Record{Ballot: ballot, Origin: ballot, Stamp: 1, Live: true, Meta: record.Meta{
			ETag: fmt.Sprintf("%016x%016x", named.Uint64(), drawn.Uint64()), Modified: 1.7e18 + drawn.Int64N(1e16),
			Headers: []record.Header{{Name: "Content-Type", Value: "image/svg+xml"}},
		}},
	}
}

func fillCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fill DIR",
		Short: "Put records into the first buckets of a stopped server. Do the same on all their owners",
		Args:  cobra.ExactArgs(1),
	}
	buckets := cmd.Flags().Int("buckets", 2000, "how many buckets, in the order in which the cluster created them")
	have := cmd.Flags().Int("have", 0, "how many records each has from earlier fills")
	keys := cmd.Flags().Int("keys", 500, "how many each is to have")
	withPieces := cmd.Flags().Bool("pieces", false, "add a piece's rows for each record, and a free extent for every four")
	secretFile := cmd.Flags().String("secret-file", "", "the cluster's secret (default: the file secret beside DIR)")
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		key, err := secret.Load(cmp.Or(*secretFile, filepath.Join(args[0], "..", "secret")))
		if err != nil {
			return err
		}
		ring := keyfile.RingOf(key, false)
		var beside errgroup.Group
		defer func() { err = errors.Join(err, beside.Wait()) }()
		if *withPieces {
			beside.Go(func() error { return pieces.Preload(args[0], ring, *buckets*(*keys-*have), slog.Default()) })
		}
		st, err := records.OpenDir(env.Real(0), args[0], ring, slog.Default(), records.Tuning{})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, st.Close()) }()
		for bucket := record.BucketID(1); int(bucket) <= *buckets; bucket++ {
			var entries []record.Entry
			for i := *have; i < *keys; i++ {
				entries = append(entries, oldFile(bucket, i))
			}
			slices.SortFunc(entries, func(a, b record.Entry) int { return a.Key.Compare(b.Key) })
			for page := range slices.Chunk(entries, 4096) {
				if err := st.Preload(page); err != nil {
					return err
				}
			}
		}
		return nil
	}
	return cmd
}

func readCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "read", Short: "GET filled records at random, check them and print the waits", Args: cobra.NoArgs}
	buckets := cmd.Flags().Int("buckets", 2000, "as for fill")
	keys := cmd.Flags().Int("keys", 500, "as for fill")
	workers := cmd.Flags().Int("workers", 8, "clients that each wait for an answer")
	duration := cmd.Flags().Duration("duration", 10*time.Second, "how long they read")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := connect(cmd)
		if err != nil {
			return err
		}
		defer c.close()
		routes, err := c.admin.Routes("")
		if err != nil {
			return err
		}
		names := map[record.BucketID]string{}
		for _, r := range routes {
			names[r.BucketID] = r.Bucket
		}
		var group errgroup.Group
		waits, end := make([][]time.Duration, *workers), time.Now().Add(*duration)
		for w := range waits {
			group.Go(func() error {
				for began := time.Now(); began.Before(end); began = time.Now() {
					want := oldFile(record.BucketID(1+rand.IntN(*buckets)), rand.IntN(*keys))
					header, err := c.send(cmd, http.MethodGet, names[want.Key.Bucket]+"/"+want.Key.Name)
					if err != nil {
						return err
					}
					if got := header.Get("ETag"); got != `"`+want.Record.Meta.ETag+`"` {
						return fmt.Errorf("%s has the ETag %s, not %s", want.Key.Name, got, want.Record.Meta.ETag)
					}
					waits[w] = append(waits[w], time.Since(began))
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n%s\n", bench.WaitsHeading, bench.SummarizeWaits(slices.Concat(waits...)).Row("get"))
		return err
	}
	return cmd
}
