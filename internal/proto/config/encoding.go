package config

import (
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/tinylib/msgp/msgp"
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
func (c *Config) Encode() []byte { return encode(c) }

// Decode reads a whole config. It refuses one that Apply could not have made.
func Decode(b []byte) (*Config, error) {
	c := new(Config)
	if err := decode(b, c); err != nil {
		return nil, fmt.Errorf("config snapshot: %w", err)
	}
	if err := checkKnown(c.Format); err != nil {
		return nil, err
	}
	if slices.Contains(c.servers, nil) {
		return nil, errors.New("config snapshot: a server is empty")
	}
	c.index()
	if err := c.check(); err != nil {
		return nil, fmt.Errorf("config snapshot: %w", err)
	}
	return c, nil
}

// index makes the fields that a snapshot leaves out.
func (c *Config) index() {
	c.indexDomains()
	for _, b := range c.buckets.Values() {
		c.names.edit(c).Set(b.Name, b)
		c.bulk += b.Bulk()
	}
	for k := range c.KeysFrom(0) {
		c.bulk += k.Bulk()
	}
}
