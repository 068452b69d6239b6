package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"testing"

	"baton.example/baton/internal/ops/local"
)

func TestTheLogNamesTheServersThatHeldARequestUp(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	must(t, c.user("s1").createBucket("bucket"))
	must(t, c.user("s1").put("bucket", "file", content(1, 10)))
	c.kill(c.controls()...) // with a controller, the two might be known to be down, and the call would not wait
	must(t, c.Pause("s2", "s3"))
	response, err := http.DefaultClient.Do(c.signed("s1", http.MethodGet, "bucket/file", nil))
	must(t, errors.Join(err, c.Resume("s2"), c.Resume("s3")))
	must(t, response.Body.Close())
	want := regexp.MustCompile(`request failed" request_id=` + response.Header.Get("X-Amz-Request-Id") +
		` operation=get bucket=bucket status=503 .*steps="[^"]*record \d.*waited_for="[^"]*s[23] \S+ reading records`)
	c.eventually(func() error {
		log, err := os.ReadFile(c.Process("s1").Log)
		must(t, err)
		if !want.Match(log) {
			return fmt.Errorf("the log ends with %s", log[max(0, len(log)-2000):])
		}
		t.Logf("%s", want.Find(log))
		return nil
	})
}
