package events

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

func TestARefusedEventHoldsUpNoOtherAndIsKeptUntilItIsTaken(t *testing.T) {
	for _, status := range []int{http.StatusUnprocessableEntity, http.StatusNotFound, http.StatusInternalServerError, hangUp} {
		f := newFixture(t, api.Passed{Changes: stored("a", "bad", "c")}, api.Passed{Changes: stored("d")})
		f.refuse("bad", status)
		f.mustPost("ink/a", "ink/c", "ink/d")
		if log := f.log.String(); !strings.Contains(log, "has refused an event") || !strings.Contains(log, "key=bad") {
			t.Errorf("the log does not name it:\n%s", log)
		}
		f.log.Reset()
		f.mustPost()
		if !strings.Contains(f.log.String(), "kept=1") {
			t.Errorf("after a restart the log does not tell of it:\n%s", &f.log)
		}
		f.status = nil
		f.mustPost("ink/bad")
		f.mustPost()
	}
}

func TestEveryEventOutlastsAWebhookThatRefusesAllForAWhile(t *testing.T) {
	var keys, want []string
	for i := range 3 * maxBatch {
		keys, want = append(keys, fmt.Sprint(i)), append(want, fmt.Sprint("ink/", i))
	}
	f := newFixture(t, api.Passed{Changes: stored(append(keys, "bad")...)})
	var began time.Time
	f.status = func(r Record) int {
		if began.IsZero() {
			began = time.Now()
		}
		if time.Since(began) < 30*time.Second || r.S3.Object.Key == "bad" {
			return http.StatusInternalServerError
		}
		return http.StatusNoContent
	}
	err := f.run()
	slices.Sort(want)
	slices.Sort(f.taken)
	if err != nil || !slices.Equal(f.taken, want) {
		t.Errorf("the webhook has taken %d of %d; the error is %v", len(f.taken), len(want), err)
	}
}

func TestARefusedEventGivesWayOnlyToALaterOneOfItsFile(t *testing.T) {
	for sequencer, want := range map[string][]string{"200": nil, "050": {"ink/a"}} {
		f := newFixture(t, api.Passed{Changes: stored("a")},
			api.Passed{Changes: []api.FileChange{{Bucket: 1, Key: "a", State: api.FileDeleted, Sequencer: sequencer}}})
		f.status = func(r Record) int {
			if r.Name == Created {
				return http.StatusBadRequest
			}
			return http.StatusNoContent
		}
		f.mustPost("ink/a deleted " + sequencer)
		f.status = nil
		f.mustPost(want...)
	}
}

func TestNoRefusedEventFollowsTheEndOfItsBucket(t *testing.T) {
	f := newFixture(t, api.Passed{Changes: stored("bad")}, api.Passed{Remaining: []record.BucketID{}})
	f.refuse("bad", http.StatusBadRequest)
	f.mustPost("ink/")
	if !strings.Contains(f.log.String(), "is dropped") {
		t.Errorf("the log does not tell of it:\n%s", &f.log)
	}
	f.status = nil
	f.mustPost()
}

func TestAWebhookThatIsDownRefusesNoEvent(t *testing.T) {
	hook, err := NewWebhook("http://127.0.0.1:0", "")
	if err != nil {
		t.Fatal(err)
	}
	if err := hook.post(t.Context(), nil); !isOutage(err) {
		t.Errorf("%v is no outage", err)
	}
}
