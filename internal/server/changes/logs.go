package changes

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

const (
	logTimeout = 2 * time.Second
	// logGrace is how long a pass waits for every server. After that it waits only for those that are not failing.
	logGrace = 50 * time.Millisecond
	// maxOpenBytes bounds the open hints, and so the checkpoint. A cursor stops rather than bring more.
	maxOpenBytes = 2 << 20
)

// readLogs adds each server's new hints to the open ones, and moves the cursors.
// It asks servers that own nothing too, so that their logs have no gap when a route comes to them.
func (p *pass) readLogs(fromHead bool) witnesses {
	heard := make(witnesses, p.config.ServerCount())
	p.Logs = append(p.Logs, make([]Log, max(0, len(heard)-len(p.Logs)))...)
	pages := p.askForHints(fromHead)
	room := maxOpenBytes
	for _, h := range p.Open {
		room -= h.Msgsize()
	}
	first := int(p.rt.Uint64() % uint64(len(pages))) // when room is short, no log is always the last
	for n := range pages {
		i := (first + n) % len(pages)
		page, log := pages[i], &p.Logs[i]
		if page == nil {
			continue
		}
		heard[i] = witness{reach: partWay, gap: log.Gap, proven: page.Proven}
		if len(page.Hints) > 0 && room <= 0 {
			p.answer.More = true
			continue
		}
		room -= page.Msgsize()
		p.Open, log.Cursor = append(p.Open, page.Hints...), page.Cursor
		if page.Restarted {
			log.Gap, heard[i].gap = page.Gap, page.Gap
		}
		if page.AtHead {
			heard[i].reach = toHead
		}
		p.answer.More = p.answer.More || !page.AtHead
	}
	return heard
}

// askForHints returns a page for each server in order of id, or nil for one that has not given any.
func (p *pass) askForHints(fromHead bool) []*wire.HintsReply {
	others, answers := p.records.Peers, env.NewMailbox[peers.Answer](p.rt)
	var awaited []config.ServerID
	for s := range p.config.Servers() {
		req := &wire.Hints{Config: p.config.Version, Scope: p.scope, After: p.Logs[s.ID-1].Cursor, FromHead: fromHead}
		others.Post(answers, s.ID, wire.Request{Hints: req}, logTimeout)
		awaited = append(awaited, s.ID)
	}
	pages, giveUp := make([]*wire.HintsReply, len(awaited)), p.rt.Elapsed()+logTimeout
	mayAnswer := func(id config.ServerID) bool { return !others.Health(id, wire.Anything).Failing }
	for len(awaited) > 0 {
		a, ok := answers.Take(logGrace)
		if !ok && (p.rt.Elapsed() >= giveUp || !slices.ContainsFunc(awaited, mayAnswer)) {
			break
		}
		awaited = slices.DeleteFunc(awaited, func(id config.ServerID) bool { return id == a.From })
		if ok && a.Problem() == nil {
			pages[a.From-1] = a.Reply.Hints
		}
	}
	return pages
}
