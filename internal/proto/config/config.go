// Package config holds the versioned routing config: servers, buckets, routes and their windows.
//
// A Config is immutable, and so is everything that it points to. Apply makes the next version, sharing all that
// did not change, so a change costs in proportion to its own size and readers take no lock.
package config

import (
	"iter"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

//go:generate go tool codecgen -file . -d "limit arrays:4194304 maps:64"
//msgp:ignore Config

// Version counts config changes. Version 0 is the empty config.
type Version uint64

// Hash covers a config's whole history. Two configs of one version with different hashes come from a fork.
type Hash [32]byte

// ServerID numbers servers from 1. An id is never reused.
type ServerID uint32

// Time is an instant in Unix nanoseconds.
type Time int64

// TimeOf converts t.
func TimeOf(t time.Time) Time { return Time(t.UnixNano()) }

// Std converts t back, in UTC.
func (t Time) Std() time.Time { return time.Unix(0, int64(t)).UTC() }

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
}

// Bucket is a named key space. Its routes are sorted, and together cover every hash.
type Bucket struct {
	ID      record.BucketID
	Name    string
	Created Time
	Routes  []RouteRef
	Quota   Quota      `msg:",omitempty"`
	CORS    []CORSRule `msg:",omitempty"`
	Token   Token      `msg:",omitempty"`
	// Restoring is set from its creation by a restore until that ends. It takes no deletes meanwhile, which the restore could undo.
	Restoring bool `msg:",omitempty"`
}

// Token is a random number that names one call to create a bucket, or to set its CORS rules. Zero names none.
type Token uint64

// keptTokens is how many tokens a config remembers besides those of its buckets.
const keptTokens = 1024

// Spent reports whether a call has lately set CORS rules, marked the history, or created a bucket that has lately been deleted.
func (c *Config) Spent(token Token) bool { return slices.Contains(c.spent, token) }

// Created reports whether a call has created its bucket, which may have been deleted since.
func (c *Config) Created(name string, token Token) bool {
	b := c.BucketNamed(name)
	return token != 0 && (b != nil && b.Token == token || c.Spent(token))
}

// RouteRef says that a route serves the hashes from From up to the next route's.
type RouteRef struct {
	From uint64
	ID   RouteID
}

// Config is one version of the routing config. The zero Config is version 0.
type Config struct {
	Version  Version
	Hash     Hash
	Settings Settings
	// Format is the level at which every process writes. It never falls. It is zero until a controller has set it.
	Format   format.Level
	Cluster  ClusterID
	Redeploy *Redeploy // nil before the first
	Changes  []Change  // oldest first
	// Every plan, bucket, route and group id up to these has been given out.
	LastPlan   PlanID
	LastBucket record.BucketID
	LastRoute  RouteID
	LastGroup  record.GroupID
	// OpenEra is the first era that has not been closed.
	OpenEra  record.Era
	Controls Controls

	servers []*Server // in order of id
	domains map[string]bool
	bulk    int     // see maxBulk
	spent   []Token // oldest first
	names   btree.Map[string, *Bucket]
	buckets btree.Map[record.BucketID, *Bucket]
	routes  btree.Map[RouteID, *Route]
	groups  btree.Map[record.GroupID, *Group]
	plans   btree.Map[PlanID, *Plan]
	keys    btree.Map[uint64, *Key]    // by token
	earlier btree.Map[Version, uint64] // the short hashes of the versions just before this one

	// Founded is the format in which the cluster began, or 0 if that was before FoundedFormat.
	Founded format.Level

	revoked       btree.Set[uint64] // the tokens of the access keys that have been revoked
	forgotRevoked bool              // some may be missing from revoked
	removed       btree.Set[uint64] // see HasRemoved

	calls []BucketCall // oldest first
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

// Bucket returns nil for an unknown id.
func (c *Config) Bucket(id record.BucketID) *Bucket { b, _ := c.buckets.Get(id); return b }

// BucketNamed returns nil for an unknown name.
func (c *Config) BucketNamed(name string) *Bucket { b, _ := c.names.Get(name); return b }

// Route returns nil for an unknown id.
func (c *Config) Route(id RouteID) *Route { r, _ := c.routes.Get(id); return r }

// RouteOf returns the route that serves k, or nil if its bucket is unknown.
func (c *Config) RouteOf(k record.Key) *Route {
	b := c.Bucket(k.Bucket)
	if b == nil {
		return nil
	}
	if len(b.Routes) == 1 {
		return c.Route(b.Routes[0].ID)
	}
	return c.Route(b.Routes[b.find(record.Hash(k.Name))].ID)
}

// Servers yields the servers in order of id.
func (c *Config) Servers() iter.Seq[*Server] { return slices.Values(c.servers) }

// Buckets yields the buckets in order of name.
func (c *Config) Buckets() iter.Seq[*Bucket] { return c.BucketsFrom("") }

// BucketsFrom yields the buckets in order of name, from the given name on.
func (c *Config) BucketsFrom(name string) iter.Seq[*Bucket] {
	return func(yield func(*Bucket) bool) {
		c.names.Ascend(name, func(_ string, b *Bucket) bool { return yield(b) })
	}
}

// Routes yields the routes in order of id.
func (c *Config) Routes() iter.Seq[*Route] {
	return func(yield func(*Route) bool) { c.routes.Scan(func(_ RouteID, r *Route) bool { return yield(r) }) }
}

// Since returns the version after which a window of r must have been fixed for the server to count for it (rule 8).
func (c *Config) Since(r *Route, id ServerID) Version {
	s := c.Server(id)
	for _, v := range r.Vouched {
		if v.Server == id && v.Boot == s.Boot {
			return s.Proven()
		}
	}
	return s.Boot
}
