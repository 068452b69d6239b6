package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/ops/standby"
)

func TestAStandbyPutsBackOldVersionsBeneathTheNewerOnes(t *testing.T) {
	share(t)
	east, west := startSites(t, local.Options{Servers: 3}, local.Options{Servers: 3})
	u, bodies := east.user("s1"), [][]byte{[]byte("newest"), content(1, 30_000), content(2, minPart+10), []byte("small")}
	must(t, errors.Join(u.createBucket("ink"), u.enableVersioning("ink"), u.put("ink", "draft", bodies[3])))
	up, err := u.sendParts("ink", "draft", bodies[2][:minPart], bodies[2][minPart:])
	must(t, err)
	must(t, errors.Join(u.complete(up), u.put("ink", "draft", bodies[1]), u.put("ink", "draft", bodies[0])))
	ids, err := u.versions("ink")
	must(t, err)
	worker := west.startWorker(east)
	west.awaitCurrent()
	worker.signal(syscall.SIGTERM)
	worker.awaitEnd()

	for _, id := range ids[1:] {
		must(t, u.removeVersion("ink", "draft", id))
	}
	_, err = askStandby[any](t.Context(), "promote", "--to", west.File, "--accept-loss")
	must(t, err)
	_, err = askStandby[standby.Stranded](t.Context(), "rejoin", "--from", west.File, "--to", east.File)
	must(t, err)
	east.startWorker(west)
	east.awaitCurrent()
	_, err = askStandby[any](t.Context(), "switch", "--from", west.File, "--to", east.File)
	must(t, err)

	u = east.user("s2")
	east.eventually(func() error {
		if got, err := u.versions("ink"); err != nil || !slices.Equal(got, ids) {
			return errors.Join(err, fmt.Errorf("the versions are %q, want %q", got, ids))
		}
		return nil
	})
	for i, id := range ids {
		must(t, u.expectVersion("ink", "draft", id, bodies[i]))
	}
	for i, id := range ids[:len(ids)-1] {
		must(t, errors.Join(u.removeVersion("ink", "draft", id), u.expect("ink", "draft", bodies[i+1])))
	}
}

func TestAnUploadThatASwitchHasEndedIsAbortedAtTheOldSite(t *testing.T) {
	share(t)
	east, west := startSites(t, local.Options{Servers: 3}, local.Options{Servers: 3})
	u := east.user("s1")
	must(t, u.createBucket("ink"))
	_, err := u.sendParts("ink", "a b+é", []byte("part"))
	must(t, err)
	west.startWorker(east)
	west.awaitCurrent()
	_, err = askStandby[any](t.Context(), "switch", "--from", east.File, "--to", west.File)
	must(t, err)
	east.startWorker(west)
	east.eventually(func() error {
		answer, err := east.inside.Do(t.Context(), remote.Call{Method: http.MethodGet, Bucket: "ink", Query: url.Values{"uploads": {""}}})
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if body, err := io.ReadAll(answer.Body); err != nil || bytes.Contains(body, []byte("<Upload>")) {
			return errors.Join(err, fmt.Errorf("the standby lists %s", body))
		}
		return nil
	})
}
