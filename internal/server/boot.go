package server

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/identity"
	"baton.example/baton/internal/sys/env"
)

const (
	controlAttempt = time.Second
	// witnessWait is how long the disk check waits for servers that may be paused or cut off.
	witnessWait = 300 * time.Millisecond
	// In a cluster of more than askAllUpTo servers, it asks only those that share a route with this one.
	// Asking all would take a million connections to restart a thousand servers.
	askAllUpTo = 100
	bootRetry  = 100 * time.Millisecond
	// complainEvery is how often a server says that it is still waiting to boot.
	complainEvery = 5 * time.Second
)

// ErrStopped means that Stop ended the boot.
var ErrStopped = errors.New("the server was stopped")

// register is rule 8's boot. It returns this server as the config that registered it has it.
// stored is the config that the records held at the start.
func (s *Server) register(stored *config.Config) (*config.Server, error) {
	// The run in the head is new with every start, so it tells this boot's registration from any other.
	boot := config.Boot{Name: s.Name, Zone: s.Zone, Weight: s.Weight, Address: s.Address, Endpoint: s.Endpoint, Log: s.Store.Head()}
	boot.Build, boot.Formats = s.Build, format.Spoken()
	boot.Domains = s.Domains
	complained := s.Runtime.Elapsed()
	for {
		self, err := s.tryToRegister(stored, boot)
		if err == nil {
			s.Log.Info("booted", "server", self.Name, "config", self.Boot, "disk_intact", self.Lost != self.Boot)
			return self, nil
		}
		if errors.Is(err, format.ErrUnsupported) || errors.Is(err, identity.ErrStranger) {
			return nil, err
		}
		if now := s.Runtime.Elapsed(); now-complained >= complainEvery {
			s.Log.Warn("waiting to boot", "reason", err)
			complained = now
		}
		if !s.tasks.Sleep(bootRetry) {
			return nil, ErrStopped
		}
	}
}

func (s *Server) tryToRegister(stored *config.Config, boot config.Boot) (*config.Server, error) {
	cfg, err := s.join(stored)
	if err != nil {
		return nil, err
	}
	registration := &wire.Register{Boot: boot}
	if before := cfg.ServerNamed(s.Name); before != nil {
		if before.Log == boot.Log {
			return before, nil
		}
		registration.Previous = before.Boot
		if registration.Boot.Intact, err = s.checkDisk(cfg, before); err != nil {
			return nil, err
		}
	} else {
		registration.Boot.Intact = true
	}
	reply, err := s.askController(&wire.Request{Register: registration})
	if err != nil {
		return nil, err
	}
	if cfg, err = s.configOf(reply); err != nil {
		return nil, err
	}
	if self := cfg.ServerNamed(s.Name); self != nil && self.Log == boot.Log {
		return self, nil
	}
	return nil, errors.New("another process has registered under this server's name")
}

// join returns the controller's config, once this program and these directories are known to be fit for its cluster.
func (s *Server) join(stored *config.Config) (*config.Config, error) {
	latest, err := s.askController(&wire.Request{Latest: &wire.Latest{}})
	if err != nil {
		return nil, err
	}
	if err := s.checkHistory(stored, latest); err != nil {
		return nil, err
	}
	cfg, err := s.configOf(latest)
	if err != nil {
		return nil, err
	}
	if err := format.Check("the cluster", cfg.Format); err != nil {
		return nil, err
	}
	return cfg, s.takeFolders(cfg)
}

// askController returns an answer of status OK.
func (s *Server) askController(req *wire.Request) (*wire.Reply, error) {
	asked := s.Runtime.Elapsed()
	reply, err := s.control.Call(req, controlAttempt, controlAttempt)
	if err != nil {
		return nil, err
	}
	s.clock.Hear(reply.Time, asked)
	if reply.Status != wire.OK {
		return nil, fmt.Errorf("the controller answered: %v %s", reply.Status, reply.Problem)
	}
	return reply, nil
}

// configOf returns a config that shows what the controller did.
func (s *Server) configOf(reply *wire.Reply) (*config.Config, error) {
	cfg, ok := s.follower.catchUp(reply.Version, controlAttempt)
	if !ok {
		return nil, fmt.Errorf("config %d has not arrived", reply.Version)
	}
	return cfg, nil
}

// checkDisk reports whether this disk continues the log of the server's last boot, as far as the config,
// the controller or any witness that answers has seen that log reach. An empty disk, another server's or an old copy fails.
func (s *Server) checkDisk(cfg *config.Config, before *config.Server) (bool, error) {
	req := &wire.Request{Witness: &wire.Witness{Server: before.ID}}
	reply, err := s.control.Call(req, controlAttempt, controlAttempt)
	if err != nil {
		return false, err
	}
	intact := s.Store.Continues(before.Log)
	weigh := func(r *wire.Reply) {
		if r != nil && r.Witness != nil && r.Witness.Boot == before.Boot && !s.Store.Continues(r.Witness.Log) {
			intact = false
		}
	}
	weigh(reply)

	answers, asked := env.NewMailbox[*wire.Reply](s.Runtime), witnesses(cfg, before.ID)
	for _, other := range asked {
		s.Network.Send(other.Address, req, witnessWait, func(r *wire.Reply, _ error) { answers.Put(r) })
	}
	for range asked {
		r, _ := answers.Take(env.Forever)
		weigh(r)
	}
	return intact, nil
}

// witnesses returns the servers that the disk check asks. Those that share a route follow this server's log.
func witnesses(cfg *config.Config, self config.ServerID) (asked []*config.Server) {
	shares := make([]bool, cfg.ServerCount()+1)
	for r := range cfg.Routes() {
		if slices.ContainsFunc(r.Windows, func(w config.Window) bool { return w.Owners.Has(self) }) {
			for _, id := range config.OwnersOf(r.Windows) {
				shares[id] = true
			}
		}
	}
	for other := range cfg.Servers() {
		if other.ID != self && (shares[other.ID] || cfg.ServerCount() <= askAllUpTo) {
			asked = append(asked, other)
		}
	}
	return asked
}
