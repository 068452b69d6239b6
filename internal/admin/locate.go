package admin

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/env"
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/wire"
)

// maxResolvers is how many servers must fail to find the winner before Locate gives up. One that cannot be reached
// says nothing about the key, and does not count: the controller may not know yet that it is down.
const maxResolvers = 3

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
	for i, held := range c.survey(status.Servers, &wire.Locate{Key: key, Blobs: winner.Blobs}) {
		server := status.Servers[i].Name
		if held == nil {
			l.Unreachable = append(l.Unreachable, server)
			continue
		}
		hasRecord, inline := held.Version == winner.Version, len(winner.Blobs) == 0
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
	problem, tried := errors.New("no server is up"), 0
	for _, s := range servers {
		if s.Health == Down || tried == maxResolvers {
			continue
		}
		req := &wire.Request{To: s.ID, Locate: &wire.Locate{Key: key, Resolve: true}}
		reply, err := wire.Call(c.rt, c.net, s.Address, req, attempt)
		if err == nil {
			tried++
		}
		switch err = refusal(reply, err); {
		case err != nil:
			problem = fmt.Errorf("reading the key through %s: %w", s.Name, err)
		case len(reply.Entries) == 0:
			return record.Record{}, nil
		default:
			return reply.Entries[0].Record, nil
		}
	}
	return record.Record{}, problem
}

// survey asks all the servers at once. The answer of one that gave none is nil.
func (c *Client) survey(servers []Server, question *wire.Locate) []*wire.LocateReply {
	answers := make([]*wire.LocateReply, len(servers))
	done := env.NewMailbox[struct{}](c.rt)
	for i, s := range servers {
		c.net.Send(s.Address, &wire.Request{To: s.ID, Locate: question}, attempt, func(reply *wire.Reply, err error) {
			if refusal(reply, err) == nil {
				answers[i] = reply.Locate
			}
			done.Put(struct{}{})
		})
	}
	for range servers {
		done.Take(env.Forever)
	}
	return answers
}
