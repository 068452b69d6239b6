package server

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
)

// A server falls silent, and so is taken to be down, once a report has waited for stalledAfter with nothing done by
// the records' disk, or for slowestReport in all.
const (
	stalledAfter  = 5 * time.Second
	slowestReport = 30 * time.Second
)

// awaitBeating waits for the sync that a report needs, and meanwhile repeats the last one, so that a slow server does not
// pass for dead. To the controller a repeat says nothing later than the original did, but for the clocks.
// last is nil unless the controller has all that came before it.
func (s *Server) awaitBeating(synced *records.Ticket, last *wire.Request) error {
	began := s.Runtime.Elapsed()
	head, moved := s.Store.Head(), began
	for beating := last != nil; beating && !synced.EndsWithin(reportEvery); {
		now := s.Runtime.Elapsed()
		if latest := s.Store.Head(); latest != head {
			head, moved = latest, now
		}
		beating = now-moved < stalledAfter && now-began < slowestReport && !s.tasks.Stopped() && s.repeat(last)
	}
	return synced.Wait()
}

// repeat reports whether the same controller has answered. Only a whole report can tell a new one what it needs.
func (s *Server) repeat(last *wire.Request) bool {
	report, asked := *last.Report, s.Runtime.Elapsed()
	report.Progress, report.Groups, report.Loads = nil, nil, nil
	report.Clock, report.Time = config.TimeOf(s.Runtime.Now()), s.clock.Read()
	reply, err := s.sendReport(&wire.Request{From: last.From, Report: &report})
	if err != nil || reply.Report == nil || reply.Report.Term != report.Term {
		return false
	}
	s.clock.Hear(reply.Time, asked)
	return true
}
