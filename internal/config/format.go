package config

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/record"
)

// format is the first byte of every encoded delta and snapshot.
const format = 1

// Snapshot is the encoded shape of a whole Config.
type Snapshot struct {
	Version    Version
	Hash       Hash
	Settings   Settings
	LastBucket record.BucketID
	LastRoute  RouteID
	LastPlan   PlanID
	Servers    []*Server
	Buckets    []*Bucket
	Routes     []*Route
	Plans      []*Plan
	Redeploy   *Redeploy
	Audits     []Audit
	Keys       []*Key
	Earlier    []uint64 // short hashes, ending with that of the version before this one
}

func encode(m msgp.Marshaler) []byte {
	b, err := m.MarshalMsg([]byte{format})
	if err != nil {
		panic(fmt.Sprintf("encoding %T: %v", m, err))
	}
	return b
}

func decode(b []byte, into msgp.Unmarshaler) error {
	if len(b) == 0 || b[0] != format {
		return fmt.Errorf("not config format %d", format)
	}
	// Skipping first proves that every length in b is backed by bytes, before anything is allocated for it.
	if _, err := msgp.Skip(b[1:]); err != nil {
		return err
	}
	_, err := into.UnmarshalMsg(b[1:])
	return err
}

// Encode returns the bytes that Apply takes.
func (d *Delta) Encode() []byte { return encode(d) }

// Encode returns the whole config as bytes that Decode takes.
func (c *Config) Encode() []byte {
	return encode(&Snapshot{
		c.Version, c.Hash, c.Settings, c.LastBucket, c.LastRoute, c.LastPlan,
		slices.Collect(c.Servers()), slices.Collect(c.Buckets()), slices.Collect(c.Routes()), slices.Collect(c.Plans()), c.Redeploy,
		c.Audits, slices.Collect(c.KeysFrom(0)), c.earlier.Values(),
	})
}

// Decode reads a whole config. It refuses one that Apply could not have made.
func Decode(b []byte) (*Config, error) {
	var s Snapshot
	if err := decode(b, &s); err != nil {
		return nil, fmt.Errorf("config snapshot: %w", err)
	}
	if slices.Contains(s.Servers, nil) || slices.Contains(s.Buckets, nil) || slices.Contains(s.Routes, nil) ||
		slices.Contains(s.Plans, nil) || slices.Contains(s.Keys, nil) {
		return nil, errors.New("config snapshot: an entry is empty")
	}
	c := &Config{
		Version: s.Version, Hash: s.Hash, Settings: s.Settings, Redeploy: s.Redeploy, Audits: s.Audits,
		LastBucket: s.LastBucket, LastRoute: s.LastRoute, LastPlan: s.LastPlan,
	}
	if len(s.Earlier) > KeptHashes || Version(len(s.Earlier)) > s.Version {
		return nil, errors.New("config snapshot: too many earlier versions")
	}
	for i, h := range s.Earlier {
		c.earlier.Set(s.Version-Version(len(s.Earlier)-i), h)
	}
	for _, v := range s.Servers {
		c.servers.Set(v.ID, v)
	}
	for _, v := range s.Buckets {
		c.addBucket(v)
	}
	for _, v := range s.Routes {
		c.routes.Set(v.ID, v)
	}
	for _, v := range s.Plans {
		c.plans.Set(v.ID, v)
	}
	for _, v := range s.Keys {
		c.keys.Set(v.ID.Token, v)
	}
	if err := c.check(&s); err != nil {
		return nil, fmt.Errorf("config snapshot: %w", err)
	}
	return c, nil
}
