//go:build faults && known

package test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/local"
)

func TestARestoredFileThatNeverStoppedChangingKeepsItsETag(t *testing.T) {
	u, _ := restoreAFileThatNeverStopsChanging(t)
	head, err := u.sdk.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("designs"), Key: new("autosaved")})
	must(t, err)
	if !strings.HasSuffix(*head.ETag, `-1"`) {
		err = fmt.Errorf("a file of one part has come back with the ETag %s", *head.ETag)
	}
	known.Bug(t, err)
}

func TestADeleteOfNothingIsNoEvent(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, hook := c.user("s1"), newWebhook(t)
	must(t, u.createBucket("ink"))
	f := c.postEvents(hook)
	defer f.kill(t)
	must(t, errors.Join(u.delete("ink", "never"), u.put("ink", "later", nil)))
	c.eventually(func() error {
		hook.mu.Lock()
		defer hook.mu.Unlock()
		if len(hook.latest) < 2 {
			return fmt.Errorf("the webhook knows %v: if only the save comes, the bug has gone", hook.latest)
		}
		return nil
	})
	known.Bug(t, hook.shows(map[string]string{"ink/later": etagOfText("")})())
}
