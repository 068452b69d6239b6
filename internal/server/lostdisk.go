package server

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const coverTimeout = 5 * time.Second

// CheckLostDiskIsRedundant returns nil if two other servers each hold everything that was acknowledged from the disks
// that this server has lost, and otherwise says why that is not known. It may be called once Boot has succeeded.
//
// It does not need this server to have caught up, for which there may be no room until the old disk's files are gone.
func (s *Server) CheckLostDiskIsRedundant() error {
	peers, cfg := s.running.Load().peers, s.follower.feed.Current()
	windows, err := windowsToCover(cfg, cfg.Server(peers.Self))
	if err != nil {
		return err
	}
	questions := map[config.ServerID][]wire.Under{}
	for _, under := range windows {
		for _, id := range cfg.Route(under.Route).Window(under.Window).Owners {
			if id != peers.Self {
				questions[id] = append(questions[id], under)
			}
		}
	}
	holders := map[config.RouteID]int{}
	for _, id := range slices.Sorted(maps.Keys(questions)) {
		// A pull brings every record that was acknowledged before its window, so no log need be merged beyond it.
		question := &wire.Cover{Routes: questions[id], Logs: []wire.Sender{{}}}
		reply, err := peers.Call(id, wire.Request{Cover: question}, coverTimeout)
		if err != nil || reply.Cover == nil || len(reply.Cover.Routes) != len(question.Routes) {
			continue // it counts as holding nothing
		}
		for i, coverage := range reply.Cover.Routes {
			if coverage >= wire.HasBytes {
				holders[question.Routes[i].Route]++
			}
		}
	}
	for _, under := range windows {
		if holders[under.Route] < config.Quorum {
			return fmt.Errorf("fewer than two other servers have shown that they hold all of route %d", under.Route)
		}
	}
	return nil
}

// windowsToCover returns a settled window that follows the loss, for each route that the lost disk had a part in.
// A route that has completed since has three whole copies, and needs none.
func windowsToCover(cfg *config.Config, self *config.Server) (windows []wire.Under, err error) {
	switch {
	case self.Lost == 0:
		return nil, errors.New("this cluster has no record of the disk")
	case self.WrittenOff:
		return nil, errors.New("a salvage has done without this server, so its disk may hold writes that no other has")
	}
	for r := range cfg.Routes() {
		if r.Upgrade != nil && slices.Contains(r.Upgrade.Owners, self.ID) && len(cfg.OldHolders(r)) > 0 {
			return nil, fmt.Errorf("route %d has bytes in format 1, of which the disk may hold one of only two copies", r.ID)
		}
		if !r.OwnedBefore(self.ID, self.Lost+1) {
			continue
		}
		settled := r.Window(r.Settled)
		if settled.FixedAt <= self.Lost {
			return nil, fmt.Errorf("route %d has not settled since the disk was lost", r.ID)
		}
		windows = append(windows, wire.NewUnder(r, settled))
	}
	return windows, nil
}
