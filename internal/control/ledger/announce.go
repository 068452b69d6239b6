package ledger

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// announceAtMostEvery is the longest rest between two rounds of announceList.
const announceAtMostEvery = 10 * time.Second

// announceList has each server fetch the version that follows c, which names a new list of members. The server may have none of them
// on its own list.
func (m *member) announceList(s *session, c *config.Config) {
	var waiting []string
	left := leftServers(c)
	for server := range c.Servers() {
		if !left[label(server.Name, server.Address)] {
			waiting = append(waiting, server.Address)
		}
	}
	_, err := s.awaitShown(s.ctx, c.Version+1)
	for rest := pollEvery; err == nil && len(waiting) > 0 && sleep(s.ctx, rest); rest = min(2*rest, announceAtMostEvery) {
		answers := askAll(waiting, func(address string) (*wire.Reply, error) {
			return call(m.net, address, &wire.Request{Watch: &wire.Watch{Have: beyondAll, NewsAt: m.Self}}, witnessTimeout)
		})
		waiting = nil
		for _, a := range slices.DeleteFunc(answers, func(a answer[*wire.Reply]) bool { return a.err == nil && a.value.Version > c.Version }) {
			waiting = append(waiting, a.address)
		}
	}
}
