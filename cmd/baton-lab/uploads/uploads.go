// Package uploads times multipart uploads, copies and a contended If-Match counter on any S3 store, and checks every answer.
package uploads

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/sys/certs"
)

// store is one bucket, reached through each of a cluster's servers in turn. No call is retried.
type store struct {
	ctx     context.Context
	bucket  *string
	servers []*s3.Client
	turn    atomic.Int64
}

func (s *store) next() *s3.Client { return s.servers[int(s.turn.Add(1))%len(s.servers)] }

// Command returns `baton-lab uploads`.
func Command() *cobra.Command {
	return &cobra.Command{
		Use:   "uploads CLUSTER.json",
		Short: "Time multipart uploads, copies and a contended If-Match counter on any S3 store",
		Long:  "It leaves a bucket behind, so use a cluster that you can throw away.",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, args []string) error { return run(args[0]) },
	}
}

func run(clusterFile string) error {
	target, err := bench.LoadTarget(clusterFile)
	if err != nil {
		return err
	}
	if len(target.Endpoints) == 0 {
		return fmt.Errorf("%s names no endpoint", clusterFile)
	}
	trust, err := certs.Trust(target.CAFile)
	if err != nil {
		return err
	}
	s := &store{ctx: context.Background(), bucket: aws.String(fmt.Sprint("uploads-", time.Now().UnixNano()))}
	connections := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, MaxIdleConnsPerHost: 256}}
	for _, endpoint := range target.Endpoints {
		s.servers = append(s.servers, s3.New(s3.Options{
			BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{}, HTTPClient: connections,
			Credentials: credentials.NewStaticCredentialsProvider(target.AccessKey, target.SecretKey, ""),
		}))
	}
	if _, err := s.next().CreateBucket(s.ctx, &s3.CreateBucketInput{Bucket: s.bucket}); err != nil {
		return err
	}
	for _, step := range []func() error{s.largeFile, s.smallUploads, s.counters} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func report(what string, value float64, unit string) {
	fmt.Printf("%-52s %9.1f %s\n", what, value, unit)
}

// waits are how long some calls took.
type waits []time.Duration

func (w *waits) time(call func() error) error {
	began := time.Now()
	err := call()
	*w = append(*w, time.Since(began))
	return err
}

func (w waits) summary() bench.Waits { return bench.SummarizeWaits(w) }
