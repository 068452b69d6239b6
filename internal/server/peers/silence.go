package peers

import (
	"time"

	"baton.example/baton/internal/proto/config"
)

const (
	// cutOffAfter is well past the time in which one of many servers would answer.
	cutOffAfter = 250 * time.Millisecond
	// cutOffFor ends the verdict of a server that has stopped asking, which would otherwise never get clients again.
	cutOffFor    = 5 * time.Second
	furtherAsked = 8
)

// silence follows the calls to other servers since the last answer from any.
type silence struct {
	number  uint64
	servers int           // how many have been asked in it
	wide    bool          // they are so many that the fault is probably here
	since   time.Duration // when it became wide
	last    time.Duration // of the calls
	checked bool          // further servers have been asked
}

func (s *silence) asked(k *peer, now time.Duration, known int) {
	s.last = now
	if k.askedIn == s.number+1 {
		return
	}
	k.askedIn = s.number + 1
	s.servers++
	if !s.wide && s.servers >= max(2, known/2) {
		s.wide, s.since = true, now
	}
}

func (s *silence) end() { *s = silence{number: s.number + 1} }

// CutOff reports whether this server has asked the others and heard from none or too few, so that clients are better off elsewhere.
// A quiet server asks mostly those that are down, so it first asks some more.
func (p *Peers) CutOff() bool {
	silent, unasked := p.silent()
	for _, id := range unasked {
		p.ping(id, cutOffAfter)
	}
	return p.stranded() || silent && len(unasked) == 0
}

func (p *Peers) silent() (silent bool, unasked []config.ServerID) {
	now := p.Runtime.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.silence
	if !s.wide || now-s.since < cutOffAfter || now-s.last >= cutOffFor {
		return false, nil
	}
	for id, k := range p.known {
		if !s.checked && id != p.Self && k.askedIn != s.number+1 && len(unasked) < furtherAsked {
			unasked, s.since = append(unasked, id), now
		}
	}
	s.checked = true
	return true, unasked
}
