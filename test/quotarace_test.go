package test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// raceForRoom ends a PUT of 1 MB on each of the servers at once, and returns how many were stored.
func (c *cluster) raceForRoom(bucket string, servers []string) (stored int) {
	c.t.Helper()
	var finishes []func() string
	for _, server := range servers {
		finishes = append(finishes, c.stalledPut(server, bucket+"/"+server, 1_000_000))
	}
	answers := make([]string, len(servers))
	var group sync.WaitGroup
	for i, finish := range finishes {
		group.Go(func() { answers[i] = finish() })
	}
	group.Wait()
	for _, answer := range answers {
		if answer == "" {
			stored++
		} else if !strings.Contains(answer, "QuotaExceeded") {
			c.t.Errorf("%s: a PUT got %s", bucket, answer)
		}
	}
	return stored
}

func TestOneOfSixRacingPutsGetsTheRoom(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6})
	for _, bucket := range []string{"whole", "split", "maimed"} {
		must(t, c.user("s1").createBucket(bucket))
		ask[api.Quota](c, "quota", bucket, "--bytes", "1MiB")
	}
	_, err := c.operator.Split(api.Split{Bucket: "split"})
	must(t, err)
	c.awaitComplete()
	for _, bucket := range []string{"whole", "split"} {
		if stored := c.raceForRoom(bucket, c.serversBut()); stored != 1 {
			t.Errorf("%s: %d PUTs were stored", bucket, stored)
		}
	}
	dead := c.owners("maimed")[0]
	c.kill(dead)
	if stored := c.raceForRoom("maimed", c.serversBut(dead)); stored != 1 {
		t.Errorf("with an owner dead, %d PUTs were stored", stored)
	}
}

func TestEmptyFilesAndPartsAreNotFree(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	const allowed = 200 // one for each 256 bytes
	for _, bucket := range []string{"files", "parts"} {
		must(t, u.createBucket(bucket))
		ask[api.Quota](c, "quota", bucket, "--bytes", "50KiB")
	}
	up, err := u.createUpload("parts", "k", "", "")
	must(t, err)
	for i := range allowed - 1 {
		must(t, u.put("files", fmt.Sprint(i), nil))
		must(t, u.sendPart(up, nil))
	}
	must(t, u.put("files", "last", nil))
	c.awaitUsage("files", allowed, 0)
	wantCode(t, "one empty file too many", "QuotaExceeded", u.put("files", "more", nil))
	wantCode(t, "one empty part too many", "QuotaExceeded", u.sendPart(up, nil))

	must(t, u.put("files", "last", make([]byte, 50<<10))) // it only replaces one
	must(t, u.delete("files", "0"))
	wantCode(t, "an empty file, with no byte left", "QuotaExceeded", u.put("files", "more", nil))
}
