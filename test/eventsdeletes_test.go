package test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/events"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// announce saves a file, and waits until the webhook knows exactly that and some others.
func (c *cluster) announce(u user, hook *webhook, key string, want map[string]string) {
	c.t.Helper()
	must(c.t, u.put("ink", key, []byte(key)))
	want["ink/"+key] = etagOfText(key)
	c.eventually(hook.shows(want))
}

func TestEventsPostNoDeleteForAFileThatASalvageHasLost(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6})
	must(t, c.user("s1").createBucket("ink"))
	dead := c.owners("ink")
	u, hook, want := c.user(c.serversBut(dead...)[0]), newWebhook(t), map[string]string{}
	c.postEvents(hook)
	c.announce(u, hook, "lost", want)
	c.kill(dead...)
	c.eventually(func() error {
		if problem := c.tries("salvage --accept-data-loss " + strings.Join(dead, " ")); problem != "" {
			return errors.New(problem)
		}
		return nil
	})
	want["ink/"] = events.Resync
	c.eventually(hook.shows(want))
	c.announce(u, hook, "later", want) // by then the listing has ended
}

func TestEventsPostNoDeleteForAnUploadThatWasGivenUp(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4})
	u, hook := c.user("s1"), newWebhook(t)
	must(t, errors.Join(u.createBucket("ink"), u.enableVersioning("ink")))
	c.postEvents(hook).kill(t)
	for i := range 20 {
		key := fmt.Sprint("given-up", i)
		must(t, c.sendRaw("s1", http.MethodPut, "ink/"+key, []byte("x")).Close())
		time.Sleep(100 * time.Millisecond) // a read would otherwise come first, and find no promise to pass
		_ = u.expect("ink", key, nil)
	}
	c.move(api.Move{Bucket: "ink"})
	c.awaitComplete()
	c.postEvents(hook)
	must(t, u.put("ink", "later", nil))
	c.eventually(func() error {
		if hook.nameOf("ink/later") == "" {
			return errors.New("the last file has had no event")
		}
		return nil
	})
	for i := range 20 {
		if path := fmt.Sprint("ink/given-up", i); hook.nameOf(path) == events.Removed {
			t.Errorf("%s, which nobody has deleted, is posted as deleted", path)
		}
	}
}

func (h *webhook) nameOf(path string) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.latest[path].Name
}

// The new site's follower has a state of its own, which cannot know what the old site's has posted.
func TestADeleteThatIsPostedAgainAfterASwitchHidesNoFile(t *testing.T) {
	share(t)
	east, west := startSites(t, smallSite(), smallSite())
	u, hook, want := east.user("s1"), newWebhook(t), map[string]string{}
	must(t, u.createBucket("ink"))
	worker, old := west.startWorker(east), east.postEvents(hook)
	for _, key := range []string{"gone", "back", "back later"} {
		east.announce(u, hook, key, want)
		west.awaitCurrent()
		must(t, u.delete("ink", key))
		want["ink/"+key] = events.Removed
		west.awaitCurrent()
	}
	east.announce(u, hook, "back", want)
	old.kill(t)
	east.handOverTo(west, worker)
	hook.state, want["ink/"] = t.TempDir(), events.Resync
	west.postEvents(hook, "--existing")
	west.eventually(hook.shows(want))
	west.announce(west.user("s1"), hook, "back later", want)
}
