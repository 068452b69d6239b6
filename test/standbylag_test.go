package test

import (
	"syscall"
	"testing"
	"time"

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
func underWatch(t *testing.T, ofEast, ofWest local.Options, faults func(east, west *site, l *scribes, w standbyWorker)) {
	share(t)
	east, west := startSites(t, ofEast, ofWest)
	l := newScribes(east, west)
	stop := l.start(east)
	l.await(100) // for the first copy to find
	finish := l.watch(west)
	w := west.startWorker(east)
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
		l.await(50)
		first.signal(syscall.SIGSTOP)
		l.await(100)
		h, err := west.holdings()
		must(t, err)
		if l.judge(&site{name: "a liar"}, h, time.Now()) == nil {
			t.Fatal("the judge would believe a standby with no worker that it has no lag")
		}

		second := west.startWorker(east)
		west.awaitCurrent()
		first.signal(syscall.SIGCONT) // with copies under way of files that have been replaced since
		l.await(200)

		east.isCut.Store(true)
		l.await(300)
		second.signal(syscall.SIGKILL)
		east.isCut.Store(false)
		west.awaitCurrent()

		first.signal(syscall.SIGKILL)
		west.startWorker(east)
	})
}

func TestTheLagIsTrueThroughMovesSplitsAndALostDisk(t *testing.T) {
	underWatch(t, restlessSite(), smallSite(), func(east, west *site, l *scribes, _ standbyWorker) {
		east.move(api.Move{Routes: len(scribeBuckets()), In: 2 * time.Second})
		east.prints("split ink --in 2s", "halves 1 route")
		east.awaitComplete()
		west.awaitCurrent()

		// The logs that hold these writes are lost or left behind before a worker can read them.
		east.isCut.Store(true)
		l.await(100)
		victim := east.owners("paper")[0]
		east.kill(victim)
		east.wipe(victim)
		east.restart(victim)
		east.move(api.Move{Routes: len(scribeBuckets()), In: 2 * time.Second})
		east.awaitComplete()
		east.awaitFloorRise("paper")
		east.isCut.Store(false)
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
