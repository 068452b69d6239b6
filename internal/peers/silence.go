package peers

import "time"

const (
	// cutOffAfter is well past the time in which one of many servers would answer.
	cutOffAfter = 250 * time.Millisecond
	// cutOffFor ends the verdict of a server that has stopped asking, which would otherwise never get clients again.
	cutOffFor = 5 * time.Second
)

// silence follows the calls to other servers since the last answer from any.
type silence struct {
	number  uint64
	servers int           // how many have been asked in it
	wide    bool          // they are so many that the fault is probably here
	since   time.Duration // when it became wide
	last    time.Duration // of the calls
}

func (s *silence) asked(k *peer, now time.Duration, known int) {
	if s.last = now; k.askedIn == s.number+1 {
		return
	}
	k.askedIn = s.number + 1
	if s.servers++; !s.wide && s.servers >= max(2, known/2) {
		s.wide, s.since = true, now
	}
}

func (s *silence) end() { *s = silence{number: s.number + 1} }

// CutOff reports whether this server has asked half of the others and heard from none, so that clients are better off elsewhere.
func (p *Peers) CutOff() bool {
	now := p.Runtime.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.silence.wide && now-p.silence.since >= cutOffAfter && now-p.silence.last < cutOffFor
}
