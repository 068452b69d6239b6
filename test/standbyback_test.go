package test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/ops/standby"
	"baton.example/baton/internal/proto/api"
)

func TestTheWayBackKeepsEachKindOfStrandedChange(t *testing.T) {
	share(t)
	east, west := startSites(t, local.Options{Servers: 3}, local.Options{Servers: 3})
	refused := func(why, command string, from, to *site) {
		t.Helper()
		out, err := exec.CommandContext(t.Context(), binary,
			"standby", command, "--from", from.File, "--to", to.File).CombinedOutput()
		if err == nil || !strings.Contains(string(out), why) {
			t.Fatalf("%s from %s to %s: %v: %s, want a refusal with %q", command, from.name, to.name, err, out, why)
		}
	}
	old := east.user("s1")
	for _, bucket := range []string{"plain", "versioned", "closed"} {
		must(t, old.createBucket(bucket))
		must(t, old.put(bucket, "gone", []byte("copied")))
	}
	must(t, old.enableVersioning("versioned"))
	leaked := ask[keyPair](east.cluster, "key", "create", "leaked", "--read-all")
	refused("the same cluster", "run", east, east)
	refused("of its own", "run", west, east)
	refused("neither of", "rejoin", west, east)
	refused("not a standby", "switch", east, west)
	worker := west.startWorker(east)
	west.awaitCurrent()
	worker.signal(syscall.SIGTERM)
	worker.awaitEnd()

	large := bytes.Repeat([]byte("in two parts "), 700_000)
	must(t, old.put("plain", "gone?deleted", large))
	must(t, old.put("plain", strings.Repeat("é", 512), nil))
	must(t, old.delete("plain", "gone"))
	must(t, old.delete("versioned", "gone"))
	must(t, old.delete("closed", "gone"))
	must(t, old.deleteBucket("closed"))
	first, err := old.putVersion("versioned", "draft", []byte("first"))
	must(t, err)
	must(t, old.put("versioned", "draft", []byte("second")))
	must(t, old.createBucket("late"))
	must(t, old.put("late", "file", []byte("late")))
	ask[any](east.cluster, "key", "revoke", leaked.AccessKey)

	_, err = askStandby[any](t.Context(), "promote", "--to", west.File, "--accept-loss")
	must(t, err)
	must(t, west.user("s1").put("closed", "new", []byte("saved after the promotion")))
	refused("baton standby rejoin", "run", west, east)
	must(t, west.user("s1").createBucket(standby.StrandedBucket))
	team := ask[keyPair](west.cluster, "key", "create", "team", "--write", standby.StrandedBucket)
	refused("granted to a key", "rejoin", west, east)
	ask[any](west.cluster, "key", "revoke", team.AccessKey)
	saved, err := askStandby[standby.Stranded](t.Context(), "rejoin", "--from", west.File, "--to", east.File)
	must(t, err)
	same(t, "revoked keys", fmt.Sprint(saved.Revoked), "["+leaked.AccessKey+"]")
	refused("without the last writes", "switch", east, west)
	for name, want := range map[string][]byte{
		"plain/gone??deleted": large, "plain/gone?deleted": {}, "versioned/gone?deleted": {},
		"versioned/draft": []byte("second"), "versioned/draft?versionId=" + first: []byte("first"),
		"late/file": []byte("late"), "closed/gone?deleted": {},
	} {
		must(t, west.user("s1").expect(saved.Bucket, saved.Prefix+name, want))
	}
	note, err := west.inside.Head(t.Context(), saved.Bucket, saved.Prefix+"closed/new?deleted")
	must(t, err)
	same(t, "whether a new save is named as deleted", note.Exists(), false)
	east.startWorker(west)
	east.awaitCurrent()
	for file, want := range map[string]bool{"plain/gone": true, "versioned/draft": false, "late/file": false} {
		bucket, key, _ := strings.Cut(file, "/")
		found, err := east.inside.Head(t.Context(), bucket, key)
		must(t, err)
		same(t, "whether the former primary has "+file, found.Exists(), want)
	}
}

func TestTheWayBackTakesNoLostFileForADelete(t *testing.T) {
	d := followTheSetUp(t)
	east, west := d.east, d.west
	goBack := east.snapshot()
	must(t, east.user("s1").put("ink", "added", []byte("new")))
	west.awaitCurrent()
	goBack()
	west.eventually(func() error {
		state, err := west.state()
		if err == nil && !slices.Contains(state.Kept, "ink/added") {
			return fmt.Errorf("the standby keeps %v", state.Kept)
		}
		return err
	})
	_, err := askStandby[any](t.Context(), "promote", "--to", west.File, "--accept-loss")
	must(t, err)
	saved, err := askStandby[standby.Stranded](t.Context(), "rejoin", "--from", west.File, "--to", east.File)
	must(t, err)
	same(t, "stranded files", saved.Files, 0)
}

func TestTheWayBackSavesBytesThatThePromotedSiteHasLost(t *testing.T) {
	share(t)
	east, west := startSites(t, local.Options{Servers: 3}, local.Options{Servers: 3})
	must(t, east.user("s1").createBucket("ink"))
	west.startWorker(east)
	body := content(1, 30_000)
	must(t, east.user("s1").put("ink", "rotten", body))
	west.awaitCurrent()
	_, err := askStandby[any](t.Context(), "promote", "--to", west.File, "--accept-loss")
	must(t, err)
	west.eventually(func() error {
		for _, server := range west.serversBut() {
			west.flipBit(server, body[1000:1032])
		}
		if lost := west.audit("--read").Lost; len(lost) != 1 {
			return fmt.Errorf("the audit finds %v lost", lost)
		}
		return nil
	})
	west.awaitLost(1)
	saved, err := askStandby[standby.Stranded](t.Context(), "rejoin", "--from", west.File, "--to", east.File)
	must(t, err)
	must(t, west.user("s1").expect(saved.Bucket, saved.Prefix+"ink/rotten", body))
}

func TestAWorkerDeletesOnlyTheBucketThatItMeans(t *testing.T) {
	d := followTheSetUp(t)
	must(t, d.east.user("s1").createBucket("again"))
	d.west.awaitCurrent()
	drop := remote.Call{Method: http.MethodDelete, Bucket: "again", Query: url.Values{api.BucketIDParam: {"1"}}}
	if _, err := d.west.inside.Ask(t.Context(), drop); !remote.HasCode(err, "NoSuchBucket") {
		t.Fatalf("a delete that names an earlier bucket's id ends with %v", err)
	}
}
