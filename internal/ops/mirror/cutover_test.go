package mirror

import (
	"errors"
	"fmt"
	"testing"

	"baton.example/baton/internal/check/known"
)

// newMoveWithIdleBucket has copied "kept" and "touched", and a second bucket with one file.
func newMoveWithIdleBucket(t *testing.T) *move {
	v := newMove(t, "kept", "touched")
	v.from.buckets["idle"] = map[string]*fakeFile{"a": plain("a")}
	v.run("3 copied, 0 unchanged, 0 deleted")
	return v
}

func TestARunAfterTheCutoverDeletesNothing(t *testing.T) {
	for name, use := range map[string]func(*fake){
		"an app has saved a file":     func(s *fake) { s.save("new", plain("app")) },
		"an app has replaced a file":  func(s *fake) { s.save("touched", plain("app")) },
		"an app has deleted a file":   func(s *fake) { s.save("touched", nil) },
		"an app has deleted a bucket": func(s *fake) { delete(s.buckets, bucket) },
	} {
		t.Run(name, func(t *testing.T) {
			v := newMoveWithIdleBucket(t)
			use(v.to)
			v.from.save("kept", nil)
			delete(v.from.buckets, "idle")
			files := len(v.to.buckets[bucket])
			m := &Mirror{From: clientOf(t, v.from), To: clientOf(t, v.to), State: v.state, Delete: true, Source: fmt.Sprintf("%p", v.from)}
			r, err := m.Run(t.Context())
			if err != nil || r.Failed.Err() == nil || len(v.to.buckets[bucket]) != files || v.to.buckets["idle"]["a"] == nil {
				t.Errorf("the run gives %+v and %v, and leaves %v", r, err, v.to.buckets)
			}
		})
	}
}

func TestOnlyAcceptingLossLetsARunDeleteAgain(t *testing.T) {
	v := newMoveWithIdleBucket(t)
	v.to.save("scratch", plain("app"))
	v.run("0 copied, 3 unchanged, 0 deleted, not scratch")
	v.to.save("scratch", nil) // which leaves no sign
	v.from.save("kept", nil)
	v.run("0 copied, 2 unchanged, 0 deleted, not kept")
	v.run("0 copied, 2 unchanged, 1 deleted", acceptingLoss)
	v.from.save("touched", nil)
	v.run("0 copied, 1 unchanged, 1 deleted")
}

func TestABucketThatMovesLaterIsNotHeldBackByOneThatIsInUse(t *testing.T) {
	v := newMoveWithIdleBucket(t)
	v.to.buckets["idle"]["new"] = plain("app")
	v.from.save("kept", nil)
	v.run("0 copied, 1 unchanged, 1 deleted", func(m *Mirror) { m.Bucket = bucket })
}

func TestANewStateRevivesNothingUnlessThatIsAccepted(t *testing.T) {
	v := newMoveWithIdleBucket(t)
	v.to.save("touched", nil)
	delete(v.to.buckets, "idle")
	v.state = t.TempDir()
	for range 2 {
		v.run("0 copied, 1 unchanged, 0 deleted, not touched, not idle/")
	}
	v.run("2 copied, 1 unchanged, 0 deleted", func(m *Mirror) { m.AcceptRevival = true })
	v.from.save("later", plain("later"))
	v.run("1 copied, 3 unchanged, 0 deleted")
}

func TestARunBeforeTheAppsFirstWriteDeletesNothing(t *testing.T) {
	v := newMove(t, "kept")
	v.run("1 copied, 0 unchanged, 0 deleted")
	v.from.save("kept", nil) // the apps have moved, and so far have only read
	m := &Mirror{From: clientOf(t, v.from), To: clientOf(t, v.to), State: v.state, Delete: true, Source: fmt.Sprintf("%p", v.from)}
	if _, err := m.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	var broken error
	if v.to.buckets[bucket]["kept"] == nil {
		broken = errors.New("the apps' file has been deleted")
	}
	known.Bug(t, broken)
}
