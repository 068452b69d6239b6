package api

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"baton.example/baton/internal/proto/config"
)

// The commands on access keys.
const (
	CommandCreateKey = "key create"
	CommandRevokeKey = "key revoke"
	CommandKeys      = "key list"
)

// CreateKey orders an access key. A bucket in both lists may be written.
type CreateKey struct {
	// Token makes a repeated request harmless. The client draws one if it is zero.
	Token uint64   `json:"token"`
	Name  string   `json:"name"`
	Admin bool     `json:"admin,omitempty"`
	Read  []string `json:"read,omitempty"`
	Write []string `json:"write,omitempty"`
	// ReadAll covers the buckets that are created later too.
	ReadAll bool `json:"read_all,omitempty"`
	// Gateway lets it fetch the routes of every bucket.
	Gateway bool `json:"gateway,omitempty"`
	// NoDestroy lets it write only where versioning is enabled, and remove no version.
	NoDestroy bool `json:"no_destroy,omitempty"`
	// Secret is the digest of the cluster's secret from which the key's is to derive.
	Secret uint64 `json:"secret_digest,string,omitempty"`
}

// Check reports what is wrong with the order, whatever the cluster looks like.
func (k *CreateKey) Check() error {
	switch grants := len(k.Read) + len(k.Write); {
	case k.Name == "" || len(k.Name) > config.MaxKeyName || !utf8.ValidString(k.Name) ||
		strings.ContainsFunc(k.Name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return fmt.Errorf("a key's name is 1 to %d bytes of printable text", config.MaxKeyName)
	case k.Admin && (grants > 0 || k.ReadAll):
		return errors.New("--admin covers every bucket, and cannot be combined with --read, --read-all or --write")
	case k.Gateway && (grants > 0 || k.ReadAll || k.Admin):
		return errors.New("--gateway makes a key with no right to any file, and cannot be combined with another right")
	case !k.Admin && !k.ReadAll && !k.Gateway && grants == 0:
		return errors.New("say what the key may do, with --read BUCKET, --write BUCKET, --read-all or --admin")
	case k.NoDestroy && (k.Admin || k.Gateway):
		return errors.New("--no-destroy limits what --write allows, and cannot be combined with --admin or --gateway")
	case grants > config.MaxGrants:
		return fmt.Errorf("a key can name at most %d buckets", config.MaxGrants)
	}
	return nil
}

// Arguments implements Logged.
func (k *CreateKey) Arguments() (string, bool) {
	return k.Name + flagText("admin", k.Admin) + flagText("read-all", k.ReadAll) + flagText("gateway", k.Gateway) +
		flagText("read", strings.Join(k.Read, ",")) + flagText("write", strings.Join(k.Write, ",")) +
		flagText("no-destroy", k.NoDestroy), true
}

// Key describes an access key. It holds no secret. Buckets that have been deleted are left out.
type Key struct {
	AccessKey string    `json:"access_key"`
	Name      string    `json:"name"`
	Created   time.Time `json:"created"`
	Admin     bool      `json:"admin"`
	Read      []string  `json:"read"`
	Write     []string  `json:"write"`
	ReadAll   bool      `json:"read_all"`
	Gateway   bool      `json:"gateway,omitempty"`
	NoDestroy bool      `json:"no_destroy,omitempty"`
	Secret    uint64    `json:"secret_digest,string,omitempty"` // as in a config.Key
}

// KeyOf describes an access key.
func KeyOf(c *config.Config, k *config.Key) Key {
	key := Key{
		AccessKey: k.ID.String(), Name: k.Name, Created: k.Created.Std(), Secret: k.Secret,
		Admin: k.Admin, ReadAll: k.ReadsAll, Gateway: k.ReadsRoutes, Read: []string{}, Write: []string{},
		NoDestroy: k.NoDestroy,
	}
	for _, g := range k.Grants {
		if b := c.Bucket(g.Bucket); b != nil && g.Right == config.Write {
			key.Write = append(key.Write, b.Name)
		} else if b != nil {
			key.Read = append(key.Read, b.Name)
		}
	}
	slices.Sort(key.Read)
	slices.Sort(key.Write)
	return key
}

// KeysQuery picks keys. Its zero value picks all.
type KeysQuery struct {
	Name   string `json:"name,omitempty"`
	Bucket string `json:"bucket,omitempty"` // those that can read it
	From   uint64 `json:"from,omitempty"`   // the Next of the page before
	Only   bool   `json:"only,omitempty"`   // no key but the one at From
}

// KeysPage is the answer to a KeysQuery.
type KeysPage struct {
	Keys []Key  `json:"keys"`
	Next uint64 `json:"next,omitempty"`
}

// RevokeKey orders that a key no longer exist.
type RevokeKey struct {
	Key config.KeyID `json:"key"`
}

// Arguments implements Logged.
func (r RevokeKey) Arguments() (string, bool) { return r.Key.String(), true }

// KeysTrustedFor is how long a server takes access keys after it has last heard from the controller, or from most servers.
const KeysTrustedFor = 20 * time.Second

// Revoked is the outcome of a revocation. The controller gives its Version and Repeated.
type Revoked struct {
	Key
	Version config.Version `json:"version"` // a config that lacks the key
	// Repeated says that the key had been revoked before. Only its AccessKey is then known.
	Repeated bool `json:"repeated"`
	// Everywhere says that no server is Unconfirmed.
	Everywhere bool `json:"everywhere"`
	// Confirmed are the servers that have said that they refuse the key. Nothing is known of the Unconfirmed.
	Confirmed   []string `json:"confirmed"`
	Unconfirmed []string `json:"unconfirmed"`
	// Unreachable are those of the Unconfirmed that did not answer. The others answered with an older config.
	Unreachable []string `json:"unreachable"`
	// Drained are no longer servers of the cluster, and were not asked.
	Drained []string `json:"drained"`
}

// Shortfall returns an error unless every server has confirmed the revocation.
func (r *Revoked) Shortfall() error {
	if r.Everywhere {
		return nil
	}
	return fmt.Errorf("%s may still take the key: reconnect or stop them, and run this again", strings.Join(r.Unconfirmed, ", "))
}
