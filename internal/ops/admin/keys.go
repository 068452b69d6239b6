package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// mostWitnesses is how many servers are asked which config they last saw another have.
const mostWitnesses = 32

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

// EndKey revokes a key, and returns once no server takes it.
func (c *Client) EndKey(accessKey string) (*api.Revoked, error) {
	revoked, err := c.RevokeKey(accessKey)
	if err == nil && len(revoked.Unreachable) > 0 {
		c.waiting(fmt.Sprintf("%s cannot be reached, and may take the key for another %v", strings.Join(revoked.Unreachable, ", "), api.KeysTrustedFor))
		env.Sleep(c.rt, api.KeysTrustedFor)
	}
	return revoked, err
}

// RevokeKey returns once every server that can be reached refuses the key, and the others will within api.KeysTrustedFor.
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
		problem := fmt.Sprintf("there is no key %s: it is mistyped, or has been revoked", id)
		// This may be the repeat of a revocation that most servers had missed.
		if _, err := c.awaitRefusal(0); err != nil {
			problem += ". If it has, " + err.Error()
		}
		return nil, Refusal(problem)
	}
	revoked, err := call[api.Revoked](c, api.CommandRevokeKey, api.RevokeKey{Key: id}, patience)
	if err != nil {
		return nil, err
	}
	revoked.Key = found[0]
	if revoked.Unreachable, err = c.awaitRefusal(revoked.Version); err != nil {
		return nil, fmt.Errorf("the key is revoked, but %w", err)
	}
	return revoked, nil
}

// awaitRefusal is awaitEverywhere for a version that lacks a key, or for the present one if v is 0. It fails unless the servers that
// cannot be reached are known to be too few to confirm each other's config: they cannot tell a control plane that is cut off from one that is down.
func (c *Client) awaitRefusal(v config.Version) (unreachable []string, err error) {
	status, err := c.Status()
	if err != nil {
		return nil, notAsked(err)
	}
	if unreachable, err = c.awaitEverywhere(cmp.Or(v, status.Version)); err != nil || len(unreachable) == 0 {
		return unreachable, err
	}
	most, err := c.mayBeMost(unreachable)
	if err != nil {
		return nil, notAsked(err)
	}
	if len(most) > 0 {
		return nil, fmt.Errorf("servers that cannot be reached may count as most servers, and may go on taking it: "+
			"reconnect %s, or stop them, and drain those that are gone", strings.Join(most, ", "))
	}
	return unreachable, nil
}

// mayBeMost names the servers that may take themselves for most servers, given those that cannot be reached.
func (c *Client) mayBeMost(unreachable []string) ([]string, error) {
	query := api.StatusQuery{Away: map[config.ServerID]config.Version{}}
	status, err := call[api.Status](c, api.CommandStatus, query, patience)
	if err != nil {
		return nil, err
	}
	var witnesses []api.Server
	for _, s := range status.Servers {
		if slices.Contains(unreachable, s.Name) {
			query.Away[s.ID] = 0
		} else if len(witnesses) < mostWitnesses {
			witnesses = append(witnesses, s)
		}
	}
	if status.Away != nil {
		for _, id := range status.Away.Unlisted {
			query.Away[id] = 0
		}
		c.askWitnesses(witnesses, query.Away) // a new controller has not heard those that went away before its term
		if status, err = call[api.Status](c, api.CommandStatus, query, patience); err != nil {
			return nil, err
		}
	}
	switch {
	case status.Away != nil:
		return status.Away.MayBeMost, nil
	case len(unreachable) > 1: // an older controller keeps no history, so any two may be most
		return unreachable, nil
	}
	return nil, nil
}

// askWitnesses raises each version in away to the newest that a witness has seen that server have.
func (c *Client) askWitnesses(witnesses []api.Server, away map[config.ServerID]config.Version) {
	for _, id := range slices.Sorted(maps.Keys(away)) {
		var answered []api.Server
		for i, reply := range c.askAll(witnesses, wire.Request{Witness: &wire.Witness{Server: id}}) {
			if reply != nil {
				away[id], answered = max(away[id], reply.Version), append(answered, witnesses[i])
			}
		}
		witnesses = answered
	}
}
