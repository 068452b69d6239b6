package test

import (
	"bufio"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"baton.example/baton/internal/ops/events"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// webhook keeps the event with the highest sequencer of each file, as an app would.
type webhook struct {
	*httptest.Server
	state   string
	failing atomic.Bool
	refused atomic.Int64

	mu     sync.Mutex
	latest map[string]events.Record // by BUCKET/KEY
}

func newWebhook(t *testing.T) *webhook {
	h := &webhook{state: t.TempDir(), latest: map[string]events.Record{}}
	h.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var message events.Message
		if err := json.NewDecoder(r.Body).Decode(&message); err != nil || h.failing.Load() {
			h.refused.Add(1)
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, e := range message.Records {
			key, _ := url.QueryUnescape(e.S3.Object.Key) // a wrong one shows as a missing file
			path := e.S3.Bucket.Name + "/" + key
			if e.S3.Object.Sequencer >= h.latest[path].S3.Object.Sequencer {
				h.latest[path] = e
			}
		}
	}))
	t.Cleanup(h.Close)
	return h
}

// shows returns a check that the webhook knows exactly these files, each by its ETag or else its event's name.
func (h *webhook) shows(want map[string]string) func() error {
	return func() error {
		h.mu.Lock()
		defer h.mu.Unlock()
		got := map[string]string{}
		for path, e := range h.latest {
			got[path] = e.Name
			if e.Name == events.Created {
				got[path] = e.S3.Object.ETag
			}
		}
		if !maps.Equal(got, want) {
			return fmt.Errorf("the webhook knows %v, want %v", got, want)
		}
		return nil
	}
}

// follower is a running baton events.
type follower struct {
	*exec.Cmd
	ended chan string // its last line
}

// postEvents returns once the command follows the changes.
func (c *cluster) postEvents(h *webhook, flags ...string) follower {
	c.t.Helper()
	described, err := json.Marshal(local.Cluster{AccessKey: c.AccessKey, SecretKey: c.SecretKey, Servers: c.Servers}) // all that an app has
	must(c.t, err)
	args := []string{"events", "--cluster", tempFile(c.t, described), "--webhook", h.URL, "--state", h.state}
	f := follower{exec.CommandContext(c.t.Context(), binary, append(args, flags...)...), make(chan string, 1)}
	log, err := f.StderrPipe()
	must(c.t, err)
	must(c.t, f.Start())
	following := make(chan struct{})
	go func() {
		var last string
		for lines := bufio.NewScanner(log); lines.Scan(); {
			if last = lines.Text(); strings.Contains(last, "following the changes") {
				close(following)
			}
		}
		f.ended <- fmt.Sprint(f.Wait(), ": ", last)
	}()
	select {
	case <-following:
	case last := <-f.ended:
		c.t.Fatalf("baton events ended with %s", last)
	}
	return f
}

func (f follower) kill(t *testing.T) {
	must(t, f.Process.Kill())
	<-f.ended
}

func etagOfText(text string) string { return fmt.Sprintf("%x", md5.Sum([]byte(text))) }

func TestEventsMissNothingThroughFaults(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4})
	must(t, c.user("s1").createBucket("ink"))
	must(t, c.user("s1").put("ink", "earlier", nil))
	victim := c.owners("ink")[0]
	u, hook, want := c.user(c.serversBut(victim)[0]), newWebhook(t), map[string]string{}
	change := func(step string) {
		for _, key := range []string{step + "/a b+é", step + "/gone", "busy"} {
			must(t, u.put("ink", key, []byte(step)))
			want["ink/"+key] = etagOfText(step)
		}
		must(t, u.delete("ink", step+"/gone"))
		want["ink/"+step+"/gone"] = events.Removed
	}
	f := c.postEvents(hook)
	change("calm")
	c.eventually(hook.shows(want))

	must(t, u.delete("ink", "earlier")) // it has had no event so far, but a move may repeat recent writes
	want["ink/earlier"] = events.Removed
	hook.failing.Store(true)
	change("refused")
	c.eventually(func() error {
		if hook.refused.Load() < 2 {
			return fmt.Errorf("the webhook has refused %d posts", hook.refused.Load())
		}
		return nil
	})
	f.kill(t)
	hook.failing.Store(false)
	change("stopped")
	c.move(api.Move{Bucket: "ink"})
	c.awaitComplete()
	change("moved")
	c.postEvents(hook)
	c.eventually(hook.shows(want))

	c.kill(victim)
	change("outage")
	c.eventually(hook.shows(want))
	c.wipe(victim)
	c.restart(victim)
	c.awaitComplete()
	c.kill(c.controls()...)
	change("no controller")
	c.eventually(hook.shows(want))
}

func TestEventsShowAKeyOnlyItsOwnFiles(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, etag := c.user("s1"), etagOfText("")
	must(t, u.createBucket("ink"))
	must(t, u.createBucket("other"))
	must(t, u.put("ink", "ann/earlier", nil))
	ann := c.team("ann", "--read", "ink", "--prefix", "ann/")
	anns, roots, others := newWebhook(t), newWebhook(t), newWebhook(t)
	ofAnn, ofOther := ann.postEvents(anns, "--existing"), c.postEvents(others, "--bucket", "other")
	c.postEvents(roots)
	must(t, u.createBucket("new"))
	must(t, u.enableVersioning("new"))
	all := map[string]string{}
	for _, path := range []string{"other/ann/a", "ink/bob/a", "new/ann/a", "ink/ann/a"} {
		bucket, key, _ := strings.Cut(path, "/")
		must(t, u.put(bucket, key, nil))
		all[path] = etag
	}
	c.eventually(roots.shows(all))
	c.eventually(anns.shows(map[string]string{"ink/": events.Resync, "ink/ann/earlier": etag, "ink/ann/a": etag}))

	for call, body := range map[string]string{
		"?baton-changes":  `{"bucket": "other"}`,
		"?baton-changes=": `{"prefix": "bob/"}`,
		"?baton-resync":   `{"range": {"bucket": 2, "from": "0", "to": "18446744073709551615"}}`,
	} {
		_, answer := send(ann.signed("s2", http.MethodPost, call, strings.NewReader(body)))
		if !strings.Contains(answer, "AccessDenied") {
			t.Errorf("%s %s gets %s", call, body, answer)
		}
	}

	must(t, u.delete("new", "ann/a"))
	must(t, u.delete("other", "ann/a"))
	must(t, u.deleteBucket("other"))
	all["new/ann/a"], all["other/ann/a"] = events.Marked, events.Removed
	all["other/"] = events.Resync // a deleted bucket's last deletes may have gone unseen
	c.eventually(roots.shows(all))
	if last := <-ofOther.ended; !strings.Contains(last, "the bucket other has been deleted") {
		t.Errorf("the follower of a deleted bucket ends with %s", last)
	}
	must(t, others.shows(map[string]string{"other/": events.Resync, "other/ann/a": events.Removed})())
	c.revoke(ann)
	if last := <-ofAnn.ended; !strings.Contains(last, "403") {
		t.Errorf("the follower with a revoked key ends with %s", last)
	}
}
