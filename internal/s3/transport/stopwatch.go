package transport

import (
	"strings"
	"sync/atomic"
	"time"
)

// Step is a part of a request's time before its answer begins.
type Step int

// The steps, and their number.
const (
	StepGateway Step = iota // from the call's arrival at a gateway: its reservation, earlier attempts, and the way here
	StepUnread              // in this server's socket
	StepAuth                // the signature, and the config by which the key is judged
	StepQueue               // the wait for a turn
	StepClient              // the wait for the body
	StepBytes               // storing a file's bytes, or fetching the first of them
	StepRecord              // queries and commits, and whatever else the operation does
	Steps
)

func (s Step) String() string {
	return [Steps]string{"gateway", "unread", "auth", "queue", "client", "bytes", "record"}[s]
}

// Stopwatch shares out a request's time among its steps. A copy runs on several tasks, hence the atomics.
type Stopwatch struct {
	Began   time.Time     // when this process saw the request
	before  time.Duration // what the client had waited by then
	spent   [Steps]atomic.Int64
	counted atomic.Int64 // the sum of those
	current atomic.Int32 // the step under way
}

// Start takes the first two steps, which have passed.
func (s *Stopwatch) Start(now time.Time, atGateway, unread time.Duration) {
	s.Began, s.before = now, atGateway+unread
	s.add(StepGateway, atGateway)
	s.add(StepUnread, unread)
	s.current.Store(int32(StepAuth))
}

// Elapsed returns the client's whole wait so far.
func (s *Stopwatch) Elapsed() time.Duration { return s.before + time.Since(s.Began) }

func (s *Stopwatch) add(to Step, d time.Duration) {
	s.spent[to].Add(int64(d))
	s.counted.Add(int64(d))
}

// Settle gives the current step all of the time so far that no other has.
func (s *Stopwatch) Settle(total time.Duration) {
	s.add(Step(s.current.Load()), max(0, total-time.Duration(s.counted.Load())))
}

// Enter ends the current step.
func (s *Stopwatch) Enter(next Step) {
	s.Settle(s.Elapsed())
	s.current.Store(int32(next))
}

// Describe lists the steps that have taken a millisecond or more.
func (s *Stopwatch) Describe(total time.Duration) string {
	s.Settle(total)
	var words []string
	for i := range Steps {
		if spent := time.Duration(s.spent[i].Load()).Round(time.Millisecond); spent > 0 {
			words = append(words, i.String()+" "+spent.String())
		}
	}
	return strings.Join(words, ", ")
}

// Spent returns what a step has been given so far.
func (s *Stopwatch) Spent(on Step) time.Duration { return time.Duration(s.spent[on].Load()) }
