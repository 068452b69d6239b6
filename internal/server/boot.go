package server

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/identity"
)

const (
	controlAttempt = time.Second
	bootRetry      = 100 * time.Millisecond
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
	var deposits depositor // an interim owner's log goes on too
	defer s.endInterim()
	complained := s.Runtime.Elapsed()
	for {
		self, err := s.tryToRegister(stored, boot)
		if err == nil {
			s.head() // the tip is this boot's from now on
			s.Log.Info("booted", "server", self.Name, "config", self.Boot, "disk_in_doubt", self.Doubted == self.Boot, "disk_intact", self.Lost != self.Boot)
			return self, nil
		}
		if errors.Is(err, format.ErrUnsupported) || errors.Is(err, identity.ErrStranger) || errors.Is(err, errPlain) {
			return nil, err
		}
		if err := s.beginInterim(stored); err != nil {
			return nil, err
		}
		s.deposit(&deposits)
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
	boot.Encryption, err = s.encryption(stored, cfg)
	restored := errors.Is(err, errRestoredPlain)
	if err != nil && !restored {
		return nil, err
	}
	registration := &wire.Register{Boot: boot, Restored: restored}
	if before := cfg.ServerNamed(s.Name); before != nil {
		if before.Log == boot.Log {
			return before, nil
		}
		registration.Previous = before.Boot
		if err := s.checkDisk(cfg, before, &registration.Boot); err != nil {
			return nil, err
		}
		if registration.Boot.Intact && s.provesWhole(before) {
			s.inheritProof()
		}
	} else {
		registration.Boot.Intact = true
	}
	reply, err := s.askController(&wire.Request{Register: registration})
	if err != nil && restored {
		return nil, errors.Join(errRestoredPlain, err)
	}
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
	if err := format.CheckCluster(cfg.Format); err != nil {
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
