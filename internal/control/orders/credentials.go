package orders

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// A credential is kept among the access keys, as one that has a role and no right in S3.

const maxCredentials = 10000

// CreateCredential makes a credential with a name of its own.
func (d *Draft) CreateCredential(order *api.CreateCredential) (*api.Credential, error) {
	if err := order.Check(); err != nil {
		return nil, err
	}
	known := credentials(d.Config)
	for i := range d.Delta.CreateKeys {
		if k := &d.Delta.CreateKeys[i]; k.Role != config.NoRole {
			known = append(known, k)
		}
	}
	if i := slices.IndexFunc(known, func(k *config.Key) bool { return k.Name == order.Name }); i >= 0 {
		if !proves(order.Proof, known[i]) {
			return nil, fmt.Errorf("there is a credential named %s already", order.Name)
		}
		return describeCredential(known[i]), nil
	}
	if len(known) >= maxCredentials {
		return nil, fmt.Errorf("the cluster has %d credentials, the most that it can have", maxCredentials)
	}
	k := config.Key{
		ID:   config.KeyID{Born: d.Config.Version + 1, Token: order.Proof.KeyToken()},
		Name: order.Name, Created: d.Now, Role: order.Role.Role(), Proof: order.Proof[:],
	}
	return describeCredential(&k), d.addKey(k)
}

// RevokeCredential removes a credential, if it exists.
func (d *Draft) RevokeCredential(order *api.RevokeCredential) (*api.Credential, error) {
	for _, k := range credentials(d.Config) {
		if k.Name == order.Name {
			d.removeKey(k.ID)
			return describeCredential(k), nil
		}
	}
	return &api.Credential{}, nil
}

// ListCredentials returns them in order of name.
func ListCredentials(c *config.Config, _ struct{}) (*[]api.Credential, error) {
	all := []api.Credential{}
	for _, k := range credentials(c) {
		all = append(all, *describeCredential(k))
	}
	slices.SortFunc(all, func(a, b api.Credential) int { return cmp.Compare(a.Name, b.Name) })
	return &all, nil
}

// CheckCredential returns the credential whose token has the given hash.
func CheckCredential(c *config.Config, proof api.Proof) (*api.Credential, error) {
	if k := c.KeyWithToken(proof.KeyToken()); k != nil && proves(proof, k) {
		return describeCredential(k), nil
	}
	return nil, errors.New("the token is not that of a credential: it is mistyped, or has been revoked")
}

func proves(proof api.Proof, k *config.Key) bool {
	return k.Role != config.NoRole && subtle.ConstantTimeCompare(proof[:], k.Proof) == 1
}

func credentials(c *config.Config) (all []*config.Key) {
	for k := range c.KeysFrom(0) {
		if k.Role != config.NoRole {
			all = append(all, k)
		}
	}
	return all
}

func describeCredential(k *config.Key) *api.Credential {
	return &api.Credential{Name: k.Name, Role: api.NameOf(k.Role), Created: k.Created.Std()}
}
