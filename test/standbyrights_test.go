package test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// handOverTo returns once all servers of the other site serve clients.
func (s *site) handOverTo(other *site, w standbyWorker) {
	other.awaitCurrent()
	_, err := askStandby[any](s.t.Context(), "switch", "--from", s.File, "--to", other.File)
	must(s.t, err)
	w.awaitEnd()
	for _, server := range other.serversBut() {
		other.eventually(func() error {
			_, err := other.user(server).sdk.ListBuckets(s.t.Context(), nil)
			return err
		})
	}
}

func TestOnlyTheRootActsAsAWorkerAndOnlyAWorkerSeesItsBucket(t *testing.T) {
	share(t)
	ctx := t.Context()
	east, west := startSites(t, smallSite(), smallSite())
	root := east.user("s1")
	must(t, errors.Join(root.createBucket("ink"), root.put("ink", "file", []byte("text"))))
	admin := east.team("admin", "--admin")
	pretender, err := remote.New(admin.Cluster)
	must(t, err)
	pretender.Worker = true
	passed, err := pretender.Pass(ctx, api.Pass{})
	must(t, err)
	worker := west.startWorker(east)
	west.awaitCurrent()

	link, err := s3.NewPresignClient(west.user("s1").sdk).PresignGetObject(ctx,
		&s3.GetObjectInput{Bucket: aws.String("ink"), Key: aws.String("file")})
	must(t, err)
	download, err := http.NewRequestWithContext(ctx, link.Method, link.URL, http.NoBody)
	must(t, err)
	download.Header.Set(extension.WorkerHeader, "true")
	if _, answer := send(download); !strings.Contains(answer, extension.StandbyCode) {
		t.Errorf("the standby answers the root's link, with the workers' header added, by %q", answer)
	}
	routed, _ := west.routedUser()
	wantCode(t, "the Go client's read", extension.StandbyCode, routed.expect("ink", "file", []byte("text")))
	wantCode(t, "the Go client's write", extension.StandbyCode, routed.put("ink", "file", nil))

	east.handOverTo(west, worker)
	west.handOverTo(east, east.startWorker(west))
	_, err = pretender.Original(ctx, remote.OriginalOf{Bucket: "ink", Key: "file"})
	same(t, "the status of a key's read of an original", remote.StatusOf(err), http.StatusForbidden)
	for _, c := range []*cluster{admin, east.team("reader", "--read-all")} {
		_, err = c.user("s1").sdk.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: aws.String(config.StandbyBucket)})
		wantCode(t, "a listing of the workers' bucket", "AccessDenied", err)
	}
	own, err := east.operator.Config()
	must(t, err)
	hidden := own.BucketNamed(config.StandbyBucket).ID
	_, err = pretender.Resync(ctx, api.Resync{Range: api.KeyRange{Bucket: hidden, To: 1<<64 - 1}})
	same(t, "the status of a resync of the workers' bucket", remote.StatusOf(err), http.StatusForbidden)

	// The logs have the workers' saves before this write.
	must(t, root.put("ink", "last", nil))
	east.eventually(func() error {
		passed, err = pretender.Pass(ctx, api.Pass{Checkpoint: passed.Checkpoint})
		must(t, err)
		isHidden := func(c api.FileChange) bool { return c.Bucket == hidden }
		if passed.Created[hidden] != "" || slices.ContainsFunc(passed.Changes, isHidden) {
			t.Fatalf("a client's pass names the buckets %v and the changes %+v", passed.Created, passed.Changes)
		}
		if !slices.ContainsFunc(passed.Changes, func(c api.FileChange) bool { return c.Key == "last" }) {
			return errors.New("no pass has had the last write")
		}
		return nil
	})
}
