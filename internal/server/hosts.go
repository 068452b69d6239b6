package server

import (
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
)

const (
	// hostMemory is how long one request for an unknown host holds format 5 back.
	hostMemory = time.Hour
	// maxUnknownHosts bounds those that a server remembers. One is enough to hold the format back.
	maxUnknownHosts = 16
)

// unknownHosts remembers the hosts that this server has served although they are under none of the cluster's domains.
type unknownHosts struct {
	mu     sync.Mutex
	served map[string]time.Duration // when each was last
}

// note reports whether the name is new. It leaves out one that no --domain could cover.
func (h *unknownHosts) note(name string, now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, noted := h.served[name]; noted {
		h.served[name] = now
		return false
	}
	if len(h.served) >= maxUnknownHosts || !config.IsHostName(name) {
		return false
	}
	if h.served == nil {
		h.served = map[string]time.Duration{}
	}
	h.served[name] = now
	return true
}

// recent forgets the hosts that have gone out of use or got a domain, and returns the others in order.
func (h *unknownHosts) recent(cfg *config.Config, now time.Duration) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.served, func(name string, at time.Duration) bool {
		_, known := cfg.BucketInHost(name)
		return known || now-at >= hostMemory || cfg.KnowsEveryDomain()
	})
	return slices.Sorted(maps.Keys(h.served))
}

// NoteUnknownHost holds back the format that would refuse a host which clients still use.
func (s *Server) NoteUnknownHost(name string) {
	if s.unknownHosts.note(name, s.Runtime.Elapsed()) {
		s.Log.Warn("the upgrade waits for a --domain that covers a host which clients use", "host", name)
	}
}
