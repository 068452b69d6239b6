package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/proto/api"
)

// Each step of an upload meets other owners, and the owners that took its first part are destroyed on the way.
func TestAnUploadOutlastsHandoversSplitsAndFloors(t *testing.T) {
	share(t)
	const bucket = "films"
	o := forgetful()
	o.Servers = 6
	c := startCluster(t, o)
	must(t, c.user("s1").createBucket(bucket))
	parts := [][]byte{content(1, minPart), content(2, minPart+1), content(3, 9)}
	up, err := c.user("s1").sendParts(bucket, "film", parts[0])
	must(t, err)

	old := c.owners(bucket)
	c.move(api.Move{Bucket: bucket, Replace: 3, In: 2 * time.Second})
	c.awaitComplete()
	for _, name := range old { // they still hold blobs
		c.prints("drain "+name+" --in 1s", "may be destroyed")
	}
	c.kill(old...)
	for _, name := range old {
		c.wipe(name)
	}
	heirs := c.serversBut(old...)
	must(t, c.user(heirs[0]).sendPart(up, parts[1]))
	c.restart(old...)
	for _, name := range old {
		c.prints("drain "+name+" --undo", "takes routes again")
	}
	_, err = c.operator.Split(api.Split{Bucket: bucket, Order: api.Order{In: 2 * time.Second}})
	must(t, err)
	c.awaitComplete()
	must(t, c.user(old[0]).sendPart(up, parts[2]))

	moved := c.move(api.Move{Bucket: bucket, Replace: 2, In: 2 * time.Second})
	time.Sleep(time.Until(moved.Start))
	c.kill(heirs[1])
	u, whole := c.user(heirs[0]), slices.Concat(parts...)
	must(t, errors.Join(u.complete(up), u.copy(bucket, "film", "copy")))
	c.restart(heirs[1])
	c.awaitComplete()
	c.awaitFloorRise(bucket)
	c.awaitFloorRise(bucket) // the upload's own record is forgotten by now
	must(t, u.expect(bucket, "film", whole))
	c.eventually(func() error {
		at, err := c.operator.Locate(bucket, "film")
		if err == nil && at.Copies != 3 {
			err = fmt.Errorf("want three copies: %+v", at)
		}
		return err
	})

	must(t, u.delete(bucket, "film"))
	c.awaitFloorRise(bucket)
	c.awaitFloorRise(bucket)
	must(t, errors.Join(u.expect(bucket, "copy", whole), u.delete(bucket, "copy")))
	c.awaitUsage(bucket, 0, 0)
}

// keepUploading makes files in parts through some servers, and copies them, until verify is called. Each upload stays
// open for a while, so that some span any boundary. A call is tried three times, as SDKs do.
func (c *cluster) keepUploading(bucket string, servers []string) (verify func()) {
	var users []user
	for _, name := range servers {
		users = append(users, c.user(name))
	}
	turn, files := 0, map[string][]byte{}
	call := func(f func(user) error) (err error) {
		for range 3 {
			turn++
			if err = f(users[turn%len(users)]); err == nil {
				break
			}
		}
		return err
	}
	step := func(n int, open []*upload) ([]*upload, error) {
		var up *upload
		err := call(func(u user) (err error) {
			up, err = u.sendParts(bucket, fmt.Sprint("films/", n), content(n, 20_000))
			return err
		})
		if open = append(open, up); err != nil || len(open) <= 4 {
			return open, err
		}
		key, body := open[0].key, content(n-4, 20_000)
		files[key], files[key+"-copy"] = body, body
		err = errors.Join(call(func(u user) error { return u.complete(open[0]) }), call(func(u user) error { return u.copy(bucket, key, key+"-copy") }))
		if n%2 == 0 {
			files[key], err = nil, errors.Join(err, call(func(u user) error { return u.delete(bucket, key) }))
		}
		return open[1:], err
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	var uploading sync.WaitGroup
	var failure error
	uploading.Go(func() {
		var open []*upload
		for n := 0; failure == nil && bench.Sleep(ctx, 250*time.Millisecond); n++ {
			open, failure = step(n, open)
		}
	})
	return func() {
		cancel()
		uploading.Wait()
		must(c.t, failure)
		if len(files) == 0 {
			c.t.Error("no upload was completed")
		}
		for key, want := range files {
			must(c.t, users[0].expect(bucket, key, want))
		}
	}
}

// acrossBoundaries calls round again and again, while the bucket goes through two moves of all its owners. At the first
// boundary one old owner is killed. round is given a client on each server that stays up.
func (c *cluster) acrossBoundaries(bucket string, round func(n int, users []user)) {
	must(c.t, c.user("s1").createBucket(bucket))
	victim, n := c.owners(bucket)[0], 0
	var users []user
	for _, name := range c.serversBut(victim) {
		users = append(users, c.user(name))
	}
	for i := range 2 {
		moved := c.move(api.Move{Bucket: bucket, Replace: 3, In: 2 * time.Second})
		var killing sync.WaitGroup
		if i == 0 {
			killing.Go(func() {
				time.Sleep(time.Until(moved.Start))
				if err := c.Kill(victim); err != nil {
					c.t.Error(err)
				}
			})
		}
		for ; time.Since(moved.Start) < 1500*time.Millisecond && !c.t.Failed(); n++ {
			round(n, users)
		}
		killing.Wait()
	}
	c.logf("%d rounds", n)
}

// race calls f for every user at once.
func race(users []user, f func(i int, u user) error) []error {
	errs := make([]error, len(users))
	var group sync.WaitGroup
	for i, u := range users {
		group.Go(func() { errs[i] = f(i, u) })
	}
	group.Wait()
	return errs
}

func TestCompleteAndAbortHaveOneWinner(t *testing.T) {
	share(t)
	const bucket = "films"
	c := startCluster(t, forgetful())
	files, wins := map[string][]byte{}, map[bool]int{}
	// The Aborts' delay is adjusted each round, towards the instant at which the other side starts to win.
	var abortsLate time.Duration
	c.acrossBoundaries(bucket, func(n int, users []user) {
		key, body := fmt.Sprint("film-", n), content(n, 1+n%3*20_000)
		up, err := users[n%len(users)].sendParts(bucket, key, body)
		must(t, err)
		errs := race(users[:4], func(i int, u user) error {
			if i < 2 {
				time.Sleep(-abortsLate)
				return u.complete(up)
			}
			time.Sleep(abortsLate)
			return u.abort(up)
		})
		completed, aborted := slices.Contains(errs[:2], nil), slices.Contains(errs[2:], nil)
		switch {
		case completed && aborted:
			t.Fatalf("%s was completed and aborted: %v", key, errs)
		case completed:
			files[key], abortsLate = body, abortsLate-time.Millisecond/2
		case aborted:
			files[key], abortsLate = nil, abortsLate+time.Millisecond/2
		case slices.ContainsFunc(errs, func(err error) bool { return errorCode(err) == "InternalError" }):
			return // the winner was not told
		default:
			t.Fatalf("%s has no winner: %v", key, errs)
		}
		wins[completed]++
	})
	c.logf("Complete won %d times, and Abort %d", wins[true], wins[false])
	if len(wins) < 2 {
		t.Error("only one side ever won the race")
	}
	c.awaitFloorRise(bucket)
	u := c.user(c.owners(bucket)[0])
	for key, want := range files {
		must(t, u.expect(bucket, key, want))
	}
}
