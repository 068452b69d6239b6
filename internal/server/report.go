package server

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	measureEvery = 2 * time.Second
	// reportGap lets the progress of a boundary gather into few reports.
	reportGap = 20 * time.Millisecond
)

// report sends heartbeats and progress to the controller.
func (s *Server) report(r *running, progressed env.Signal) {
	var term uint64
	var unanswered int
	var last *wire.Request
	var unsent backlog
	var deposits depositor
	passed := doubtedBoots{}
	rollCalls := s.startRollCalls(r, progressed)
	measured, allLoads := s.Runtime.Elapsed(), true
	// The next report goes at the next tick, or soon after there is progress.
	var soon bool
	wait := func() {
		if rest := s.cadence.rest(); rest > 0 {
			s.tasks.Sleep(rest)
		}
		soon = progressed.Wait(env.UntilTick(s.Runtime, reportEvery))
	}
	for all := true; !soon && !s.tasks.Stopped() || s.tasks.Sleep(reportGap); {
		soon = true
		s.deposit(&deposits)
		standing := rollCalls.current() // first, so that the rest of the report is no older
		progress, synced := r.owner.Progress(all)
		err := s.awaitBeating(synced, last)
		last = nil
		if err != nil {
			s.Log.Error("cannot report progress", "error", err)
			all = true
			continue
		}
		// The disks are read first. A report that shows one as failed must show its groups' losses too, or they would pass for complete.
		report := &wire.Report{Term: term, Disks: r.holder.Disks()}
		report.Groups = r.holder.Progress(all)
		report.HasNotes = r.reclaim.HoldsUpDrain()
		report.Usage.Releasing, report.Usage.Garbage = r.reclaim.Releasing()
		report.RoomWaits = r.blobs.RoomWaits()
		report.Backups = r.owner.Backups()
		report.Standing, report.HasStrays = standing, r.holder.HasStrays()
		report.Changed = s.Store.Changed()
		report.OldestEra = r.blobs.OldestEra()
		report.Heard, report.Unreached = r.peers.TakeHeard(), r.peers.Unreached()
		allLoads = allLoads || all
		if now := s.Runtime.Elapsed(); now-measured >= measureEvery && len(unsent.loads) == 0 {
			unsent.loads = r.owner.Loads(now-measured, allLoads, s.Busy)
			measured, allLoads = now, false
		}
		unsent.addProgress(progress, all)
		if unsent.fill(report) {
			progressed.Notify()
		}
		s.Store.Measure() // or a report could call a disk full for pieces, and still offer its room to routes
		report.Usage.Used, report.Usage.Free = s.Store.Usage()
		report.Usage.Reserved, report.Usage.Behind = report.Usage.Free-s.Store.Room(), r.handover.Behind()
		report.Old = r.old.Status()
		report.Files = r.audit.Report(r.holder.TakeUnmended())
		report.Usage.EraseLate = s.eraseIsLate(r)
		if s.Traffic != nil {
			report.Traffic = s.Traffic()
		}
		if s.Activity != nil {
			report.Timings = s.Activity.Timings()
		}
		asked := s.Runtime.Elapsed()
		report.Clock, report.Time = config.TimeOf(s.Runtime.Now()), s.clock.Read()
		req := &wire.Request{From: r.peers.Sender(), Report: report}
		report.Refuting = s.refutations(passed) // by a config that is no older than the stamp says
		reply, err := s.sendReport(req)
		if err != nil || reply.Report == nil {
			all, term = true, 0 // a server that cannot hear is of no use, and must not pass for healthy
			s.askTime(r.peers.Self, unanswered, func() {})
			unanswered++
			r.peers.HearUnfit(nil)
			r.peers.HearDown(nil)
			r.peers.HearFleet(nil)
			wait()
			continue
		}
		s.clock.Hear(reply.Time, asked)
		r.peers.HearUnfit(reply.Report.Unfit)
		r.peers.HearDown(reply.Report.Down)
		r.peers.HearFleet(&reply.Report.Fleet)
		r.blobs.HearReleasing(reply.Report)
		r.audit.HearAudited(reply.Report.Audited)
		r.reclaim.HearRoomy(reply.Report.Roomy)
		rollCalls.hear(reply)
		all, term = reply.Report.Term != term, reply.Report.Term
		if !all {
			last = req
			wait()
		}
	}
}
