package peers

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const greetingTimeout = time.Second

// HasShownUp reports whether another server has been heard from under the boot that cfg has for it. Only then does cfg
// say what became of its disk: a server that is down may come back with an old one.
// If it has not, it is asked, so that a later call may succeed. This does not block.
func (p *Peers) HasShownUp(cfg *config.Config, id config.ServerID) bool {
	p.mu.Lock()
	k := p.peer(id)
	heard, idle := k.furthest.Boot == cfg.Server(id).Boot, k.calls[wire.Anything].Waiting == 0 && !k.justFailed(p.Runtime.Elapsed())
	p.mu.Unlock()
	if !heard && idle && id != p.Self {
		p.Send(id, wire.Request{AskTime: &wire.AskTime{}}, greetingTimeout, func(*wire.Reply, error) {})
	}
	return heard
}
