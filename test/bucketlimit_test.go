package test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

func (u user) deleteNumbered(bucket string, keys int) error {
	order := &types.Delete{Quiet: new(true)}
	for i := range keys {
		order.Objects = append(order.Objects, types.ObjectIdentifier{Key: new(fmt.Sprint("absent", i))})
	}
	_, err := u.sdk.DeleteObjects(u.ctx, &s3.DeleteObjectsInput{Bucket: &bucket, Delete: order})
	return err
}

// refusedForLimit returns an error unless a request gets the refusal of a bucket that is many minutes in debt.
func refusedForLimit(r *http.Request, limit string) error {
	answer, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
	if err != nil {
		return err
	}
	seconds, _ := strconv.Atoi(answer.Header.Get("Retry-After"))
	milliseconds, _ := strconv.Atoi(answer.Header.Get("X-Amz-Retry-After"))
	if answer.StatusCode != http.StatusServiceUnavailable || answer.Header.Get(extension.LimitHeader) != limit ||
		seconds < 60 || milliseconds/1000 > seconds || milliseconds/1000 < seconds-1 {
		err = fmt.Errorf("%s %s got %s with %v", r.Method, r.URL, answer.Status, answer.Header)
	}
	return errors.Join(err, answer.Body.Close())
}

// At one call a second, a thousand deletes leave a debt that outlasts the test on any machine.
func TestALimitHoldsOnEveryServerAndSparesOthers(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 4}), startVault(t)
	gateway, root := c.addGateway(), c.user("s1")
	must(t, errors.Join(root.createBucket("ink"), root.createBucket("other"), root.put("ink", "logo", []byte("old"))))
	team, stranger := c.team("ink", "--write", "ink"), c.team("other", "--write", "other")
	same(t, "the limit", ask[api.Limit](c, "limit", "ink", "--calls", "1"), api.Limit{Calls: 1})
	for range 20 {
		wantCode(t, "a stranger's deletes", "AccessDenied", stranger.user(gateway).deleteNumbered("ink", 1000))
	}
	must(t, team.user(gateway).deleteNumbered("ink", 1000))

	expectShut := func() {
		for _, door := range append(c.serversBut(), gateway) {
			c.eventually(func() error {
				return errors.Join(refusedForLimit(team.signed(door, http.MethodGet, "ink/logo", nil), "calls"),
					refusedForLimit(team.signed(door, http.MethodDelete, "ink/absent", nil), "calls"))
			})
			must(t, stranger.user(door).put("other", "file", nil))
		}
	}
	expectShut()
	claimsUpkeep := team.signed("s2", http.MethodGet, "ink/logo", nil)
	claimsUpkeep.Header.Set(extension.UpkeepHeader, "true")
	c.eventually(func() error { return refusedForLimit(claimsUpkeep, "calls") })
	c.eventually(func() error {
		// This upload never sends its body, so it ends only if it is refused.
		large := team.signed(gateway, http.MethodPut, "ink/logo", strings.NewReader("unread"))
		large.ContentLength = 1 << 30
		large.Header.Set("Expect", "100-continue")
		if status, text := send(large); !strings.Contains(text, "SlowDown") || !strings.Contains(text, "limit of 1 calls a second") {
			return fmt.Errorf("an upload got %d %s", status, text)
		}
		return nil
	})
	same(t, "the files in a backup", c.backUpTo(vault).Files, 2)
	same(t, "the bytes that the backup is billed", c.totals("other").BytesOut, 0)

	c.kill(c.controls()...)
	expectShut()
	c.restart(c.controls()...)
	same(t, "the limit", ask[api.Limit](c, "limit", "ink", "--calls", "0"), api.Limit{})
	must(t, team.user(gateway).expect("ink", "logo", []byte("old")))
}

// A slow machine only makes transfers longer.
func TestALargeFileMovesAtItsBucketsLimit(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	gateway, body := c.addGateway(), content(1, 6e6)
	must(t, c.user("s1").createBucket("ink"))
	ask[api.Limit](c, "limit", "ink", "--bytes", "2MB")
	routed, _ := c.routedUser()
	for door, u := range map[string]user{"a server": c.user("s1"), "a gateway": c.user(gateway), "the Go client": routed} {
		for _, transfer := range []func(string, string, []byte) error{u.put, u.expect} {
			c.eventually(func() error { // the last transfer has left nothing to spare
				began := time.Now()
				err := transfer("ink", door, body)
				if took := time.Since(began); err == nil && took < 2*time.Second {
					t.Errorf("through %s, three seconds' worth took %v", door, took)
				} else if err != nil && errorCode(err) != "SlowDown" {
					t.Errorf("through %s: %v", door, err)
				}
				return err
			})
		}
	}
}

// Ten clients keep the gate busy, as the AWS CLI's threads do. None of them retries.
func TestPartsAndRangesWaitForTheLimit(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	const pieces, size = 10, 50_000 // all of it together is no debt at which those that wait are refused
	file := content(1, pieces*size)
	must(t, errors.Join(c.user("s1").createBucket("ink"), c.user("s1").put("ink", "file", file)))
	ask[api.Limit](c, "limit", "ink", "--bytes", "1MB")
	for _, door := range []string{"s1", c.addGateway()} {
		u := c.user(door)
		var clients errgroup.Group
		for i := range pieces {
			up, err := u.createUpload("ink", fmt.Sprint(i), "", "")
			must(t, err)
			clients.Go(func() error {
				return errors.Join(u.sendPart(up, file[:size]), u.expectRange("ink", "file", file, i*size, (i+1)*size))
			})
		}
		must(t, clients.Wait())
	}
	// A range that is too small to be slowed waits too. A slow machine only makes these longer.
	const small, ranges = 10_000, 20
	ask[api.Limit](c, "limit", "ink", "--bytes", "100KB")
	began := time.Now()
	for range ranges {
		c.eventually(func() error { return c.user("s1").expectRange("ink", "file", file, 0, small) })
	}
	if took := time.Since(began); took < 900*time.Millisecond {
		t.Errorf("two seconds' worth of small ranges took %v", took)
	}
}

func TestLimitsAreSetShownAndCarriedLikeQuotas(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	c.startConsole()
	must(t, c.user("s1").createBucket("ink"))
	for line, cause := range map[string]string{
		"limit absent --calls 5":                 "absent",
		"limit ink --bytes 100 MB":               "without a space",
		"limit ink --bytes -5MB":                 "negative",
		"limit ink --calls 2.5":                  "whole number",
		"limit ink --bytes 0.1":                  "above 0",
		"limit ink --calls 99999999999999999999": "too large",
	} {
		c.fails(line, cause)
	}
	ask[api.Limit](c, "limit", "ink", "--bytes", "100 MB/s")
	teams := c.holder("tam", "teams")
	c.holder("wes", "watch").expectRefusal("limit ink --calls 5", "teams")
	for body, want := range map[string]int{`{"calls": 500}`: http.StatusOK, `{"calls": -1}`: http.StatusBadRequest} {
		if status, text := teams.callAPI("PUT /api/v1/limits/ink", body); status != want {
			t.Errorf("%s got %d %s", body, status, text)
		}
	}
	want := api.Limit{Calls: 500, Bytes: 100e6}
	same(t, "the limit", ask[api.Limit](teams, "limit", "ink"), want)
	c.prints("changes", "limit ink --calls 500")
	c.eventually(func() error {
		const row = `"limit":{"calls":500,"bytes":100000000},"calls":0,"bytes_in":0,"bytes_out":0`
		if _, text := teams.callAPI("GET /api/v1/usage", ""); !strings.Contains(text, row) {
			return fmt.Errorf("the usage is %s", text)
		}
		return nil
	})

	export, err := c.typed("export")
	must(t, err)
	next, file := c.successor(), tempFile(t, []byte(export))
	ask[api.Imported](next, "import", file)
	same(t, "the imported limit", ask[api.Limit](next, "limit", "ink"), want)
	ask[api.Limit](next, "limit", "ink", "--calls", "0", "--bytes", "none")
	ask[api.Imported](next, "import", file)
	same(t, "a limit that was lifted", ask[api.Limit](next, "limit", "ink"), api.Limit{})
}

func TestAStandbyCopiesABucketThatIsPastItsLimitAndGetsTheLimit(t *testing.T) {
	share(t)
	east, west := startSites(t, smallSite(), smallSite())
	u := east.user("s1")
	must(t, errors.Join(u.createBucket("ink"), u.put("ink", "logo", content(1, 100_000))))
	want := ask[api.Limit](east.cluster, "limit", "ink", "--calls", "1", "--bytes", "1")
	must(t, u.deleteNumbered("ink", 1000))
	west.startWorker(east)
	west.awaitCurrent()
	same(t, "the standby's limit", ask[[]api.Usage](west.cluster, "usage", "ink")[0].Limit, want)
	west.awaitUsage("ink", 1, 100_000)
	same(t, "the bytes that the workers are billed", east.totals("ink").BytesOut+west.totals("ink").BytesIn, 0)
}

func (c *cluster) totals(bucket string) (totals api.Totals) {
	c.t.Helper()
	c.eventually(func() error {
		u := ask[[]api.Usage](c, "usage", "--bucket", bucket)[0]
		if u.Totals == nil {
			return errors.New("the totals are unknown")
		}
		totals = *u.Totals
		return nil
	})
	return totals
}

// awaitTotals is for the bucket "ink".
func (c *cluster) awaitTotals(want api.Totals) {
	c.t.Helper()
	c.eventually(func() error {
		got := c.totals("ink")
		if got.Calls > want.Calls || got.BytesIn > want.BytesIn || got.BytesOut > want.BytesOut {
			c.t.Fatalf("the totals are %+v, which is more than %+v", got, want)
		} else if got != want {
			return fmt.Errorf("the totals are %+v, not %+v", got, want)
		}
		return nil
	})
}

func TestMetersCountEachCallOnceAndNeverFall(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 5})
	gateway, body := c.addGateway(), content(1, 40_000)
	must(t, c.user("s1").createBucket("ink"))
	var want api.Totals
	use := func(doors ...string) {
		var group sync.WaitGroup
		for _, door := range doors {
			put, get := c.signed(door, http.MethodPut, "ink/"+door, bytes.NewReader(body)), c.signed(door, http.MethodGet, "ink/"+door, nil)
			group.Go(func() {
				for _, r := range []*http.Request{put, get} {
					if status, text := send(r); status != http.StatusOK {
						t.Errorf("%s at %s got %d %.200s", r.Method, door, status, text)
					}
				}
			})
			want.Calls, want.BytesIn, want.BytesOut = want.Calls+2, want.BytesIn+int64(len(body)), want.BytesOut+int64(len(body))
		}
		group.Wait()
	}
	use(append(c.serversBut(), gateway)...)
	wantCode(t, "a stranger's call", "AccessDenied", c.team("gw2", "--gateway").user("s1").delete("ink", "s1"))
	c.awaitTotals(want)

	// A hedge and its first attempt, which both get their whole answer.
	first := c.signed("s1", http.MethodGet, "ink/s2", nil)
	first.Header.Set(extension.ClusterHeader, c.clusterName())
	hedge := first.Clone(t.Context())
	hedge.URL.Host = strings.TrimPrefix(c.Process("s2").Endpoint, "http://")
	hedge.Header.Set(extension.FollowsHeader, first.URL.Host)
	for _, r := range []*http.Request{hedge, first} {
		if status, text := send(r); status != http.StatusOK {
			t.Fatalf("an attempt got %d %s", status, text)
		}
	}
	want.Calls, want.BytesOut = want.Calls+1, want.BytesOut+int64(len(body))
	c.awaitTotals(want)

	// Servers that stop lose nothing, even all at once.
	use(c.serversBut()...)
	c.each(c.serversBut(), c.Terminate)
	c.restart(c.serversBut()...)
	c.awaitTotals(want)

	// What has been shown outlasts a crash of everything, and the departure of an owner.
	use("s1", "s2")
	c.awaitTotals(want)
	all := append(c.controls(), c.serversBut()...)
	c.kill(all...)
	c.restart(all...)
	same(t, "the totals after a crash", c.totals("ink"), want)
	owner := c.owners("ink")[0]
	c.prints("drain "+owner+" --in 0s", "may be destroyed")
	c.kill(owner)
	same(t, "the totals after a drain", c.totals("ink"), want)

	u := c.user(c.serversBut(owner)[0])
	for _, key := range append(c.serversBut(), gateway) {
		must(t, u.delete("ink", key))
	}
	c.awaitUsage("ink", 0, 0)
	must(t, errors.Join(u.deleteBucket("ink"), u.createBucket("ink")))
	same(t, "the totals of a bucket that is made again", c.totals("ink"), api.Totals{})
}

func (c *cluster) clusterName() string {
	answer, err := http.DefaultTransport.RoundTrip(c.signed("s1", http.MethodGet, extension.ReadyPath[1:], nil))
	must(c.t, err)
	must(c.t, answer.Body.Close())
	return answer.Header.Get(extension.ClusterHeader)
}
