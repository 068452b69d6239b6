package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/prometheus/procfs"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/check/bench/crowd"
	"baton.example/baton/internal/ops/local"
)

// startWithin starts three servers, of which s1 has a GOMEMLIMIT.
func startWithin(t *testing.T, limit uint64) *cluster {
	return startCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) {
		if p.Name == "s1" {
			p.Command = slices.Concat([]string{"env", "-u", "BATON_CACHE", fmt.Sprint("GOMEMLIMIT=", limit)}, p.Command)
		}
	}})
}

// checkPeakMemory allows what a cgroup would have to: a server takes 80% of that as its limit.
func (c *cluster) checkPeakMemory(name string, limit uint64) {
	c.t.Helper()
	process, err := procfs.NewProc(c.Process(name).PID)
	must(c.t, err)
	status, err := process.NewStatus()
	must(c.t, err)
	c.logf("%s held at most %d MiB", name, status.VmHWM>>20)
	if status.VmHWM > limit*5/4 {
		c.t.Errorf("that is more than a quarter above its limit of %d MiB", limit>>20)
	}
}

// The slow clients' files come to twice the server's memory, and to thirty times its budget for bodies.
func TestSlowClientsAllSucceedInLittleMemoryAndShutNobodyOut(t *testing.T) {
	share(t)
	const limit, clients = 256 << 20, 300
	c := startWithin(t, limit)
	slow := &crowd.Crowd{
		Endpoint: c.Process("s1").Endpoint, Credentials: sigv4.Credentials{AccessKey: c.AccessKey, SecretKey: c.SecretKey}, Bucket: "slow",
		Uploaders: clients, Downloaders: clients, Sizes: []int{10_000, 300_000, 300_000, 1_100_000, 4_500_000}, Rate: 100_000,
	}
	must(t, slow.Prepare(t.Context()))
	quick := c.user("s1")
	must(t, quick.createBucket("quick"))
	ended := make(chan []error, 1)
	go func() { ended <- slow.Run(t.Context()) }()
	for i, began := 0, time.Now(); time.Since(began) < 5*time.Second; i++ {
		for _, bucket := range []string{"quick", "slow"} {
			want := content(i, 300_000)
			must(t, errors.Join(quick.put(bucket, "saved", want), quick.expect(bucket, "saved", want)))
		}
	}
	slow.Hurry()
	if failures := <-ended; len(failures) > 0 {
		t.Errorf("%d slow transfers failed; the first: %v", len(failures), failures[0])
	}
	c.checkPeakMemory("s1", limit)
}

// The pauses make the download slow twice, within a part and across parts, and it is quick again in between.
func TestADownloadThatPausesGetsEveryByteOfEveryPart(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3, TLS: true})
	u := c.user("s1")
	must(t, u.createBucket("parts"))
	parts := [][]byte{content(1, 5<<20+1), content(2, 20<<20), content(3, 5<<20), content(4, 6<<20+7)}
	up, err := u.sendParts("parts", "k", parts...)
	must(t, err)
	must(t, u.complete(up))
	out, err := u.sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String("parts"), Key: aws.String("k")})
	must(t, err)
	defer func() { _ = out.Body.Close() }()
	for i, want := range parts {
		if i%2 == 0 {
			time.Sleep(time.Second)
		}
		got := make([]byte, len(want))
		_, err := io.ReadFull(out.Body, got)
		must(t, err)
		if !bytes.Equal(got, want) {
			t.Fatalf("part %d is wrong", i+1)
		}
	}
}

// allocated returns the bytes that all the servers have allocated since they started.
func (c *cluster) allocated() (total float64) {
	for _, p := range c.Servers {
		response, err := http.Get(p.Monitor + "/metrics")
		must(c.t, err)
		page, err := io.ReadAll(response.Body)
		must(c.t, errors.Join(err, response.Body.Close()))
		n, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^go_memstats_alloc_bytes_total (.+)$`).FindSubmatch(page)[1]), 64)
		must(c.t, err)
		total += n
	}
	return total
}

func TestASmallRangeDoesNotAllocateItsChunk(t *testing.T) {
	share(t)
	const reads = 200
	c := startCluster(t, local.Options{Servers: 3})
	u, file := c.user("s1"), content(1, 2<<20)
	must(t, errors.Join(u.createBucket("ranges"), u.put("ranges", "k", file)))
	before := c.allocated()
	for from := 0; from < reads*4096; from += 4096 {
		out, err := u.sdk.GetObject(t.Context(), &s3.GetObjectInput{
			Bucket: aws.String("ranges"), Key: aws.String("k"), Range: aws.String(fmt.Sprintf("bytes=%d-%d", from, from+4095)),
		})
		must(t, err)
		got, err := io.ReadAll(out.Body)
		must(t, errors.Join(err, out.Body.Close()))
		if !bytes.Equal(got, file[from:from+4096]) {
			t.Fatalf("the bytes from %d are wrong", from)
		}
	}
	each := (c.allocated() - before) / reads
	c.logf("a range of 4 KiB allocated %.0f bytes", each)
	if each > 512<<10 {
		t.Error("that is over half a chunk")
	}
}

func TestCachesAndBuffersFitTheMemoryLimit(t *testing.T) {
	share(t)
	const limit, clients = 256 << 20, 32
	c := startWithin(t, limit)
	u := c.user("s1")
	must(t, u.createBucket("busy"))
	failures := make(chan error, clients)
	for client := range clients {
		go func() {
			var err error
			for i := 0; i < 4 && err == nil; i++ {
				key, want := fmt.Sprint(client, "-", i), content(client, 3<<20+i)
				err = errors.Join(u.put("busy", key, want), u.expect("busy", key, want))
			}
			failures <- err
		}()
	}
	for range clients {
		must(t, <-failures)
	}
	c.checkPeakMemory("s1", limit)
}
