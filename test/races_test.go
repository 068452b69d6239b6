package test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
)

// A request waits in the socket of a paused server while its client gives up and writes elsewhere. When the server
// wakes, the old request must not land on top. One whose client is still waiting must, which shows that the test
// really delivers them.
func TestAnAbandonedRequestDoesNotLandOnTop(t *testing.T) {
	share(t)
	const bucket = "drafts"
	c := startCluster(t, local.Options{Servers: 4})
	must(t, c.user("s1").createBucket(bucket))
	owners := c.owners(bucket)
	for _, sleeper := range []string{owners[0], c.serversBut(owners...)[0]} {
		u := c.user(owners[1])
		must(t, c.user(sleeper).put(bucket, "warm", nil))
		must(t, c.Pause(sleeper))
		want := map[string][]byte{}
		for i := range 30 {
			key, old := fmt.Sprint(sleeper, "-", i), content(i, []int{10, 30_000}[i%2])
			must(t, u.put(bucket, key, []byte("first")))
			method := []string{http.MethodPut, http.MethodPut, http.MethodDelete}[i%3]
			if method == http.MethodDelete {
				old = nil
			}
			must(t, c.sendRaw(sleeper, method, bucket+"/"+key, old).Close())
			if i%3 == 0 {
				want[key] = nil
				must(t, u.delete(bucket, key))
			} else {
				want[key] = []byte("newer")
				must(t, u.put(bucket, key, want[key]))
			}
		}
		want["awaited"] = []byte("through " + sleeper)
		awaited := c.sendRaw(sleeper, http.MethodPut, bucket+"/awaited", want["awaited"])

		must(t, c.Resume(sleeper))
		response, err := http.ReadResponse(bufio.NewReader(awaited), nil)
		must(t, err)
		must(t, errors.Join(response.Body.Close(), awaited.Close()))
		if response.StatusCode != http.StatusOK {
			t.Fatal(response.Status)
		}
		time.Sleep(2 * time.Second)
		for key, body := range want {
			must(t, u.expect(bucket, key, body))
		}
	}
}

// sendRaw writes a whole signed request to a new connection, and reads nothing.
func (c *cluster) sendRaw(server, method, path string, body []byte) net.Conn {
	c.t.Helper()
	request := c.signed(server, method, path, bytes.NewReader(body))
	conn, err := net.Dial("tcp", request.Host)
	must(c.t, err)
	must(c.t, errors.Join(conn.SetDeadline(time.Now().Add(patience)), request.Write(conn)))
	return conn
}

// Either the bucket goes and no write was acknowledged, or it stays and holds every write that was. The writes' head
// start hunts for the instant at which the outcome flips.
func TestDeletingABucketRacesWithWrites(t *testing.T) {
	share(t)
	const bucket, rounds = "contested", 40
	c := startCluster(t, forgetful())
	var users []user
	for _, name := range c.serversBut() {
		users = append(users, c.user(name))
	}
	var writersLate, step = time.Duration(0), 2 * time.Millisecond
	outcomes := map[bool]int{}
	for round := 0; round < rounds || len(outcomes) < 2 && round < 10*rounds; round++ {
		deleter, writers := users[round%len(users)], users[:3+round%4]
		if err := deleter.createBucket(bucket); errorCode(err) != "BucketAlreadyOwnedByYou" {
			must(t, err)
		}
		key := func(i int) string { return fmt.Sprint("file-", i) }
		body := content(round, []int{100, 50_000}[round%2])
		errs := make([]error, len(writers))
		var group sync.WaitGroup
		for i, w := range writers {
			must(t, w.expect(bucket, key(i), nil)) // also of an earlier bucket of this name
			group.Go(func() {
				time.Sleep(writersLate)
				errs[i] = w.put(bucket, key(i), body)
			})
		}
		time.Sleep(-writersLate)
		err := deleter.deleteBucket(bucket)
		group.Wait()
		outcomes[err == nil]++
		if err == nil {
			if slices.Contains(errs, nil) {
				t.Fatalf("round %d: the bucket was deleted with an acknowledged file in it: %v", round, errs)
			}
			writersLate -= step
			continue
		}
		if errorCode(err) != "BucketNotEmpty" {
			t.Fatalf("round %d: %v", round, err)
		}
		writersLate += step
		for i := range writers {
			must(t, errors.Join(errs[i], deleter.expect(bucket, key(i), body), deleter.delete(bucket, key(i))))
		}
	}
	t.Logf("deleted %d times, refused %d times; in the end the writes began %v late", outcomes[true], outcomes[false], writersLate)
	if len(outcomes) < 2 {
		t.Error("only one side ever won the race")
	}
}
