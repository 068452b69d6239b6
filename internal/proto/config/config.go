// Package config holds the versioned routing config: servers, buckets, routes and their windows.
//
// A Config is immutable, and so is everything that it points to. Apply makes the next version, sharing all that
// did not change, so a change costs in proportion to its own size and readers take no lock.
package config

import (
	"time"

	"baton.example/baton/internal/proto/format"
)

//go:generate go tool codecgen -file . -unexported -d "limit arrays:4194304 maps:64"
//msgp:ignore regex:^[a-z]

// Version counts config changes. Version 0 is the empty config.
type Version uint64

// Hash covers a config's whole history. Two configs of one version with different hashes come from a fork.
type Hash [32]byte

// Time is an instant in Unix nanoseconds.
type Time int64

// TimeOf converts t.
func TimeOf(t time.Time) Time { return Time(t.UnixNano()) }

// Std converts t back, in UTC.
func (t Time) Std() time.Time { return time.Unix(0, int64(t)).UTC() }

// Config is one version of the routing config. The zero Config is version 0.
//
// Apply starts from a plain copy of this struct, and a snapshot is its encoding. So a new piece of state is one field,
// here or in its topic's part. A field that is tagged "-" is derived from the others, and index makes it again.
type Config struct {
	Version  Version
	Hash     Hash
	Settings Settings
	// Format is the level at which every process writes. It never falls. It is zero until a controller has set it.
	Format format.Level
	// Founded is the format in which the cluster began, or 0 if that was before FoundedFormat.
	Founded  format.Level `msg:",omitempty"`
	Cluster  ClusterID    `msg:",omitzero"`
	Redeploy *Redeploy    // nil before the first
	Changes  []Change     `msg:"Audits"` // oldest first
	Controls Controls
	Calendar *Calendar `msg:",omitempty"` // nil before its first step
	// Encrypted is set once no control member, and no server that is in use, has a plain folder.
	Encrypted bool `msg:",omitempty"`
	Site      Site `msg:",omitzero"`

	earlier hashList `msg:"Earlier"`
	bulk    int      `msg:"-"` // see maxBulk

	serverState `msg:",flatten"`
	bucketState `msg:",flatten"`
	routeState  `msg:",flatten"`
	groupState  `msg:",flatten"`
	planState   `msg:",flatten"`
	keyState    `msg:",flatten"`
}
