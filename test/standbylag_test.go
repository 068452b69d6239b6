package test

import (
	"syscall"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// smallSite has the fewest servers that a cluster can have.
func smallSite() local.Options { return local.Options{Servers: 3} }

// restlessSite has skewed clocks, room for moves, and floors that rise every few seconds.
func restlessSite() local.Options {
	return local.Options{Servers: 4, Skew: storm.Skew, Settings: forgetful().Settings}
}

// underWatch runs faults while west follows east under load, and judges every resolved time that west reports.
// At first the feed flows while the copies are held back.
func underWatch(t *testing.T, ofEast, ofWest local.Options, faults func(east, west *site, l *scribes, w standbyWorker)) {
	share(t)
	east, west := startSites(t, ofEast, ofWest)
	l := newScribes(east, west)
	stop := l.start(east)
	l.await(50) // for the first copy to find
	finish := l.watch(west)
	east.heldCalls.Store(new(extension.CopyParam))
	w := west.startWorker(east)
	l.await(200)
	east.heldCalls.Store(nil)
	west.awaitCurrent()
	faults(east, west, l, w)
	l.await(50)
	west.awaitCurrent()
	stop()
	finish()
	expectEqual(east, west)
}

func TestTheLagIsTrueThroughFaultsOfWorkersAndTheLink(t *testing.T) {
	underWatch(t, smallSite(), smallSite(), func(east, west *site, l *scribes, first standbyWorker) {
		east.heldCalls.Store(new(extension.CopyParam))
		l.await(150)
		first.signal(syscall.SIGSTOP)
		east.heldCalls.Store(nil) // the files now reach its sockets
		l.await(100)
		h, err := west.holdings()
		must(t, err)
		if l.judge(&site{name: "a liar"}, h, time.Now()) == nil {
			t.Fatal("the judge would believe a standby with no worker that it has no lag")
		}

		second := west.startWorker(east)
		west.awaitCurrent()
		first.signal(syscall.SIGCONT) // with copies under way of files that have been replaced since
		l.await(100)

		east.isCut.Store(true)
		l.await(150)
		second.signal(syscall.SIGKILL)
		east.isCut.Store(false)
		west.awaitCurrent()
	})
}

func TestTheLagIsTrueThroughMovesSplitsAndLostDisks(t *testing.T) {
	underWatch(t, restlessSite(), smallSite(), func(east, west *site, l *scribes, _ standbyWorker) {
		east.move(api.Move{Routes: len(scribeBuckets()), In: 2 * time.Second})
		east.prints("split ink --in 2s", "halves 1 route")
		east.awaitComplete()
		west.awaitCurrent()

		// Every log that has these writes is lost before a worker can read it, so only a listing finds them.
		east.isCut.Store(true)
		l.await(100)
		east.awaitFloorRise("paper")
		for _, victim := range east.owners("paper") {
			east.kill(victim)
			east.wipe(victim)
			east.restart(victim)
			east.awaitComplete()
		}
		east.heldCalls.Store(new(extension.ResyncParam))
		east.isCut.Store(false)
		l.await(300)
		east.heldCalls.Store(nil)
		east.kill(east.controller())
	})
}

func TestTheLagIsTrueThroughFaultsOfTheStandby(t *testing.T) {
	underWatch(t, smallSite(), restlessSite(), func(_, west *site, l *scribes, _ standbyWorker) {
		west.move(api.Move{Routes: len(scribeBuckets()), In: 2 * time.Second})
		west.prints("split ink --in 2s", "halves 1 route")
		west.awaitComplete()
		victim := west.owners("paper")[0]
		west.kill(victim)
		l.await(100)
		west.wipe(victim)
		west.restart(victim)
		west.awaitComplete()
		west.kill(west.everyone()...)
		l.await(100)
		west.restart(west.everyone()...)
	})
}

// The worker lives throughout, so its memory is ahead of the standby's disks. Their history repeats itself.
func TestTheLagIsTrueAfterTheStandbyGoesBackTwice(t *testing.T) {
	share(t)
	east, west := startSites(t, smallSite(), smallSite())
	l := newScribes(east, west)
	west.startWorker(east)
	west.awaitCurrent()
	goBack := west.snapshot()
	for range 2 {
		stop := l.start(east)
		l.await(50)
		stop()
		west.awaitCurrent()
		goBack()
		expectEqual(east, west)
	}
}
