package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/wire"
)

// A released version is safe on the members' disks unless those go back. So nobody sees it until servers have noted that it exists:
//
//	every member has synced it    two servers, so that one of them answers members who have all rebooted
//	else                          a quorum of servers, or all outside one host, so that one of them answers beside a member that lacks it
//
// If every member has synced it and two servers cannot be reached, it is shown all the same. A fleet that has
// lost its servers, or their addresses, could otherwise never register another.
const (
	// notedFirst is how many servers are asked at first, and noteLead how long they have before all are.
	notedFirst = 3
	noteLead   = 20 * time.Millisecond
)

var errReplaced = errors.New("the servers follow another list of members")

// show has each released version noted, and then lets it be read.
func (s *session) show() {
	before := &config.Config{}
	for {
		p, err := s.await(s.ctx, func(p progress) bool { return p.anyReleased && (!p.anyShown || p.released > p.shown) })
		if err != nil {
			return
		}
		// A member that lacks the version counts the servers of the one before.
		before = s.archive.contents().advance(before, max(p.released, 1)-1)
		if !s.awaitNotes(before, p.released) {
			return
		}
		s.update(func(next *progress) { next.shown, next.anyShown = p.released, true })
	}
}

func (s *session) awaitShown(ctx context.Context, v config.Version) (progress, error) {
	return s.await(ctx, func(p progress) bool { return p.anyShown && p.shown >= v })
}

// awaitNotes reports whether enough servers noted a version before the session ended.
func (s *session) awaitNotes(before *config.Config, v config.Version) bool {
	defer s.problem.Store(nil)
	servers, noted, latest := before.Voters(), map[config.ServerID]bool{}, before
	for began := time.Now(); ; {
		enough, silent := s.askForNotes(servers, v, noted)
		if enough {
			return s.ctx.Err() == nil
		}
		latest = s.archive.contents().advance(latest, beyondAll)
		for _, server := range servers {
			if now := latest.Server(server.ID).Address; now != server.Address {
				s.moved.Store(server.Name, now)
			}
		}
		problem := "a control member is down or behind, so most servers must answer before the config changes; missing: " + describe(silent)
		if time.Since(began) > quietWait && s.problem.Swap(&problem) == nil {
			s.log.Warn("waiting to change the config", "reason", problem)
		}
		rest, cancel := context.WithTimeout(s.ctx, pollEvery)
		_, err := s.await(rest, func(p progress) bool { return s.allHave(p, v) })
		cancel()
		if err == nil || s.ctx.Err() != nil {
			return s.ctx.Err() == nil
		}
	}
}

// askForNotes asks the servers that are not among noted, and adds them to it, until there are enough or each has answered or failed.
func (s *session) askForNotes(servers []*config.Server, v config.Version, noted map[config.ServerID]bool) (enough bool, silent []answer[*config.Server]) {
	has := func(server *config.Server) bool { return noted[server.ID] }
	unasked := slices.DeleteFunc(slices.Clone(servers), has)
	answers, out := make(chan answer[*config.Server], len(unasked)), 0
	ask := func(n int) {
		for _, server := range unasked[:n] {
			go func() {
				answers <- answer[*config.Server]{label(server.Name, server.Address), server, s.noteAt(server, v)}
			}()
		}
		unasked, out = unasked[n:], out+n
	}
	ask(min(notedFirst, len(unasked)))
	for lead := time.After(noteLead); s.ctx.Err() == nil; {
		p, changed := s.watchProgress()
		if len(noted) >= min(2, len(servers)) && (s.allHave(p, v) || canShow(servers, has)) {
			return true, nil
		}
		if s.allBut(servers, has) {
			return true, nil
		}
		if out == 0 && len(unasked) == 0 {
			break
		}
		select {
		case a := <-answers:
			out--
			if a.err == nil {
				noted[a.value.ID] = true
			} else {
				silent = append(silent, a)
			}
		case <-lead:
			ask(len(unasked))
		case <-changed:
		case <-s.ctx.Done():
		}
	}
	return false, silent
}

// noteAt has one server note a version. If it has moved, that version may be the very one that gives its new address.
func (s *session) noteAt(server *config.Server, v config.Version) error {
	n := feed.Note{Epoch: uint64(s.epoch), Version: v}
	held, _, err := note(s.net, server.Address, n)
	moved, _ := s.moved.Load(server.Name)
	if address, ok := moved.(string); ok && err != nil && address != server.Address {
		held, _, err = note(s.net, address, n)
	}
	s.heed(held)
	return err
}

// allBut reports whether only servers that were declared lost have yet to note a version.
func (s *session) allBut(servers []*config.Server, has func(*config.Server) bool) bool {
	lost := *s.lost.Load()
	return !slices.ContainsFunc(servers, func(server *config.Server) bool {
		return !has(server) && !slices.Contains(lost, server.Name) && !slices.Contains(lost, server.Address)
	})
}

// allHave reports whether every member has synced a version in this epoch.
func (s *session) allHave(p progress, v config.Version) bool {
	return !slices.ContainsFunc(s.members, func(member string) bool {
		synced, ok := p.synced[member]
		return !ok || synced < v
	})
}

// heed ends the session if a server's note says that other members have taken over.
func (s *session) heed(n feed.Note) {
	if epoch(n.List.Epoch) > s.epoch && !slices.Equal(n.List.Members, s.members) {
		s.end(errReplaced)
	}
}

// canShow reports whether enough servers have noted a version that a member lacks. The loss of one machine always leaves enough.
func canShow(servers []*config.Server, noted func(*config.Server) bool) bool {
	return isQuorum(servers, noted) || onOneOfSeveralHosts(servers, func(s *config.Server) bool { return !noted(s) })
}

// canVouch reports whether the servers that answer include one of any set that canShow accepts.
func canVouch(servers []*config.Server, answers func(*config.Server) bool) bool {
	return len(servers) > 0 && !canShow(servers, func(s *config.Server) bool { return !answers(s) })
}

// isQuorum reports whether some servers outweigh the rest. A tie goes to the side that has the first server.
func isQuorum(servers []*config.Server, in func(*config.Server) bool) bool {
	if ahead := config.Weigh(servers, in); ahead != 0 {
		return ahead > 0
	}
	return len(servers) > 0 && in(servers[0])
}

// onOneOfSeveralHosts reports whether the servers are on several hosts, and those that are in are all on one.
func onOneOfSeveralHosts(servers []*config.Server, in func(*config.Server) bool) bool {
	all, some := map[string]bool{}, map[string]bool{}
	for _, s := range servers {
		all[s.Host()] = true
		if in(s) {
			some[s.Host()] = true
		}
	}
	return len(all) > 1 && len(some) <= 1
}

// note has a server save a note, which may be empty. It returns all that the server has noted, and the version of its config.
func note(net wire.Network, address string, n feed.Note) (feed.Note, config.Version, error) {
	reply, err := watch(net, address, wire.Watch{Have: beyondAll}, n.Encode(), witnessTimeout)
	if err != nil {
		return feed.Note{}, 0, err
	}
	held, err := feed.DecodeNote(reply.Payload)
	if err != nil {
		return feed.Note{}, 0, fmt.Errorf("its note is damaged: %w", err)
	}
	return held, reply.Version, nil
}
