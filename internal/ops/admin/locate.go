package admin

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// Locate reads a key's winning version, and then asks every server what it holds of it.
func (c *Client) Locate(bucket, name string) (*Location, error) {
	if bucket == "" || name == "" {
		return nil, errors.New("a bucket and a key are needed")
	}
	routes, err := c.Routes(bucket)
	if err != nil {
		return nil, err
	}
	status, err := c.Status()
	if err != nil {
		return nil, err
	}
	key := record.Key{Bucket: routes[0].BucketID, Name: name}
	winner, err := c.resolve(status.Servers, key)
	if err != nil {
		return nil, err
	}
	if winner.Version.IsZero() {
		return nil, fmt.Errorf("bucket %q has no key %q", bucket, name)
	}
	l := &Location{
		Bucket: bucket, Key: name, Version: winner.Version.String(), Deleted: !winner.Live, Size: winner.Size,
		Record: []string{}, Bytes: []string{}, Unreachable: []string{},
	}
	for i, reply := range c.askAll(status.Servers, wire.Request{Locate: &wire.Locate{Key: key, Blobs: winner.Blobs, Manifest: winner.Manifest}}) {
		server := status.Servers[i].Name
		if reply == nil {
			l.Unreachable = append(l.Unreachable, server)
			continue
		}
		held := reply.Locate
		hasRecord, inline := held.Version == winner.Version, len(winner.Blobs) == 0 && winner.Manifest == nil
		if hasRecord {
			l.Record = append(l.Record, server)
		}
		if winner.Live && (inline && hasRecord || !inline && held.HasBlobs) {
			l.Bytes = append(l.Bytes, server)
		}
	}
	return l, nil
}

// resolve returns the key's winner, which is the zero Record if it has none.
func (c *Client) resolve(servers []Server, key record.Key) (record.Record, error) {
	reply, err := c.askAny(servers, wire.Request{Locate: &wire.Locate{Key: key, Resolve: true}})
	switch {
	case err != nil:
		return record.Record{}, fmt.Errorf("reading the key: %w", err)
	case len(reply.Entries) == 0:
		return record.Record{}, nil
	}
	return reply.Entries[0].Record, nil
}
