package test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

// placeInOrder is what a client sees of a key's last write.
type placeInOrder struct {
	ofPut, ofHead, sequencer string
	date                     int64
}

func (s *site) saveInOrder(text string) placeInOrder {
	s.t.Helper()
	ctx := s.t.Context()
	store, err := remote.New(s.Cluster)
	must(s.t, err)
	follow := api.Pass{Follow: api.Follow{Bucket: "ink"}, FromNow: true}
	passed, err := store.Pass(ctx, follow)
	must(s.t, err)
	put, err := store.Ask(ctx, remote.Call{Method: http.MethodPut, Bucket: "ink", Key: "k", Body: strings.NewReader(text)})
	must(s.t, err)
	file, err := store.Head(ctx, "ink", "k")
	must(s.t, err)
	for len(passed.Changes) == 0 {
		follow.Checkpoint = passed.Checkpoint
		passed, err = store.Pass(ctx, follow)
		must(s.t, err)
	}
	return placeInOrder{
		put.Get(extension.VersionHeader), file.Header.Get(extension.VersionHeader), passed.Changes[0].Sequencer, file.Modified,
	}
}

func (s *site) putSetting(bucket, key, param, document string) error {
	store, err := remote.New(s.Cluster)
	must(s.t, err)
	call := remote.Call{Method: http.MethodPut, Bucket: bucket, Key: key, Query: url.Values{param: {""}}, Body: strings.NewReader(document)}
	_, err = store.Ask(s.t.Context(), call)
	return err
}

func TestAKeysOrderAndTheWayBackOutlastASiteThatIsBehind(t *testing.T) {
	share(t)
	behind := func(p *local.Process) {
		if p.Endpoint != "" {
			p.Command = append(slices.Clone(p.Command), "--clock-offset=-10m")
		}
	}
	east, west := startSites(t, local.Options{Servers: 3}, local.Options{Servers: 3, Adjust: behind})
	must(t, east.user("s1").createBucket("ink"))
	must(t, east.user("s1").createBucket("pad"))
	must(t, east.user("s1").put("pad", "retagged", []byte("first")))
	for i := range 7 { // each takes a window, which the standby will not have
		mode := fmt.Sprintf("<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", []string{"Enabled", "Suspended"}[i%2])
		east.eventually(func() error { return east.putSetting("ink", "", "versioning", mode) })
	}
	last := east.saveInOrder("first")
	expectLater := func(next placeInOrder) {
		t.Helper()
		if next.ofPut <= last.ofPut || next.ofHead != next.ofPut || next.sequencer <= last.sequencer || next.date < last.date {
			t.Errorf("%+v follows %+v", next, last)
		}
		last = next
	}
	west.startWorker(east)
	west.awaitCurrent()
	_, err := askStandby[any](t.Context(), "switch", "--from", east.File, "--to", west.File)
	must(t, err)
	expectLater(west.saveInOrder("second"))

	worker := east.startWorker(west)
	east.awaitCurrent()
	worker.signal(syscall.SIGTERM)
	worker.awaitEnd()
	expectLater(west.saveInOrder("stranded"))
	must(t, west.putSetting("pad", "retagged", "tagging", "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"))
	_, err = askStandby[any](t.Context(), "promote", "--to", east.File, "--accept-loss")
	must(t, err)
	_, err = askStandby[any](t.Context(), "rejoin", "--from", east.File, "--to", west.File)
	must(t, err)
	west.startWorker(east)
	west.awaitCurrent()
	west.expectFile("ink", "k", "second")
	expectLater(east.saveInOrder("third"))
}
