package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func deletionOfMany(prefix string, keys int) string {
	var objects strings.Builder
	for i := range keys {
		fmt.Fprintf(&objects, "<Object><Key>%s%d</Key></Object>", prefix, i)
	}
	return "<Delete>" + objects.String() + "</Delete>"
}

func TestABucketsBulkDeletesShareAPool(t *testing.T) {
	entered, release := make(chan struct{}, pooledKeys), make(chan struct{})
	f := start(t, func(f *fixture) {
		f.limits.Admission = 10 * time.Millisecond
		f.must(f.backend.CreateBucket(access.Caller{}, "others"))
		write := f.backend.write
		f.backend.write = func(w object.Write) (object.Staged, error) {
			if strings.HasPrefix(w.Key, "held") {
				entered <- struct{}{}
				<-release
			}
			return write(w)
		}
	})
	letGo := sync.OnceFunc(func() { close(release) })
	defer letGo()
	deletes := func(r reply, keys int) {
		t.Helper()
		if strings.Count(r.body, "<Deleted>") != keys {
			t.Fatalf("got %d %.200s, want %d keys deleted", r.status, r.body, keys)
		}
	}
	f.put("k99", "kept")
	var held []*socket
	for i := range pooledKeys / 2 / parallelDeletes {
		held = append(held, f.open(f.signed(http.MethodPost, "/files?delete", deletionOfMany(fmt.Sprint("held", i, "/"), parallelDeletes)), 0))
	}
	for range pooledKeys / 2 {
		<-entered
	}

	many := deletionOfMany("k", 100)
	if r := f.do(http.MethodPost, "/files?delete", many); r.status != http.StatusServiceUnavailable || r.code != "SlowDown" {
		t.Errorf("a call past the bucket's share got %d %s", r.status, r.code)
	}
	f.holds("k99", "kept")
	deletes(f.do(http.MethodPost, "/others?delete", many), 100)
	deletes(f.do(http.MethodPost, "/files?delete", deletionOfMany("k", fewKeys)), fewKeys)
	if r := f.do(http.MethodPost, "/files?delete&"+extension.ReserveParam, many); r.status != http.StatusOK {
		t.Errorf("a reservation behind deletes got %d %s", r.status, r.code)
	}

	letGo()
	for _, s := range held {
		deletes(s.reply(), parallelDeletes)
	}
	deletes(f.do(http.MethodPost, "/files?delete", many), 100)
	f.holds("k99", "")
}

func TestBulkLooksAndReservationsShareAPool(t *testing.T) {
	f := start(t, func(f *fixture) { f.limits.Admission = 10 * time.Millisecond })
	taken, err := f.server.Config.Handler.(*handler).pools.looks.keys.Await(t.Context(), bucket, pooledKeys/2)
	f.must(err)
	for _, want := range []string{"SlowDown", ""} {
		for _, target := range []string{"/files?delete", "/files?delete&" + extension.ReserveParam} {
			if r := f.do(http.MethodPost, target, deletionOfMany("k", 200)); r.code != want {
				t.Errorf("%s got %d %q, want %q", target, r.status, r.code, want)
			}
		}
		taken.Release()
	}
}

func TestAFanOutEndsWithItsRequestOrItsFirstFailure(t *testing.T) {
	for _, want := range []error{coord.ErrAbandoned, coord.ErrLate} {
		ctx, hangUp := context.WithCancel(t.Context())
		q := &request{Exchange: transport.Exchange{R: httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)}}
		var started atomic.Int32
		err := (&fanOut{q: q, batch: batch{keys: make([][]int, spec.MaxPageKeys)}, width: 1}).run(nil, func([]int) error {
			started.Add(1)
			if errors.Is(want, coord.ErrLate) {
				return want
			}
			hangUp()
			return nil
		})
		hangUp()
		if !errors.Is(err, want) || started.Load() != 1 {
			t.Errorf("got %v after %d keys, want %v after one", err, started.Load(), want)
		}
	}
}
