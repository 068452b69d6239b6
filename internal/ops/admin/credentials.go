package admin

import (
	"crypto/rand"
	"slices"

	"baton.example/baton/internal/proto/api"
)

// TokenPrefix begins every credential's token, so that people and scanners can tell what they have found.
const TokenPrefix = "baton_"

// CreateCredential returns the token, which is stored nowhere.
func (c *Client) CreateCredential(name string, role api.RoleName) (token string, err error) {
	token = TokenPrefix + rand.Text()
	_, err = call[api.Credential](c, api.CommandCreateCredential, api.CreateCredential{Name: name, Role: role, Proof: api.ProofOf(token)}, patience)
	return token, err
}

// Credentials lists them in order of name.
func (c *Client) Credentials() ([]api.Credential, error) {
	all, err := call[[]api.Credential](c, api.CommandCredentials, struct{}{}, patience)
	if err != nil {
		return nil, err
	}
	return *all, nil
}

// RevokeCredential takes effect at once, since the controller is asked about a token at each use.
func (c *Client) RevokeCredential(name string) (*api.Credential, error) {
	// To the controller, revoking twice is harmless. So a mistyped name has to be caught here.
	all, err := c.Credentials()
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(all, func(known api.Credential) bool { return known.Name == name })
	if i < 0 {
		// The text is not repeated: it may be a token, given by mistake.
		return nil, Refusal("that is not a name that baton credential list shows")
	}
	_, err = call[api.Credential](c, api.CommandRevokeCredential, api.RevokeCredential{Name: name}, patience)
	return &all[i], err
}

// CheckCredential returns a Refusal for a token that was revoked or never given out.
func (c *Client) CheckCredential(token string) (*api.Credential, error) {
	return call[api.Credential](c, api.CommandCheckCredential, api.ProofOf(token), attempt)
}
