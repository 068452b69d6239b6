package test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/certs"
)

// routedUser is the AWS SDK with its usual checksums and retries, on Baton's own client.
func (c *cluster) routedUser() (user, *client.Client) {
	trust, err := certs.Trust(c.CAFile)
	must(c.t, err)
	routing, err := client.New(client.Options{Endpoints: storm.Target(c.Running, bench.Routing).Endpoints, AccessKey: c.AccessKey, SecretKey: c.SecretKey, TLS: trust})
	must(c.t, err)
	c.t.Cleanup(routing.Close)
	options := s3.Options{RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported}
	return user{ctx: c.t.Context(), sdk: s3.New(options, routing.Configure)}, routing
}

// Autosaves, uploads in parts and copies are under way on an owner when it fails. Each must end well before that server is back,
// and take effect once, also when the server wakes with their first attempts in hand.
func TestTheGoClientTakesEveryWriteToAnotherServer(t *testing.T) {
	t.Parallel()
	for _, f := range []fault{paused, cutOff, killed} {
		t.Run(string(f), func(t *testing.T) {
			share(t)
			options, links := local.Options{Servers: 6, TLS: f == paused}, &network{t: t}
			if f == cutOff {
				options.Adjust = links.adopt
			}
			c := startCluster(t, options)
			l := c.startSwappers()
			u, routing := c.routedUser()
			const bucket = "designs"
			must(t, u.createBucket(bucket))
			stop := keepDoing(t, u, 3, map[string]func(user, string, int) error{
				"autosave": func(u user, key string, n int) error { return u.autosave(bucket, key, n) },
				"upload":   func(u user, key string, n int) error { return u.uploadTwice(bucket, key, n) },
				"copy":     func(u user, key string, n int) error { return u.copyAndDelete(bucket, key, n) },
			})
			time.Sleep(2 * time.Second)
			victim := c.owners(bucket)[0]
			switch f {
			case paused:
				must(t, c.Pause(victim))
				time.Sleep(outage)
				must(t, c.Resume(victim))
			case cutOff:
				heal := links.partition(&cut{victim: victim, pid: c.PID(victim), deaf: true, mute: true})
				time.Sleep(outage)
				heal()
			default:
				c.kill(victim)
				time.Sleep(outage)
				c.restart(victim)
			}
			time.Sleep(2 * time.Second)
			stop()
			t.Logf("%+v", routing.Stats())
			l.verifyUnharmed()
		})
	}
}

// startSwappers starts checked load that is all through the routing client, and has many conditional writes.
func (c *cluster) startSwappers() *load {
	w := bench.DefaultWorkload()
	w.Buckets, w.Keys, w.Preload, w.Size, w.Swappers = loadBuckets, 5, 5, 20<<10, 4*swappers
	target := storm.Target(c.Running, bench.Routing)
	target.Timeout = singleFaultLimit / 4
	b, err := bench.New(target, w)
	must(c.t, err)
	c.t.Cleanup(b.Close)
	must(c.t, b.Prepare(c.t.Context(), nil))
	return &load{c: c, bench: b, running: b.Start(c.t.Context(), bench.Pace{Rate: 100}), grace: time.Hour, serverFails: true}
}

// keepDoing repeats each job on some keys of its own until stop is called. No round may fail, or outlast singleFaultLimit.
func keepDoing(t *testing.T, u user, keys int, jobs map[string]func(u user, key string, round int) error) (stop func()) {
	running, end := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	for name, job := range jobs {
		for i := range keys {
			workers.Go(func() {
				var longest time.Duration
				round := 0
				for ; bench.Sleep(running, 5*time.Millisecond); round++ {
					ctx, cancel := context.WithTimeout(u.ctx, singleFaultLimit)
					began := time.Now()
					err := job(user{u.sdk, ctx}, fmt.Sprint(name, i), round)
					cancel()
					longest = max(longest, time.Since(began))
					if err != nil {
						t.Errorf("%s %d, round %d: %v", name, i, round, err)
						return
					}
				}
				t.Logf("%s %d: %d rounds, the longest of %v", name, i, round, longest)
			})
		}
	}
	stop = func() { end(); workers.Wait() }
	t.Cleanup(stop)
	return stop
}

// autosave creates a file, raises its counter and deletes it. An attempt that landed late would be the first to create it again.
func (u user) autosave(bucket, key string, _ int) error {
	for want := range 3 {
		if count, _, err := u.readCounter(bucket, key); err != nil || count != want {
			return errors.Join(err, fmt.Errorf("the counter is %d after %d increments", count, want))
		}
		if err := u.increment(bucket, key); err != nil {
			return err
		}
	}
	_, err := u.sdk.DeleteObject(u.ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key, IfMatch: new("*")})
	return err
}

// uploadTwice sends a part and then replaces it. If an attempt at the first counted above the second, Complete would fail.
func (u user) uploadTwice(bucket, key string, round int) error {
	up, err := u.createUpload(bucket, key, "", "")
	if err != nil {
		return err
	}
	body := content(round, 20_000)
	if err := u.sendPart(up, content(round, []int{20_001, 1<<20 + 1}[round%2])); err != nil {
		return err
	}
	up.parts = nil
	if err := errors.Join(u.sendPart(up, body), u.complete(up)); err != nil {
		return err
	}
	return u.expect(bucket, key, body)
}

// copyAndDelete checks that no copy lands after its call has returned.
func (u user) copyAndDelete(bucket, key string, round int) error {
	body, copied := content(round, []int{20_000, 1<<20 + 1}[round%2]), key+"-copy"
	return errors.Join(u.put(bucket, key, body), u.expect(bucket, copied, nil),
		u.copy(bucket, key, copied), u.expect(bucket, copied, body), u.delete(bucket, copied))
}
