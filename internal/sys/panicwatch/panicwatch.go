// Package panicwatch finds a panic that has hung its process instead of ending it.
//
// A panic leaves held any lock whose release is not deferred. If a deferred call then needs that lock, the panic never
// ends and prints nothing. If net/http recovers from it, the next user of that lock hangs. Go has no hook at the start
// of a panic, so this looks at the goroutines' stacks.
package panicwatch

import (
	"bytes"
	"fmt"
	"net/http"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"time"
)

const (
	lookEvery = 10 * time.Second
	// A goroutine hangs if it has the same stack in hungLooks looks in a row. Counting looks makes a pause no hang.
	hungLooks = 3
	// mostText bounds a dump of all stacks.
	mostText = 64 << 20
)

// Watch is ready for use. Its Handler is safe for concurrent use.
type Watch struct {
	// wary is how many more looks will suspect every lock, after a handler's panic.
	wary atomic.Int32
	// looks counts those in a row that have found each suspect.
	looks map[string]int
}

// Run calls exit with a hung goroutine's stack. Otherwise it never returns.
func (w *Watch) Run(exit func(error)) {
	for {
		time.Sleep(lookEvery)
		if hung := w.look(); hung != "" {
			exit(fmt.Errorf("a panic has left a lock held: goroutine %s", hung))
			return
		}
	}
}

// Handler tells the Watch of the panics that net/http recovers from.
func (w *Watch) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, r *http.Request) {
		returned := false
		defer func() {
			if !returned {
				w.wary.Store(4 * hungLooks)
			}
		}()
		next.ServeHTTP(response, r)
		returned = true
	})
}

func (w *Watch) look() (hung string) {
	wary, looks := w.wary.Load() > 0, map[string]int{}
	if wary {
		w.wary.Add(-1)
	}
	if wary || someonePanics() {
		for header, stack := range allStacks() {
			id, state, _ := strings.Cut(header, " ")
			if !strings.Contains(stack, "\npanic(") && (!wary || !strings.Contains(state, "Mutex.")) {
				continue
			}
			suspect := id + "\n" + stack
			looks[suspect] = w.looks[suspect] + 1
			if looks[suspect] >= hungLooks {
				hung = suspect
			}
		}
	}
	w.looks = looks
	return hung
}

// someonePanics goes by a profile, which does not stop the program as a dump does.
func someonePanics() bool {
	var profile bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // a Buffer takes everything
	return bytes.Contains(profile.Bytes(), []byte("\truntime.gopanic+"))
}

// allStacks returns each goroutine's by its header, such as "7 [running]:".
func allStacks() map[string]string {
	text, stacks := make([]byte, mostText), map[string]string{}
	for dump := range strings.SplitSeq(string(text[:runtime.Stack(text, true)]), "\n\n") {
		header, stack, _ := strings.Cut(strings.TrimPrefix(dump, "goroutine "), "\n")
		stacks[header] = stack
	}
	return stacks
}
