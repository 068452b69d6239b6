package config

import "baton.example/baton/internal/proto/format"

const (
	// RevokedFormat is the format from which the config remembers the access keys that it has revoked.
	RevokedFormat format.Level = 4
	// maxRevoked bounds how many it remembers.
	maxRevoked = 2 * MaxKeys
)

// HasRevoked reports whether this cluster remembers revoking a key. An import must not bring that one back.
func (c *Config) HasRevoked(id KeyID) bool { return c.revoked.Contains(id.Token) }

// Revoked returns the tokens of the keys that HasRevoked knows, in order.
func (c *Config) Revoked() []uint64 { return c.revoked.Keys() }

// KnowsEveryRevocation reports whether a key that HasRevoked does not know is sure never to have been revoked here.
func (c *Config) KnowsEveryRevocation() bool { return c.Format >= RevokedFormat && !c.forgotRevoked }

func (e *editor) revokeToken(token uint64) error {
	e.rememberRevoked(KeyID{Token: token})
	return require(e.Site.Standby, "only a standby revokes a key that it does not have")
}

// dropKey removes a key that may come back.
func (e *editor) dropKey(id KeyID) error {
	k := e.Key(id)
	if k != nil {
		e.keys.edit(e.Config).Delete(id.Token)
		e.bulk -= k.Bulk()
	}
	return require(k != nil, "no such key")
}

// rememberRevoked must be called for each access key that is revoked.
func (e *editor) rememberRevoked(id KeyID) {
	switch {
	case e.Format < RevokedFormat: // an older process would drop it from its snapshots
	case e.revoked.Len() < maxRevoked:
		e.revoked.insert(e.Config, id.Token)
	default:
		e.forgotRevoked = true
	}
}
