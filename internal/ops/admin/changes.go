package admin

import (
	"baton.example/baton/internal/proto/api"
)

// As returns a client whose orders are recorded under a name. The controller takes the word of whoever holds
// the cluster's secret. A console replaces the name with that of the credential.
func (c *Client) As(name string) *Client {
	named := *c
	named.by = name
	return &named
}

// Changes returns the latest orders that changed the config.
func (c *Client) Changes(last int) ([]api.Change, error) {
	changes, err := call[[]api.Change](c, api.CommandChanges, api.ChangesQuery{Last: last}, patience)
	if err != nil {
		return nil, err
	}
	return *changes, nil
}
