package admin

import (
	"baton.example/baton/internal/proto/api"
)

// Salvage asks what would be lost, or goes ahead.
func (c *Client) Salvage(s api.Salvage) (*api.Salvaged, error) {
	return call[api.Salvaged](c, api.CommandSalvage, s, patience)
}
