package test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/url"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
)

func (s *site) hasOpenUpload(bucket string) bool {
	call := remote.Call{Method: http.MethodGet, Bucket: bucket, Query: url.Values{"uploads": {""}}}
	answer, err := s.inside.Do(s.t.Context(), call)
	must(s.t, err)
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	must(s.t, err)
	return bytes.Contains(body, []byte("<Upload>"))
}

func TestAPromotionEndsTheUploadsOfAKilledWorker(t *testing.T) {
	for _, command := range []string{"promote", "switch"} {
		t.Run(command, func(t *testing.T) {
			share(t)
			east, west := startSites(t, local.Options{Servers: 3}, local.Options{Servers: 3})
			must(t, east.user("s1").createBucket("ink"))
			west.startWorker(east)
			west.awaitCurrent()
			_, err := west.inside.Begin(t.Context(), remote.Write{Bucket: "ink", Key: "large"}) // as a worker leaves it
			must(t, err)
			flags := map[string]string{"promote": "--accept-loss", "switch": "--from=" + east.File}
			_, err = askStandby[any](t.Context(), command, "--to", west.File, flags[command])
			must(t, err)
			if west.hasOpenUpload("ink") {
				t.Error("the new primary has an upload that no client has begun")
			}
		})
	}
}

func TestAPromotionThatTakesBackADemotionKeepsClientsUploads(t *testing.T) {
	share(t)
	east, west := startSites(t, local.Options{Servers: 3}, local.Options{Servers: 3})
	u := east.user("s1")
	must(t, u.createBucket("ink"))
	up, err := u.sendParts("ink", "draft", []byte("part"))
	own, ownErr := east.operator.Config()
	other, otherErr := west.operator.Config()
	must(t, errors.Join(err, ownErr, otherErr))
	must(t, east.operator.Demote(own, other))
	_, err = askStandby[any](t.Context(), "promote", "--to", east.File, "--accept-loss")
	must(t, err)
	east.eventually(func() error { return u.complete(up) })
}
