package config

import (
	"cmp"
	"iter"
	"slices"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// serverState is the servers' part of a Config.
type serverState struct {
	servers []*Server       `msg:"Servers"` // in order of id
	domains map[string]bool `msg:"-"`
}

// ServerID numbers servers from 1. An id is never reused.
type ServerID uint32

// Server is a storage server.
type Server struct {
	ID       ServerID
	Name     string
	Zone     string
	Weight   float64 // its share of the data, relative to the other servers'; 0 counts as 1
	Address  string  // for other servers
	Endpoint string  // for S3 clients
	Build    string  // names the program of its latest boot
	// Domains are names that it adds to the cluster's. See HasDomain.
	Domains []string `msg:",omitempty"`
	// Formats is what its program speaks. It is zero for format 1.
	Formats format.Range

	// Boot is the version that registered its latest boot. It counts only for windows fixed later, unless vouched for.
	Boot Version
	// Lost is the version that registered its last boot that failed the disk check, or 0. No vouch reaches behind it.
	Lost Version
	// Log is where its change log stood at Boot.
	Log record.Position
	// Leaves is when its routes start to move off it for good, or 0. While it is set, the server is given no route.
	Leaves Time
	// WrittenOff is set for good once a salvage has done without it. A disk that it has lost may then hold the only copy of a write.
	WrittenOff bool `msg:",omitempty"`
	// SalvagedAt is the version of the last salvage that did without it, if that was in SalvagedAtFormat or later.
	SalvagedAt Version `msg:",omitempty"`
	// HoldsOld is set while files may depend on bytes that it keeps in format 1.
	HoldsOld bool `msg:",omitempty"`
	// Doubted is the version that registered its last boot that passed the disk check, but had no proof that the disk was whole.
	Doubted Version `msg:",omitempty"`
	// Reached is how far its change log is known to have come since Boot.
	Reached record.Seq `msg:",omitempty"`
	// HasStrays is set while it has turned up after a salvage, and has yet to show that it holds no last copy of anything.
	HasStrays bool `msg:",omitempty"`
	// GivenUp is set from a salvage that names it, in format 5 or later, until its next boot.
	GivenUp bool `msg:",omitempty"`
	// Encryption is that of its latest boot. A boot before format 5 counts as Plain.
	Encryption Encryption `msg:",omitempty"`
	// HasFormer is set by the rise to format 6, and then by a boot at another address, until a process at the old one can no longer trust its keys.
	HasFormer bool `msg:",omitempty"`
	// Refuted, from format 6, is the last doubted boot whose disk has since been shown to have gone back. No resume reaches behind it.
	Refuted Version `msg:",omitempty"`
	// Doubts, from format 6, are its last doubted boots, oldest first.
	Doubts []DoubtedBoot `msg:",omitempty"`
}

// DoubtedBoot says where a server's log stood at a boot whose disk was in doubt.
type DoubtedBoot struct {
	Boot Version
	Log  record.Seq
}

// keptDoubts bounds Server.Doubts.
const keptDoubts = 8

// Encryption says how well a server's folders are protected.
type Encryption uint8

// The states of a server's folders.
const (
	Plain        Encryption = iota // at least one is not encrypted
	BesideSecret                   // all are encrypted, but one is on the file system that has the secret file
	Protected
)

// RefusesPlain reports whether a server, which is nil if it is new, must not boot with a plain folder.
// A server that is leaving may: it is given no new files, and may have the last copy of an old one.
func (c *Config) RefusesPlain(s *Server) bool { return c.Encrypted && (s == nil || s.Leaves == 0) }

// noteEncryption follows the changes to servers. Taking back the drain of a plain server ends Encrypted.
func (e *editor) noteEncryption(declared, serversChanged bool) error {
	if !declared && !serversChanged {
		return nil
	}
	plain := slices.ContainsFunc(e.servers, func(s *Server) bool { return s.Encryption == Plain && s.Leaves == 0 })
	news := !e.Encrypted
	e.Encrypted = (e.Encrypted || declared) && !plain
	return require(!declared || news && !plain, "the cluster has a plain server, or is encrypted already")
}

// Server returns nil for an unknown id.
func (c *Config) Server(id ServerID) *Server {
	if id == 0 || int(id) > len(c.servers) {
		return nil
	}
	return c.servers[id-1]
}

// ServerCount includes servers that have left.
func (c *Config) ServerCount() int { return len(c.servers) }

// ServerNamed returns nil for an unknown name.
func (c *Config) ServerNamed(name string) *Server {
	for s := range c.Servers() {
		if s.Name == name {
			return s
		}
	}
	return nil
}

// Servers yields the servers in order of id.
func (c *Config) Servers() iter.Seq[*Server] { return slices.Values(c.servers) }

// setServer replaces a server, or adds the one with the next id.
func (e *editor) setServer(s *Server) {
	e.servers = slices.Concat(e.servers[:s.ID-1], []*Server{s}, e.servers[min(int(s.ID), len(e.servers)):])
}

func (e *editor) boot(b Boot) error {
	s := Server{ID: ServerID(len(e.servers) + 1), Name: b.Name}
	if old := e.ServerNamed(b.Name); old != nil {
		s = *old
		s.HasStrays = e.Format >= StraysFormat && e.LeavesAfterSalvage(old)
		s.HasFormer = old.HasFormer || e.Format >= format.Six && old.Address != b.Address
	}
	s.Zone, s.Weight, s.Address, s.Endpoint, s.Domains = b.Zone, b.Weight, b.Address, b.Endpoint, b.Domains
	s.Build, s.Formats = b.Build, b.Formats
	s.Boot, s.Log, s.Reached, s.GivenUp = e.Version, b.Log, 0, false
	if e.Format >= format.Five {
		s.Encryption = b.Encryption
	}
	if !b.Intact {
		s.Lost = e.Version
	}
	if b.InDoubt {
		s.Doubted = e.Version
	}
	if b.InDoubt && e.Format >= format.Six {
		s.Doubts = slices.Concat(s.Doubts[max(0, len(s.Doubts)+1-keptDoubts):], []DoubtedBoot{{e.Version, b.Log.Seq}})
	}
	e.setServer(&s)
	return cmp.Or(require(b.Name != "", "a server needs a name"), e.checkServer(&s), e.renewGroupsOf(s.ID, b.Intact))
}

func (e *editor) forgetFormer(id ServerID) error {
	return cmp.Or(e.editServer(id, func(s *Server) { s.HasFormer = false }), require(e.Format >= format.Six, "that needs format 6"))
}
