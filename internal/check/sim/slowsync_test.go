package sim

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// swapRace is clients that each read one key and replace what they found, through any server. Now and then one deletes it.
type swapRace struct {
	*sim
	size     int
	timeout  time.Duration
	outcomes map[string]int
	// answered is when a conditional write last got a verdict, and silence the longest time without one.
	answered, silence time.Duration
}

var errTimedOut = errors.New("timed out")

// ask makes one request as a client with a timeout does.
func (r *swapRace) ask(request func(co *session, abandoned func() bool) error) error {
	box, gone := env.NewMailbox[error](r.outside), false
	r.on(r.coordinator(nil), func(co *session) { box.Put(request(co, func() bool { return gone })) })
	err, ok := box.Take(r.timeout)
	gone = true
	if !ok {
		return errTimedOut
	}
	return err
}

func (r *swapRace) swap() {
	env.Sleep(r.outside, 50*ms)
	var found record.Entry
	if r.ask(func(co *session, _ func() bool) (err error) {
		found, err = co.Records.Get(coord.Named("b", "k"), false)
		return err
	}) != nil {
		r.outcomes["failed"]++
		return
	}
	if r.Chance(0.1) {
		_ = r.ask(func(co *session, _ func() bool) error { return putOf("b", "k", -1)(co) })
		return
	}
	w := object.Write{Bucket: "b", Key: "k", Body: blob.From(bytes.NewReader(make([]byte, r.size))), Size: int64(r.size)}
	w.If = func(present *record.Record) error {
		if present.Meta.ETag != found.Record.Meta.ETag {
			return object.ErrPrecondition
		}
		return nil
	}
	err := r.ask(func(co *session, abandoned func() bool) error {
		w.Abandoned = abandoned
		_, err := s3test.Write(co.Stage, w, record.Meta{ETag: fmt.Sprint(r.Steps())})
		return err
	})
	outcome := "failed"
	if err == nil || errors.Is(err, object.ErrPrecondition) {
		outcome = map[bool]string{true: "won", false: "lost"}[err == nil]
		r.answered, r.silence = r.Elapsed(), max(r.silence, r.Elapsed()-r.answered)
	}
	r.outcomes[outcome]++
}

// Every sync is slow, and one owner is paused for a while.
func TestConditionalWritersTakeTurnsOnSlowDisks(t *testing.T) {
	for _, test := range []struct {
		writers          int
		slowest, timeout time.Duration
		mayFail          int // one try in so many
	}{{3, 900 * ms, 10 * time.Second, 20}, {3, 300 * ms, 2 * time.Second, 10}, {12, 300 * ms, 2 * time.Second, 10}} {
		slowest := test.slowest
		for _, size := range []int{100, record.InlineLimit + 1} {
			t.Run(fmt.Sprint(test.writers, "/", slowest, "/", size), func(t *testing.T) {
				r := &swapRace{sim: scripted(t, 6, time.Hour, "b"), size: size, timeout: test.timeout, outcomes: map[string]int{}}
				r.Run(time.Second)
				r.answered = r.Elapsed()
				for range test.writers {
					r.outside.Go(func() {
						for {
							r.swap()
						}
					})
				}
				owner := r.node(r.config.Route(1).Last().Owners[0]).process
				r.After(time.Minute, owner.Pause)
				r.After(time.Minute+7*time.Second, owner.Resume)
				for range 200 {
					for _, n := range r.nodes { // a sync takes from half of this time to all of it
						n.disk.SetSyncTime(r.Between(slowest*2/3, slowest))
					}
					r.Run(time.Second)
				}
				silence, failed := max(r.silence, r.Elapsed()-r.answered), r.outcomes["failed"]
				t.Logf("%s: %v; no verdict for %v", t.Name(), r.outcomes, silence)
				if r.Err() != nil || silence > 20*time.Second || test.mayFail*failed > r.outcomes["won"]+r.outcomes["lost"]+failed {
					t.Errorf("want a verdict every 20 s, and at most one try in %d to fail; %v", test.mayFail, r.Err())
				}
			})
		}
	}
}
