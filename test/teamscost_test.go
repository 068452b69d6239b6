package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// These benchmarks run against the store that $BATON_CLUSTER describes, and leave their keys and a bucket in it.

// timeCalls reports the median and the 99th percentile of calls made one after another.
func timeCalls(b *testing.B, name string, call func() error) {
	b.Run(name, func(b *testing.B) {
		var took []time.Duration
		for b.Loop() {
			began := time.Now()
			if err := call(); err != nil {
				b.Fatal(err)
			}
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
	})
}

// callsOn returns a maker of signed calls on a new bucket, and its name.
func callsOn(b *testing.B) (call func(method, query, body string) func() error, bucket string) {
	target, err := bench.LoadTarget(os.Getenv("BATON_CLUSTER"))
	if err != nil {
		b.Skipf("set BATON_CLUSTER: %v", err)
	}
	bucket = fmt.Sprint("cost-", time.Now().UnixNano())
	keyring := sigv4.NewKeyring(sigv4.Credentials{AccessKey: target.AccessKey, SecretKey: target.SecretKey})
	call = func(method, query, body string) func() error {
		return func() error {
			r, err := http.NewRequest(method, target.Endpoints[0]+"/"+bucket+query, strings.NewReader(body))
			if err != nil {
				return err
			}
			r.Header = http.Header{"Origin": {"https://ink.test"}, "Access-Control-Request-Method": {"PUT"}}
			if method != http.MethodOptions {
				err = keyring.Sign(r, time.Now())
			}
			response, sendErr := http.DefaultClient.Do(r)
			if sendErr != nil {
				return sendErr
			}
			text, readErr := io.ReadAll(response.Body)
			if response.StatusCode >= 300 {
				err = fmt.Errorf("%s: %s", response.Status, text)
			}
			return errors.Join(err, readErr, response.Body.Close())
		}
	}
	if err := call(http.MethodPut, "", "")(); err != nil {
		b.Fatal(err)
	}
	return call, bucket
}

// BenchmarkCORS works with any store that baton bench does.
func BenchmarkCORS(b *testing.B) {
	call, _ := callsOn(b)
	const rules = `<CORSConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><CORSRule>` +
		"<AllowedOrigin>https://ink.test</AllowedOrigin><AllowedMethod>PUT</AllowedMethod></CORSRule></CORSConfiguration>"
	timeCalls(b, "put", call(http.MethodPut, "?cors", rules))
	timeCalls(b, "get", call(http.MethodGet, "?cors", ""))
	timeCalls(b, "preflight", call(http.MethodOptions, "/key", ""))
	timeCalls(b, "delete", call(http.MethodDelete, "?cors", ""))
}

// BenchmarkKeys needs a new cluster, and a -benchtime that is a count.
func BenchmarkKeys(b *testing.B) {
	call, bucket := callsOn(b)
	cluster, err := local.Load(os.Getenv("BATON_CLUSTER"))
	if err != nil {
		b.Fatal(err)
	}
	operator, hangUp, err := storm.Operator(cluster)
	if err != nil {
		b.Fatal(err)
	}
	defer hangUp()
	order, present := api.CreateKey{Name: "team", Write: []string{bucket}}, 0
	for _, keys := range []int{10, 40000} {
		began := time.Now()
		var group errgroup.Group
		group.SetLimit(64)
		for ; present < keys; present++ {
			group.Go(func() error { _, err := operator.CreateKey(order); return err })
		}
		if err := group.Wait(); err != nil {
			b.Fatal(err)
		}
		b.Logf("reaching %d keys, 64 at a time, took %v", keys, time.Since(began))
		var made []*api.Key
		timeCalls(b, fmt.Sprint(keys, "/create"), func() error {
			key, err := operator.CreateKey(order)
			made = append(made, key)
			return err
		})
		timeCalls(b, fmt.Sprint(keys, "/revoke"), func() error {
			_, err := operator.RevokeKey(made[0].AccessKey)
			made = made[1:]
			return err
		})
	}
	timeCalls(b, "usage", call(http.MethodGet, "?baton-usage", ""))
}
