package admin

import (
	"strings"

	"baton.example/baton/internal/proto/api"
)

// Overview gives up sooner than other calls, as its caller asks again anyway.
func (c *Client) Overview() (*api.Overview, error) {
	return call[api.Overview](c, api.CommandOverview, struct{}{}, attempt)
}

// BucketNames returns the first few that start with prefix.
func (c *Client) BucketNames(prefix string, most int) ([]string, error) {
	page, err := call[api.RoutesPage](c, api.CommandRoutes, api.RoutesQuery{From: prefix}, attempt)
	if err != nil {
		return nil, err
	}
	names := []string{}
	for _, r := range page.Routes {
		if r.From == 0 && len(names) < most && strings.HasPrefix(r.Bucket, prefix) {
			names = append(names, r.Bucket)
		}
	}
	return names, nil
}
