package config

import (
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// The first byte of every encoded delta and snapshot says what follows.
const (
	plainEncoding  = 1 // MessagePack
	packedEncoding = 2 // the same in a Zstandard frame
)

const (
	// packFrom is the size from which compressing pays: every server is sent these bytes, and stores them.
	packFrom = 16 << 10
	// maxUnpacked bounds what a frame may expand to. It is a snapshot of five million routes.
	maxUnpacked = 1 << 30
)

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
	Changes    []Change `msg:"Audits"`
	Keys       []*Key
	Earlier    []uint64 // short hashes, ending with that of the version before this one
	Format     format.Level
	Groups     []*Group
	LastGroup  record.GroupID
	OpenEra    record.Era
	Cluster    ClusterID `msg:",omitzero"`
	Spent      []Token   `msg:",omitempty"`

	Revoked       []uint64 `msg:",omitempty"`
	ForgotRevoked bool     `msg:",omitempty"`
	Controls      Controls
	Founded       format.Level `msg:",omitempty"`
	Calls         []BucketCall `msg:",omitempty"`
	Removed       []uint64     `msg:",omitempty"`
}

func encode(m msgp.Marshaler) []byte {
	b, err := m.MarshalMsg([]byte{plainEncoding})
	if err == nil && len(b) >= packFrom {
		b, err = pack(b[1:])
	}
	if err != nil {
		panic(fmt.Sprintf("encoding %T: %v", m, err))
	}
	return b
}

func pack(plain []byte) ([]byte, error) {
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(128<<10))
	if err != nil {
		return nil, err
	}
	return packer.EncodeAll(plain, []byte{packedEncoding}), nil
}

// unpack returns the MessagePack of either encoding.
func unpack(b []byte) ([]byte, error) {
	switch {
	case len(b) == 0 || b[0] != plainEncoding && b[0] != packedEncoding:
		return nil, fmt.Errorf("not config encoding %d or %d", plainEncoding, packedEncoding)
	case b[0] == plainEncoding:
		return b[1:], nil
	}
	unpacker, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxUnpacked))
	if err != nil {
		return nil, err
	}
	defer unpacker.Close()
	return unpacker.DecodeAll(b[1:], nil)
}

func decode(b []byte, into msgp.Unmarshaler) error {
	b, err := unpack(b)
	if err != nil {
		return err
	}
	// Skipping first proves that every length in b is backed by bytes, before anything is allocated for it.
	if _, err := msgp.Skip(b); err != nil {
		return err
	}
	_, err = into.UnmarshalMsg(b)
	return err
}

// Encode returns the bytes that Apply takes.
func (d *Delta) Encode() []byte { return encode(d) }

// Decode reverses Encode.
func (d *Delta) Decode(b []byte) error { return decode(b, d) }

// Encode returns the whole config as bytes that Decode takes.
func (c *Config) Encode() []byte {
	return encode(&Snapshot{
		c.Version, c.Hash, c.Settings, c.LastBucket, c.LastRoute, c.LastPlan,
		slices.Collect(c.Servers()), slices.Collect(c.Buckets()), slices.Collect(c.Routes()), slices.Collect(c.Plans()), c.Redeploy,
		c.Changes, slices.Collect(c.KeysFrom(0)), c.earlier.Values(), c.Format, slices.Collect(c.Groups()), c.LastGroup, c.OpenEra,
		c.Cluster, c.spent, c.revoked.Keys(), c.forgotRevoked, c.Controls, c.Founded, c.calls, c.removed.Keys(),
	})
}

// Decode reads a whole config. It refuses one that Apply could not have made.
func Decode(b []byte) (*Config, error) {
	var s Snapshot
	if err := decode(b, &s); err != nil {
		return nil, fmt.Errorf("config snapshot: %w", err)
	}
	if err := checkKnown(s.Format); err != nil {
		return nil, err
	}
	if slices.Contains(s.Servers, nil) || slices.Contains(s.Buckets, nil) || slices.Contains(s.Routes, nil) ||
		slices.Contains(s.Plans, nil) || slices.Contains(s.Keys, nil) || slices.Contains(s.Groups, nil) {
		return nil, errors.New("config snapshot: an entry is empty")
	}
	c := &Config{
		Version: s.Version, Hash: s.Hash, Format: s.Format, Cluster: s.Cluster, Settings: s.Settings, Redeploy: s.Redeploy, Changes: s.Changes,
		LastBucket: s.LastBucket, LastRoute: s.LastRoute, LastPlan: s.LastPlan, LastGroup: s.LastGroup, OpenEra: s.OpenEra, spent: s.Spent,
		Controls: s.Controls, calls: s.Calls,
	}
	if len(s.Earlier) > KeptHashes || Version(len(s.Earlier)) > s.Version {
		return nil, errors.New("config snapshot: too many earlier versions")
	}
	for i, h := range s.Earlier {
		c.earlier.Set(s.Version-Version(len(s.Earlier)-i), h)
	}
	c.servers = s.Servers
	c.indexDomains()
	for _, v := range s.Buckets {
		c.addBucket(v)
	}
	for _, v := range s.Routes {
		c.routes.Set(v.ID, v)
	}
	for _, v := range s.Groups {
		c.groups.Set(v.ID, v)
	}
	for _, v := range s.Plans {
		c.plans.Set(v.ID, v)
	}
	for _, v := range s.Keys {
		c.keys.Set(v.ID.Token, v)
		c.bulk += v.Bulk()
	}
	for _, token := range s.Revoked {
		c.revoked.Insert(token)
	}
	for _, hash := range s.Removed {
		c.removed.Insert(hash)
	}
	c.forgotRevoked, c.Founded = s.ForgotRevoked, s.Founded
	if err := c.check(&s); err != nil {
		return nil, fmt.Errorf("config snapshot: %w", err)
	}
	return c, nil
}
