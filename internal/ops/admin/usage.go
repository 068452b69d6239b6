package admin

import (
	"fmt"

	"baton.example/baton/internal/proto/api"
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
	return all, nil
}
