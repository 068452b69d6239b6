package panicwatch

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func awaitHang(t *testing.T, w *Watch, in string) {
	t.Helper()
	for range 6000 {
		if strings.Contains(w.look(), in) {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Errorf("no hang is found in %s", in)
}

func lockAndUnlock(mu *sync.Mutex) {
	mu.Lock()
	defer mu.Unlock()
}

func TestAPanicThatWaitsForItsOwnLockIsFound(t *testing.T) {
	var mu sync.Mutex
	var ended sync.WaitGroup
	mu.Lock()
	ended.Go(func() {
		defer func() { _ = recover() }()
		defer lockAndUnlock(&mu)
		panic("a broken invariant")
	})
	awaitHang(t, new(Watch), "lockAndUnlock")
	mu.Unlock()
	ended.Wait()
}

func TestALockIsSuspectedOnlyAfterAHandlersPanic(t *testing.T) {
	var mu sync.Mutex
	var ended sync.WaitGroup
	mu.Lock()
	ended.Go(func() { lockAndUnlock(&mu) })
	w := new(Watch)
	w.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(nil, nil)
	for range 2 * hungLooks {
		if hung := w.look(); hung != "" {
			t.Fatalf("with no panic, this counts as hung: %s", hung)
		}
	}
	for !strings.Contains(strings.Join(slices.Collect(maps.Keys(allStacks())), ""), "Mutex.") {
		time.Sleep(time.Millisecond)
	}
	func() {
		defer func() { _ = recover() }() // as net/http does
		w.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") })).ServeHTTP(nil, nil)
	}()
	awaitHang(t, w, "lockAndUnlock")
	mu.Unlock()
	ended.Wait()
}
