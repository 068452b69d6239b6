package api

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
)

// The commands on credentials.
const (
	CommandCreateCredential = "credential create" // CreateCredential to Credential
	CommandRevokeCredential = "credential revoke" // RevokeCredential to Credential
	CommandCredentials      = "credential list"   // nothing to a list of Credential
	CommandCheckCredential  = "credential check"  // Proof to Credential
)

// Root is what the record of changes calls whoever holds the cluster's secret.
const Root = "root"

// RoleName is a config.Role as users write it.
type RoleName string

func roleNames() []RoleName {
	return []RoleName{config.Watch: "watch", config.ManageTeams: "teams", config.Operate: "operate"}
}

// NameOf converts a role.
func NameOf(r config.Role) RoleName { return roleNames()[r] }

// Role returns config.NoRole for an unknown name.
func (n RoleName) Role() config.Role {
	return config.Role(max(0, slices.Index(roleNames(), RoleName(strings.ToLower(string(n))))))
}

// Proof is the SHA-256 of a credential's token. Only the token's holder and the console ever see the token itself.
type Proof [sha256.Size]byte

// ProofOf hashes a token.
func ProofOf(token string) Proof { return sha256.Sum256([]byte(token)) }

// KeyToken is where the config keeps the credential among its keys.
func (p Proof) KeyToken() uint64 { return binary.BigEndian.Uint64(p[:]) }

// Credential describes an operator's or a service's right to give commands.
type Credential struct {
	Name    string    `json:"name"`
	Role    RoleName  `json:"role"`
	Created time.Time `json:"created"`
}

// CreateCredential orders one. Repeating the order is harmless.
type CreateCredential struct {
	Name  string   `json:"name"`
	Role  RoleName `json:"role"`
	Proof Proof    `json:"proof"`
}

// Check reports what is wrong with the order, whatever the cluster looks like.
func (c *CreateCredential) Check() error {
	const maxName, letters = 64, "abcdefghijklmnopqrstuvwxyz0123456789.-_@"
	switch {
	case c.Name == "" || len(c.Name) > maxName || strings.Trim(c.Name, letters) != "":
		return fmt.Errorf("a credential's name is 1 to %d lower-case letters, digits and the signs . - _ @", maxName)
	case c.Name == Root:
		return errors.New("the name root stands for whoever has the cluster's secret")
	case c.Role.Role() == config.NoRole:
		return fmt.Errorf("--role must be watch, teams or operate, not %q", c.Role)
	}
	return nil
}

// Arguments implements Logged.
func (c *CreateCredential) Arguments() (string, bool) { return c.Name + flagText("role", c.Role), true }

// RevokeCredential orders that no credential have the name. The answer is empty if none had.
type RevokeCredential struct {
	Name string `json:"name"`
}

// Arguments implements Logged.
func (r RevokeCredential) Arguments() (string, bool) { return r.Name, true }
