package admin

import (
	"cmp"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/sys/env"
)

// CreateKey returns a key that works on every server at once.
func (c *Client) CreateKey(k api.CreateKey) (*api.Key, error) {
	if err := k.Check(); err != nil {
		return nil, Refusal(err.Error())
	}
	k.Token = c.token(k.Token)
	return call[api.Key](c, api.CommandCreateKey, k, patience)
}

// RevokeExpired revokes every key that has expired, and returns those. Servers refuse them already, so it asks none.
func (c *Client) RevokeExpired() ([]api.Key, error) {
	keys := []api.Key{}
	for order, more := (api.RevokeExpired{}), true; more; {
		page, err := call[api.KeysPage](c, api.CommandRevokeExpired, order, patience)
		if err != nil {
			return nil, err
		}
		keys, order.From, more = append(keys, page.Keys...), page.Next, page.Next != 0
	}
	return keys, nil
}

// Keys lists keys in order of name, and then of age.
func (c *Client) Keys(query api.KeysQuery) ([]api.Key, error) {
	keys := []api.Key{}
	query.Format = format.Newest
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

// RevokeKey revokes a key, and says which servers have confirmed that. A repeat asks the servers again.
func (c *Client) RevokeKey(accessKey string) (*api.Revoked, error) {
	id, ok := config.ParseKeyID(accessKey)
	if !ok {
		// The text is not repeated: it may be a secret key, given by mistake.
		return nil, Refusal("that is not an access key that baton key list shows")
	}
	// To the controller, revoking no key is harmless. So a mistyped one has to be caught here.
	mistyped := Refusal(fmt.Sprintf("there is no key %s, and none is known to have been revoked", id))
	found, err := c.Keys(api.KeysQuery{From: id.Token, Only: true})
	if err != nil {
		return nil, err
	}
	if len(found) > 0 && found[0].AccessKey != id.String() {
		return nil, mistyped
	}
	r, err := call[api.Revoked](c, api.CommandRevokeKey, api.RevokeKey{Key: id}, patience)
	switch {
	case err != nil:
		return nil, err
	case len(found) > 0:
		r.Key, r.Repeated = found[0], false
	case r.Repeated:
		r.AccessKey = id.String()
	default:
		return nil, mistyped
	}
	status, err := c.Status()
	if err != nil {
		return nil, fmt.Errorf("the key is revoked, but %w", notAsked(err))
	}
	lapses := c.rt.Elapsed() + status.FormerTrust
	tally(r, c.awaitVersion(status.Servers, r.Version), status.Departed)
	if left := lapses - c.rt.Elapsed(); r.Everywhere && left > 0 {
		c.waiting("a drained or replaced process may still run behind a cut, and has yet to stop trusting its keys")
		env.Sleep(c.rt, left)
	}
	return r, nil
}

// tally fills in who has confirmed a revocation. A server that was written off may still run behind a cut.
func tally(r *api.Revoked, servers spread, departed []api.Departed) {
	r.Confirmed, r.Unreachable, r.Drained = servers.have, servers.unreachable, []string{}
	for _, s := range departed {
		if s.WrittenOff {
			r.Unreachable = append(r.Unreachable, s.Name)
		} else {
			r.Drained = append(r.Drained, s.Name)
		}
	}
	r.Unconfirmed = append(slices.Clone(r.Unreachable), servers.behind...)
	r.Everywhere = len(r.Unconfirmed) == 0
}
