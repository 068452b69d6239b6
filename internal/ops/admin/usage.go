package admin

import (
	"fmt"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// CommandQuota takes a SetQuota, and answers with a QuotaSet.
const CommandQuota = "quota"

const usagePage = 2000

// SetQuota changes a bucket's limits. Nil keeps one, and zero lifts it.
type SetQuota struct {
	Bucket string `json:"bucket"`
	Bytes  *int64 `json:"bytes,omitempty"`
	Files  *int64 `json:"files,omitempty"`
}

// Arguments implements Logged.
func (s SetQuota) Arguments() (string, bool) {
	text := func(name string, limit *int64) string {
		switch {
		case limit == nil:
			return ""
		case *limit == 0:
			return flagText(name, "none")
		}
		return flagText(name, *limit)
	}
	return s.Bucket + text("bytes", s.Bytes) + text("files", s.Files), true
}

// Quota is a bucket's limits. Zero is no limit.
type Quota struct {
	Bucket   string `json:"bucket"`
	MaxBytes int64  `json:"max_bytes"`
	MaxFiles int64  `json:"max_files"`
}

// QuotaSet is the controller's answer to a SetQuota.
type QuotaSet struct {
	Quota
	Version config.Version `json:"version"` // a config that has it
}

// Usage is what a bucket holds, as `baton usage` and S3's ?baton-usage show it.
type Usage struct {
	Quota
	Bytes     int64  `json:"bytes"`
	Files     int64  `json:"files"`
	Certainty string `json:"certainty"`
}

// UsageOf converts a server's answer.
func UsageOf(u wire.BucketUsage) Usage {
	return Usage{Quota{u.Name, u.Quota.Bytes, u.Quota.Files}, u.Bytes, u.Files, u.Certainty.String()}
}

// SetQuota returns the limits as they now stand, once every server that can be reached has them.
// An order that names no limit only shows them, and waits for no server.
func (c *Client) SetQuota(s SetQuota) (*Quota, error) {
	set, err := call[QuotaSet](c, CommandQuota, s, patience)
	if err != nil {
		return nil, err
	}
	if s.Bytes == nil && s.Files == nil {
		return &set.Quota, nil
	}
	if _, err := c.awaitEverywhere(set.Version); err != nil {
		return nil, fmt.Errorf("the quota is set, but %w", err)
	}
	return &set.Quota, nil
}

// Usage measures a bucket, or all buckets in order of name if it is empty.
func (c *Client) Usage(bucket string) ([]Usage, error) {
	status, err := c.Status()
	if err != nil {
		return nil, err
	}
	query := wire.Tally{Limit: usagePage}
	if bucket != "" {
		query = wire.Tally{From: bucket, Limit: 1}
	}
	all := []Usage{}
	for more := true; more; {
		reply, err := c.askAny(status.Servers, wire.Request{Tally: new(query)})
		if err != nil {
			return nil, fmt.Errorf("measuring buckets: %w", err)
		}
		for _, u := range reply.Usage {
			all, query.From = append(all, UsageOf(u)), u.Name+"\x00"
		}
		more = reply.More && bucket == ""
	}
	if bucket != "" && (len(all) == 0 || all[0].Bucket != bucket) {
		return nil, fmt.Errorf("there is no bucket %q", bucket)
	}
	return all, nil
}
