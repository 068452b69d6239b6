package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
)

func TestAStateIsRefusedAtTheOtherSiteThoughThatHasNoBucket(t *testing.T) {
	v := newMove(t, "a")
	v.run("1 copied, 0 unchanged, 0 deleted")
	promoted := newBaton()
	promoted.meddle = func(_ *http.Request, serve func() *http.Response) *http.Response {
		answer := serve()
		answer.Header.Set(extension.TwinHeader, fmt.Sprintf("%p", v.to))
		return answer
	}
	m := &Mirror{From: clientOf(t, v.from), To: clientOf(t, promoted), State: v.state}
	if _, err := m.Run(t.Context()); !errors.Is(err, errOtherCluster) || len(promoted.buckets) > 0 {
		t.Errorf("the run ends with %v, and the site has %d buckets", err, len(promoted.buckets))
	}
}

func TestASeaweedBucketWhoseVersionsCannotBeListedFailsTheRun(t *testing.T) {
	v := newMove(t, "a")
	server := "AmazonS3"
	v.from.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		answer := serve()
		if query := r.URL.Query(); query.Has("versions") || query.Has("versioning") {
			answer = refusal(http.StatusForbidden, "AccessDenied")
		}
		answer.Header.Set("Server", server)
		return answer
	}
	v.run("1 copied, 0 unchanged, 0 deleted")
	server = "SeaweedFS 30GB 4.00"
	v.run("0 copied, 1 unchanged, 0 deleted, not ")
	v.run("0 copied, 1 unchanged, 0 deleted", acceptingLoss)
}

func TestALostFileKeepsItsChecksum(t *testing.T) {
	const name, sum = "X-Amz-Checksum-Crc32", "6Le+Qw=="
	v := newMove(t, "a")
	v.run("1 copied, 0 unchanged, 0 deleted")
	var written string
	v.to.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		switch {
		case isDownload(r):
			return refusal(http.StatusInternalServerError, "DataLost")
		case r.URL.Query().Has("versioning"):
			return answerOf(http.StatusOK, versioningOff)
		case isWrite(r):
			written = r.Header.Get(name)
		}
		answer := serve()
		if r.Header.Get("X-Amz-Checksum-Mode") == "ENABLED" {
			answer.Header.Set(name, sum)
		}
		return answer
	}
	m := &Mirror{From: clientOf(t, v.from), To: clientOf(t, v.to), State: v.state}
	r, err := m.RestoreLost(t.Context(), []api.File{{Bucket: bucket, Key: "a"}})
	if err != nil || r.Copied != 1 || written != sum {
		t.Errorf("the run ends with %+v and %v, and has written the checksum %q", r, err, written)
	}
}
