package admin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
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

// awaitRefusal is awaitEverywhere for a version that lacks a key, or for the present one if v is 0. It fails if most servers
// cannot be reached: they confirm each other's config, and cannot tell a control plane that is cut off from one that is down.
func (c *Client) awaitRefusal(v config.Version) (unreachable []string, err error) {
	status, err := c.Status()
	if err != nil {
		return nil, fmt.Errorf("the servers could not be asked whether they know: %w", err)
	}
	if unreachable, err = c.awaitEverywhere(cmp.Or(v, status.Version)); err != nil {
		return nil, err
	}
	if mayBeMost(status.Servers, unreachable) {
		return nil, fmt.Errorf("most servers cannot be reached, and may go on taking it: reconnect %s, or stop them, and drain those that are gone", strings.Join(unreachable, ", "))
	}
	return unreachable, nil
}

// mayBeMost reports whether the servers that are away may take themselves for most servers. They count by their own config,
// which may lack the servers that joined last, and in which those that hold no slot may or may not be Voters.
func mayBeMost(servers []api.Server, away []string) bool {
	var all, atWorst []*config.Server
	knows, anyHolds := map[config.ServerID]int{}, false
	for _, s := range servers {
		if s.Drained {
			continue
		}
		placed, isAway := &config.Server{ID: s.ID, Name: s.Name, Zone: s.Zone, Address: s.Address}, slices.Contains(away, s.Name)
		if isAway {
			knows[s.ID] = cmp.Or(s.Knows, int(servers[len(servers)-1].ID)) // an older controller does not say
		}
		if isAway || s.Slots > 0 {
			atWorst = append(atWorst, placed)
		}
		all, anyHolds = append(all, placed), anyHolds || s.Slots > 0
	}
	wereEverMost := func(fleet []*config.Server) bool {
		for n := range fleet {
			next := math.MaxInt
			if n+1 < len(fleet) {
				next = int(fleet[n+1].ID)
			}
			// A server that knows of the next one has a later config than those that had only these.
			leftBehind := func(s *config.Server) bool { return knows[s.ID] > 0 && knows[s.ID] < next }
			if slices.ContainsFunc(fleet[:n+1], leftBehind) && config.Weigh(fleet[:n+1], leftBehind) > 0 {
				return true
			}
		}
		return false
	}
	return wereEverMost(all) || anyHolds && wereEverMost(atWorst)
}
