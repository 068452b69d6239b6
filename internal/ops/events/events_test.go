package events

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

// hangUp is the status of a webhook that crashes.
const hangUp = 999

// fixture is a feed whose checkpoint counts its passes, and a webhook.
type fixture struct {
	t      *testing.T
	dir    string
	follow api.Follow

	passes []api.Passed
	pages  []api.Resynced
	// failures are returned by the next passes.
	failures []error
	// unlisted, if set, is returned by every listing.
	unlisted error

	// status, if set, judges each record. A post is answered as its worst is.
	status func(Record) int
	log    bytes.Buffer
	taken  []string
}

func newFixture(t *testing.T, passes ...api.Passed) *fixture {
	first := api.Passed{Created: map[record.BucketID]string{1: "ink"}}
	return &fixture{t: t, dir: t.TempDir(), passes: append([]api.Passed{first}, passes...)}
}

func (f *fixture) Pass(_ context.Context, p api.Pass) (*api.Passed, error) {
	if len(f.failures) > 0 {
		err := f.failures[0]
		f.failures = f.failures[1:]
		return nil, err
	}
	if len(p.Checkpoint) == len(f.passes) {
		return &api.Passed{Checkpoint: p.Checkpoint}, nil
	}
	passed := f.passes[len(p.Checkpoint)]
	passed.Checkpoint = make([]byte, len(p.Checkpoint)+1)
	return &passed, nil
}

func (f *fixture) Resync(_ context.Context, r api.Resync) (*api.Resynced, error) {
	time.Sleep(listFor)
	if f.unlisted != nil {
		return nil, f.unlisted
	}
	return &f.pages[len(r.From)], nil
}

func (f *fixture) RoundTrip(r *http.Request) (*http.Response, error) {
	var m Message
	err, status := json.NewDecoder(r.Body).Decode(&m), http.StatusNoContent
	for i := 0; f.status != nil && err == nil && i < len(m.Records); i++ {
		status = max(status, f.status(m.Records[i]))
	}
	if status == hangUp {
		return nil, io.EOF
	}
	for _, e := range m.Records {
		if status == http.StatusNoContent {
			line := e.S3.Bucket.Name + "/" + e.S3.Object.Key
			if e.Name == Removed {
				line += " deleted " + e.S3.Object.Sequencer
			}
			f.taken = append(f.taken, line)
		}
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/login"}}, Body: http.NoBody}, nil
}

func (f *fixture) refuse(key string, status int) {
	f.status = func(r Record) int {
		if r.S3.Object.Key == key {
			return status
		}
		return http.StatusNoContent
	}
}

// run follows for a minute of fake time.
func (f *fixture) run() (err error) {
	synctest.Test(f.t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var hook *Webhook
		if hook, err = NewWebhook("http://127.0.0.1", ""); err == nil {
			hook.Client.Transport = f
			log := slog.New(slog.NewTextHandler(&f.log, nil))
			err = Run(ctx, Options{Feed: f, Follow: f.follow, Webhook: hook, StateDir: f.dir, Log: log})
		}
	})
	return err
}

func (f *fixture) mustPost(want ...string) {
	f.t.Helper()
	f.taken = nil
	if err := f.run(); err != nil || !slices.Equal(f.taken, want) {
		f.t.Errorf("the webhook has taken %q, want %q; the error is %v", f.taken, want, err)
	}
}

func stored(keys ...string) (changes []api.FileChange) {
	for _, key := range keys {
		changes = append(changes, api.FileChange{Bucket: 1, Key: key, State: api.FileStored, Sequencer: "100"})
	}
	return changes
}

func TestOnlyWhatTheWebhookHasTakenIsPassedOver(t *testing.T) {
	for _, status := range []int{http.StatusFound, http.StatusUnauthorized, http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		f := newFixture(t, api.Passed{Changes: stored("a")}, api.Passed{Changes: stored("b")},
			api.Passed{Changes: stored("b", "c")})
		f.refuse("b", status)
		f.mustPost("ink/a")
		f.status = nil
		f.mustPost("ink/b", "ink/c")
		f.mustPost()
	}
}

func TestAResyncLetsChangesFlowAndOutlastsARestart(t *testing.T) {
	f := newFixture(t, api.Passed{Resync: []api.KeyRange{{Bucket: 1}}}, api.Passed{Changes: stored("new")})
	f.pages = []api.Resynced{{Files: stored("a"), Next: []byte("1")}, {Files: stored("b"), Next: []byte("22")},
		{Files: stored("c")}}
	f.refuse("c", http.StatusBadGateway)
	f.mustPost("ink/", "ink/a", "ink/new", "ink/b")
	f.status = nil
	f.mustPost("ink/c")
}

func TestAResyncRepeatsFilesThatHaveJustBeenPosted(t *testing.T) {
	f := newFixture(t, api.Passed{Changes: stored("a")}, api.Passed{Resync: []api.KeyRange{{Bucket: 1}}})
	f.pages = []api.Resynced{{Files: stored("a")}}
	f.mustPost("ink/a", "ink/", "ink/a")
}

func deleted(key string) api.FileChange {
	return api.FileChange{Bucket: 1, Key: key, State: api.FileDeleted, Sequencer: "200"}
}

func TestADeletedBucketsLastChangesKeepItsNameAndComeBeforeItsSuccessors(t *testing.T) {
	anew := api.FileChange{Bucket: 2, Key: "a", State: api.FileStored, Sequencer: "000"}
	f := newFixture(t, api.Passed{Changes: stored("a", "b")},
		api.Passed{Created: map[record.BucketID]string{2: "ink"}, Remaining: []record.BucketID{2}, Changes: []api.FileChange{anew, deleted("a")}},
		api.Passed{Changes: []api.FileChange{deleted("b")}})
	f.mustPost("ink/a", "ink/b", "ink/a deleted 200", "ink/b deleted 101", "ink/", "ink/a")
}

func TestADeleteThatTheLogsHaveForgottenGetsItsEvent(t *testing.T) {
	f := newFixture(t, api.Passed{Changes: stored("gone", "kept", "told")}, api.Passed{Changes: []api.FileChange{deleted("told")}})
	f.mustPost("ink/gone", "ink/kept", "ink/told", "ink/told deleted 200")
	all := api.Passed{Resync: []api.KeyRange{{Bucket: 1, To: math.MaxUint64}}}
	f.passes = append(f.passes, all, api.Passed{Changes: stored("behind the listing")})
	f.pages = []api.Resynced{{Files: stored("kept"), Next: []byte("1")}, {}}
	f.refuse("gone", http.StatusBadGateway)
	f.mustPost("ink/", "ink/kept", "ink/behind+the+listing")
	f.status = nil
	f.mustPost("ink/gone deleted 101")
	f.mustPost()

	hash := record.Hash("kept")
	f.passes, f.pages = append(f.passes, api.Passed{Resync: []api.KeyRange{{Bucket: 1, From: hash, To: hash}}}), []api.Resynced{{}}
	f.mustPost("ink/", "ink/kept deleted 101")
}

func TestAnOutageIsOutlastedAndARefusalEndsTheRun(t *testing.T) {
	f := newFixture(t, api.Passed{Changes: stored("a")})
	f.failures = []error{errors.New("connection refused"), &remote.Error{Status: http.StatusServiceUnavailable}}
	f.mustPost("ink/a")
	f.failures = []error{&remote.Error{Status: http.StatusBadRequest, Code: "InvalidCheckpoint"}}
	if err := f.run(); !strings.Contains(fmt.Sprint(err), "--existing") {
		t.Errorf("a checkpoint that is refused gives %v", err)
	}
}

func TestAStateOfOtherFilesOrADamagedOneIsRefused(t *testing.T) {
	f := newFixture(t)
	f.mustPost()
	f.follow.Prefix = "a/"
	if err := f.run(); !strings.Contains(fmt.Sprint(err), "give the same") {
		t.Errorf("another prefix gives %v", err)
	}
	for _, text := range []string{"", "{}"} {
		err := errors.Join(os.WriteFile(filepath.Join(f.dir, placeFile), []byte(text), 0o600), f.run())
		if !strings.Contains(fmt.Sprint(err), "is damaged") {
			t.Errorf("the state %q gives %v", text, err)
		}
	}
}

func TestAnEventHasS3sForm(t *testing.T) {
	got, err := json.Marshal(recordOf("us-east-1", "ink", api.FileChange{
		Key: "a b/c+é", State: api.FileStored, Sequencer: "0A", ETag: "e", VersionID: "v", Time: time.Unix(1, 0),
	}))
	const want = `{"eventVersion":"2.1","eventSource":"aws:s3","awsRegion":"us-east-1",` +
		`"eventTime":"1970-01-01T00:00:01.000Z","eventName":"ObjectCreated:Put","userIdentity":{"principalId":"baton"},` +
		`"requestParameters":{"sourceIPAddress":"0.0.0.0"},"responseElements":{"x-amz-request-id":"baton","x-amz-id-2":"baton"},` +
		`"s3":{"s3SchemaVersion":"1.0","configurationId":"baton",` +
		`"bucket":{"name":"ink","ownerIdentity":{"principalId":"baton"},"arn":"arn:aws:s3:::ink"},` +
		`"object":{"key":"a+b/c%2B%C3%A9","size":0,"eTag":"e","versionId":"v","sequencer":"0A"}}}`
	if string(got) != want || err != nil {
		t.Errorf("the event is %s, with the error %v", got, err)
	}
}

func TestAnEventIsNotRepeatedAfterARestart(t *testing.T) {
	changes := append(stored("a"), deleted("b"))
	f := newFixture(t, api.Passed{Changes: changes})
	f.mustPost("ink/a", "ink/b deleted 200")
	f.passes = append(f.passes, api.Passed{Changes: changes}, api.Passed{Changes: []api.FileChange{deleted("a")}}) // a move repeats hints
	f.mustPost("ink/a deleted 200")
}

func TestAnEventIsRememberedForHoursAndThenForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, err := openKnown(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer files.db.Close()
		posted := postedEvents{db: files.db}
		err = posted.add(stored("a"))
		for _, want := range []int{0, 1} {
			time.Sleep(postedFor)
			err = errors.Join(err, posted.add(nil))
			if fresh, unread := posted.without(stored("a")); len(fresh) != want || errors.Join(err, unread) != nil {
				t.Errorf("%d events are due, want %d; the error is %v", len(fresh), want, errors.Join(err, unread))
			}
		}
	})
}

func TestOnlyTheListingsThatFollowASalvagePostNoDeletes(t *testing.T) {
	all := []api.KeyRange{{Bucket: 1, To: math.MaxUint64}}
	for name, c := range map[string]struct {
		passes []api.Passed
		ofPage uint64
	}{
		"at once":               {passes: []api.Passed{{Salvages: 7, Resync: all}}},
		"some passes later":     {passes: []api.Passed{{Salvages: 7, Behind: 1}, {Behind: 1}, {Salvages: 7, Resync: all}}},
		"during an earlier one": {passes: []api.Passed{{Resync: all}}, ofPage: 7},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, append([]api.Passed{{Changes: stored("kept", "lost")}}, c.passes...)...)
			f.pages = []api.Resynced{{Files: stored("kept"), Salvages: c.ofPage}}
			f.mustPost("ink/kept", "ink/lost", "ink/", "ink/kept")
			f.passes, f.pages = append(f.passes, api.Passed{Salvages: 7}, api.Passed{Salvages: 7, Resync: all}), []api.Resynced{{}}
			f.mustPost("ink/", "ink/kept deleted 101")
		})
	}
}

func TestAForgottenDeleteFromBeforeASalvageIsNotPosted(t *testing.T) {
	start := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC) // of each run's fake time
	forgotten := func(key string, at time.Time) api.FileChange {
		return api.FileChange{Bucket: 1, Key: key, State: api.FileDeleted, Sequencer: "201", Time: at}
	}
	changes := []api.FileChange{forgotten("lost", start), deleted("deleted")}
	for name, passes := range map[string][]api.Passed{
		"the pass tells of it":     {{Salvages: 7, Changes: changes}},
		"it comes during the pass": {{Changes: changes}},
		"an old owner is late":     {{Salvages: 7}, {Salvages: 7}, {Salvages: 7, Changes: changes}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, append([]api.Passed{{Changes: stored("lost")}}, passes...)...)
			f.pages = []api.Resynced{{Salvages: 7}}
			f.mustPost("ink/lost", "ink/", "ink/deleted deleted 200")
			f.passes = append(f.passes, api.Passed{Changes: []api.FileChange{forgotten("lost", start), forgotten("later", start.Add(time.Hour))}},
				api.Passed{Resync: []api.KeyRange{{Bucket: 1, To: math.MaxUint64}}})
			f.mustPost("ink/", "ink/later deleted 201", "ink/")
		})
	}
	f := newFixture(t, api.Passed{Changes: changes})
	f.pages = []api.Resynced{{}}
	f.mustPost("ink/lost deleted 201", "ink/deleted deleted 200") // there has been no salvage
}

// A listing needs the controller, and a pass does not.
func TestAForgottenDeleteHoldsUpNoOtherEventWithoutTheControlPlane(t *testing.T) {
	forgotten := api.FileChange{Bucket: 1, Key: "gone", State: api.FileDeleted, Sequencer: "201"}
	f := newFixture(t, api.Passed{Changes: append(stored("saved"), forgotten)})
	f.unlisted = errors.New("there is no controller")
	if err := f.run(); err != nil {
		t.Fatal(err)
	}
	var broken error
	if !slices.Contains(f.taken, "ink/saved") {
		broken = errors.New("the save has no event after a minute")
	}
	known.Bug(t, broken)
}

// The feed tells neither when a salvage was nor of which routes, so a new state takes an old one for news.
func TestAnOldSalvageHidesNoLaterDelete(t *testing.T) {
	later := time.Date(2000, 1, 1, 1, 0, 0, 0, time.UTC) // than the run's fake time
	forgotten := api.FileChange{Bucket: 1, Key: "gone", State: api.FileDeleted, Sequencer: "201", Time: later}
	f := newFixture(t, api.Passed{Salvages: 7, Behind: 1, Changes: []api.FileChange{forgotten}})
	f.pages = []api.Resynced{{Salvages: 7}}
	if err := f.run(); err != nil {
		t.Fatal(err)
	}
	var broken error
	if !slices.Contains(f.taken, "ink/gone deleted 201") {
		broken = fmt.Errorf("the webhook has taken only %q", f.taken)
	}
	known.Bug(t, broken)
}

func TestAPassFromBeforeASalvageDoesNotEndIt(t *testing.T) {
	f := newFixture(t, api.Passed{Changes: stored("a", "b")},
		api.Passed{Changes: []api.FileChange{{Bucket: 1, Key: "a", State: api.FileDeleted, Sequencer: "201"}}},
		api.Passed{Salvages: 7, Resync: []api.KeyRange{{Bucket: 1, To: math.MaxUint64}}})
	f.pages = []api.Resynced{{Salvages: 7}}
	f.mustPost("ink/a", "ink/b", "ink/", "ink/")
}
