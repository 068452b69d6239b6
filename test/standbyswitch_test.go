package test

import (
	"path"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/local"
)

// switchUnderLoad hands over while clients call both sites.
func (l *scribes) switchUnderLoad(from, to *site) {
	l.t.Helper()
	began := time.Now()
	stop := l.start(from, to)
	l.await(30)
	to.awaitCurrent()
	ordered := time.Now()
	_, err := askStandby[any](l.t.Context(), "switch", "--from", from.File, "--to", to.File)
	must(l.t, err)
	to.logf("switched to %s in %.1f s", to.name, time.Since(ordered).Seconds())
	for _, u := range l.users[from] {
		if u.put("ink", "too late", nil) == nil {
			l.t.Errorf("%s takes a write after the switch", from.name)
		}
	}
	l.await(30)
	stop()
	l.expectAt(to, time.Now())

	var lastAtOld time.Time
	firstAtNew := time.Now()
	for _, f := range l.files {
		for _, w := range f.entries {
			switch {
			case w.acknowledged.Before(began):
			case w.at == from && w.began.After(lastAtOld):
				lastAtOld = w.began
			case w.at == to && w.acknowledged.Before(firstAtNew):
				firstAtNew = w.acknowledged
			}
		}
	}
	if lastAtOld.After(firstAtNew) {
		l.t.Errorf("%s took a write that began at %v, and %s took one by %v", from.name, lastAtOld, to.name, firstAtNew)
	}
}

// acceptLoss has each key begin anew with what a promoted site holds. It returns the ETags of the files that were
// certainly at the old site, and are not at the new.
func (l *scribes) acceptLoss(h holdings) (stranded map[history.Key]string) {
	stranded = map[history.Key]string{}
	for key, f := range l.files {
		last := f.entries[len(f.entries)-1]
		if !last.acknowledged.IsZero() && last.etag != "" && last.etag != h.etags[key] {
			stranded[key] = last.etag
		}
		f.beginWith(h.etags[key])
	}
	return stranded
}

func TestALoadRunsThroughASwitchAPromotionAndTheWayBack(t *testing.T) {
	shareEarly(t)
	skewed := local.Options{Servers: 3, Skew: storm.Skew}
	east, west := startSites(t, skewed, skewed)
	l := newScribes(east, west)

	// A planned switch, with a server down at each site. One worker sleeps through all that follows.
	stop := l.start(east)
	sleeper := west.startWorker(east)
	west.awaitCurrent()
	l.await(50)
	sleeper.signal(syscall.SIGSTOP)
	worker := west.startWorker(east)
	east.kill("s1")
	west.kill("s2")
	stop()
	l.switchUnderLoad(east, west)
	worker.awaitEnd()
	east.restart("s1")
	west.restart("s2")

	// West is cut off, takes more writes, and then fails altogether.
	stop = l.start(west)
	finish := l.watch(east)
	worker = east.startWorker(west)
	l.await(50)
	finish()
	west.isCut.Store(true)
	l.await(100)
	west.kill(west.everyone()...)
	stop()
	member := east.controller()
	east.kill(member)
	promoted, err := askStandby[standbyState](t.Context(), "promote", "--to", east.File, "--accept-loss")
	must(t, err)
	stranded := l.acceptLoss(l.expectAt(east, promoted.Resolved))
	if promoted.Resolved.IsZero() || len(stranded) == 0 {
		t.Fatalf("the promotion has resolved %v, and strands %d files", promoted.Resolved, len(stranded))
	}
	stop = l.start(east)
	east.restart(member)
	l.await(100)

	// The way back.
	west.restart(west.everyone()...)
	west.isCut.Store(false)
	worker.awaitEnd()
	saved, err := askStandby[struct{ Bucket, Prefix string }](t.Context(), "rejoin", "--from", east.File, "--to", west.File)
	must(t, err)
	east.logf("west has rejoined, with %d files that were certainly stranded", len(stranded))
	finish = l.watch(west)
	sleeper.signal(syscall.SIGCONT)
	west.startWorker(east)
	west.kill("s3")
	l.await(50)
	west.restart("s3")
	finish()
	stop()
	l.switchUnderLoad(east, west)
	root := west.user("s1")
	for key, want := range stranded {
		got, err := root.digestOf(history.Key{Bucket: saved.Bucket, Name: path.Join(saved.Prefix, key.String())})
		if err != nil || got != want {
			t.Errorf("the stranded %s was kept as %q, want %q: %v", key, got, want, err)
		}
	}
	east.startWorker(west)
	expectEqual(west, east)
}
