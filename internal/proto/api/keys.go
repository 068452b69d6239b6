package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/sys/typed"
)

// The commands on access keys.
const (
	CommandCreateKey = "key create"
	CommandRevokeKey = "key revoke"
	CommandKeys      = "key list"
	// CommandRevokeExpired takes a RevokeExpired, and returns a KeysPage of what it has revoked.
	CommandRevokeExpired = "key revoke --expired"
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
	// Prefix confines it to the files whose names begin so. Expires is a duration from now, or a time.
	// An empty one is refused, since a script's unset variable must not widen a key.
	Prefix  *string `json:"prefix,omitempty"`
	Expires *string `json:"expires,omitempty"`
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
	_, err := k.ExpiresAt(config.TimeOf(time.Unix(1, 0)))
	return cmp.Or(k.checkPrefix(), err)
}

func (k *CreateKey) checkPrefix() error {
	switch {
	case k.Prefix == nil:
	case k.Admin || k.ReadAll || k.Gateway:
		return errors.New("--prefix limits --read and --write, and cannot be combined with another right")
	case *k.Prefix == "" || len(*k.Prefix) > config.MaxPrefix || !utf8.ValidString(*k.Prefix):
		return fmt.Errorf("--prefix is 1 to %d bytes of UTF-8", config.MaxPrefix)
	case strings.HasSuffix(*k.Prefix, "*"):
		return errors.New("--prefix is the start of a file's name, and no pattern: leave out the *")
	}
	return nil
}

// lastExpiryYear keeps an expiry within what a config.Time can hold.
const lastExpiryYear = 2200

// ExpiresAt returns zero for a key that lasts.
func (k *CreateKey) ExpiresAt(now config.Time) (config.Time, error) {
	if k.Expires == nil {
		return 0, nil
	}
	at, err := typed.Time(*k.Expires)
	if span, notSpan := typed.Duration(*k.Expires); notSpan == nil && span > 0 {
		at, err = now.Std().Add(span), nil
	}
	switch {
	case err != nil:
		return 0, errors.New("--expires is a duration above 0, such as 1h or 30d, or a time such as 2030-01-31T04:00Z")
	case at.Unix() <= 0 || at.Year() > lastExpiryYear:
		return 0, fmt.Errorf("--expires must lie between the years 1970 and %d", lastExpiryYear)
	}
	return config.TimeOf(at), nil
}

// Arguments implements Logged.
func (k *CreateKey) Arguments() (string, bool) {
	return k.Name + flagText("admin", k.Admin) + flagText("read-all", k.ReadAll) + flagText("gateway", k.Gateway) +
		flagText("read", strings.Join(k.Read, ",")) + flagText("write", strings.Join(k.Write, ",")) +
		flagText("no-destroy", k.NoDestroy) + flagText("prefix", *cmp.Or(k.Prefix, new(""))) +
		flagText("expires", *cmp.Or(k.Expires, new(""))), true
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
	Prefix    string    `json:"prefix,omitempty"`
	Expires   time.Time `json:"expires,omitzero"`
	Secret    uint64    `json:"secret_digest,string,omitempty"` // as in a config.Key

	// Term is only in an order to import, and is the export's.
	Term config.Term `json:"term,omitempty"`
}

// KeyOf describes an access key.
func KeyOf(c *config.Config, k *config.Key) Key {
	key := Key{
		AccessKey: k.ID.String(), Name: k.Name, Created: k.Created.Std(), Secret: k.Secret,
		Admin: k.Admin, ReadAll: k.ReadsAll, Gateway: k.ReadsRoutes, Read: []string{}, Write: []string{},
		NoDestroy: k.NoDestroy, Prefix: k.Prefix,
	}
	if k.Expires != 0 {
		key.Expires = k.Expires.Std()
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
	// Format is the newest that the asker knows. A controller of 0.6.0 shows narrowed keys to no other.
	Format format.Level `json:"format,omitempty"`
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

// RevokeExpired orders that a page of the keys which have expired no longer exist.
type RevokeExpired struct {
	From uint64 `json:"from,omitempty"` // the Next of the page before
}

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
