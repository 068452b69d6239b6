package admin

import (
	"cmp"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// CreateKey returns a key that works on every server at once.
func (c *Client) CreateKey(k api.CreateKey) (*api.Key, error) {
	if err := k.Check(); err != nil {
		return nil, Refusal(err.Error())
	}
	k.Token = c.token(k.Token)
	return call[api.Key](c, api.CommandCreateKey, k, patience)
}

// Keys lists keys in order of name, and then of age.
func (c *Client) Keys(query api.KeysQuery) ([]api.Key, error) {
	keys := []api.Key{}
	for more := true; more; {
		page, err := call[api.KeysPage](c, api.CommandKeys, query, patience)
		if err != nil {
			return nil, err
		}
		keys, query.From, more = append(keys, page.Keys...), page.Next, page.Next != 0
	}
	slices.SortFunc(keys, func(a, b api.Key) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.AccessKey, b.AccessKey))
	})
	return keys, nil
}

// RevokeKey returns once every server that can be reached refuses the key.
func (c *Client) RevokeKey(accessKey string) (*api.Revoked, error) {
	id, ok := config.ParseKeyID(accessKey)
	if !ok {
		// The text is not repeated: it may be a secret key, given by mistake.
		return nil, Refusal("that is not an access key that baton key list shows")
	}
	// To the controller, revoking a key twice is harmless. So a mistyped one has to be caught here.
	found, err := c.Keys(api.KeysQuery{From: id.Token, Only: true})
	if err != nil {
		return nil, err
	}
	if len(found) == 0 || found[0].AccessKey != id.String() {
		return nil, Refusal(fmt.Sprintf("there is no key %s: it is mistyped, or has been revoked", id))
	}
	revoked, err := call[api.Revoked](c, api.CommandRevokeKey, api.RevokeKey{Key: id}, patience)
	if err != nil {
		return nil, err
	}
	revoked.Key = found[0]
	if revoked.Unreachable, err = c.awaitEverywhere(revoked.Version); err != nil {
		return nil, fmt.Errorf("the key is revoked, but %w", err)
	}
	return revoked, nil
}
