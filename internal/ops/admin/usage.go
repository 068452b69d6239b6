package admin

import (
	"fmt"
	"maps"
	"slices"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
)

const usagePage = 2000

// SetQuota returns the limits as they now stand, once every server that can be reached has them.
// An order that names no limit only shows them, and waits for no server.
func (c *Client) SetQuota(s api.SetQuota) (*api.Quota, error) {
	set, err := call[api.QuotaSet](c, api.CommandQuota, s, patience)
	if err != nil {
		return nil, err
	}
	if s.Bytes == nil && s.Files == nil {
		return &set.Quota, nil
	}
	if err := c.awaitEverywhere(set.Version); err != nil {
		return nil, fmt.Errorf("the quota is set, but %w", err)
	}
	return &set.Quota, nil
}

// SetLimit is like SetQuota, for what a bucket may use each second.
func (c *Client) SetLimit(s api.SetLimit) (*api.Limit, error) {
	set, err := call[api.LimitSet](c, api.CommandLimit, s, patience)
	if err != nil {
		return nil, err
	}
	if !s.OnlyShows() {
		if err := c.awaitEverywhere(set.Version); err != nil {
			return nil, fmt.Errorf("the limit is set, but %w", err)
		}
	}
	return &set.Limit, nil
}

// Usage measures a bucket, or all buckets in order of name if it is empty.
func (c *Client) Usage(bucket string) ([]api.Usage, error) {
	status, err := c.Status()
	if err != nil {
		return nil, err
	}
	query := wire.Tally{Limit: usagePage}
	if bucket != "" {
		query = wire.Tally{From: bucket, Limit: 1}
	}
	all := []api.Usage{}
	for more := true; more; {
		reply, err := c.askAny(status.Servers, wire.Request{Tally: new(query)})
		if err != nil {
			return nil, fmt.Errorf("measuring buckets: %w", err)
		}
		for _, u := range reply.Usage {
			all, query.From = append(all, api.UsageOf(u)), u.Name+"\x00"
		}
		more = reply.More && bucket == ""
	}
	if bucket != "" && (len(all) == 0 || all[0].Bucket != bucket) {
		return nil, Refusal(fmt.Sprintf("there is no bucket %q", bucket))
	}
	if status.Format >= format.Seven {
		for page := range slices.Chunk(all, usagePage) {
			if err := c.readMeters(status.Servers, page); err != nil {
				return nil, fmt.Errorf("reading the meters: %w", err)
			}
		}
	}
	return all, nil
}

// readMeters sets the rows' Totals. It asks again for those that a server had no time for, until it gets no more.
func (c *Client) readMeters(servers []api.Server, page []api.Usage) error {
	left := map[string]*api.Usage{}
	for i := range page {
		left[page[i].Bucket] = &page[i]
	}
	for asked := 0; len(left) > 0 && len(left) != asked; {
		asked = len(left)
		reply, err := c.askAny(servers, wire.Request{Meter: &wire.Meter{Show: slices.Sorted(maps.Keys(left))}})
		if err != nil {
			return err
		}
		for _, shown := range reply.Meter.Shown {
			left[shown.Bucket].Totals = new(api.Totals(shown.Totals))
			delete(left, shown.Bucket)
		}
	}
	return nil
}
