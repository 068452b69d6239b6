package config

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple KeyID Key Grant

// The bounds on access keys.
const (
	MaxKeys    = 500_000
	MaxGrants  = 1000 // of one key
	MaxKeyName = 128  // bytes
	MaxPrefix  = 1024 // bytes, as many as a file's name can have
)

// Right is what a key may do with a bucket. Each includes those before it.
type Right uint8

// The rights.
const (
	NoRight Right = iota
	Read
	Write
	Admin
)

// KeyID names an access key, and its secret derives from that name: the config holds no secret.
//
// Born tells a server that lacks the key whether it has been revoked or has yet to arrive. It also means that a late
// repeat of a request to create a key cannot bring back one that was revoked meanwhile.
type KeyID struct {
	Born  Version
	Token uint64 // random, and unique among the keys
}

const (
	keyPrefix   = "BK"
	bornDigits  = 10
	tokenDigits = 16
)

// String is the access key that S3 clients send.
func (id KeyID) String() string {
	return fmt.Sprintf("%s%0*X%0*X", keyPrefix, bornDigits, uint64(id.Born), tokenDigits, id.Token)
}

// ParseKeyID undoes String.
func ParseKeyID(text string) (KeyID, bool) {
	digits, ok := strings.CutPrefix(text, keyPrefix)
	if !ok || len(digits) != bornDigits+tokenDigits {
		return KeyID{}, false
	}
	born, bornErr := strconv.ParseUint(digits[:bornDigits], 16, 64)
	token, tokenErr := strconv.ParseUint(digits[bornDigits:], 16, 64)
	return KeyID{Version(born), token}, bornErr == nil && tokenErr == nil
}

// Key is an access key, or else an operator's credential. It never changes.
type Key struct {
	ID      KeyID
	Name    string // a label for operators, which several keys may share
	Created Time
	Admin   bool
	Grants  []Grant // in order of bucket

	// The rest is zero until the cluster has format 3.

	ReadsAll bool
	// Secret is the digest of the cluster's secret from which the key's derives. Zero stands for the oldest.
	Secret uint64
	// Imported says that the id was given out by another cluster, so its Born may be any version.
	Imported bool
	// Role is set for a credential, which S3 does not take. Proof is then the SHA-256 of its token.
	Role  Role
	Proof []byte

	// ReadsRoutes lets a gateway fetch the routes of every bucket. It is false until the cluster has format 5.
	ReadsRoutes bool
	// NoDestroy lets the key add versions, and remove none. It is false until the cluster has format 5.
	NoDestroy bool
	// Prefix begins the name of every file that the key can reach. Expires is zero for a key that lasts.
	// An older server would ignore both, so they are zero until the cluster has format 5.
	Prefix  string
	Expires Time
}

// HasExpired goes by the cluster's time, which can jump. So an expired key stays in the config until it is revoked.
func (k *Key) HasExpired(now Time) bool { return k.Expires != 0 && now >= k.Expires }

// Role is what a credential may do with the cluster. Each includes those before it.
type Role uint8

// The roles.
const (
	NoRole Role = iota
	Watch
	ManageTeams
	Operate
)

// Grant names its bucket by id, so it does not pass to a later bucket of the same name.
type Grant struct {
	Bucket record.BucketID
	Right  Right
}

// RightOn takes nil for a bucket that does not exist.
func (k *Key) RightOn(b *Bucket) Right {
	switch {
	case b.IsForWorkers():
		return NoRight
	case k.Admin:
		return Admin
	case b == nil && k.ReadsAll:
		return Read
	case b == nil:
		return NoRight
	}
	i, found := slices.BinarySearchFunc(k.Grants, b.ID, func(g Grant, id record.BucketID) int { return cmp.Compare(g.Bucket, id) })
	switch {
	case found:
		return k.Grants[i].Right
	case k.ReadsAll:
		return Read
	}
	return NoRight
}

// keyState is the keys' part of a Config.
type keyState struct {
	keys          keyTable  `msg:"Keys"`
	revoked       numberSet `msg:"Revoked"`                 // the tokens of the access keys that have been revoked
	forgotRevoked bool      `msg:"ForgotRevoked,omitempty"` // some may be missing from revoked
}

type keyTable struct{ sparseTable[Key, *Key] }

func (k *Key) tableKey() uint64 { return k.ID.Token }

// Key returns nil for a key that was revoked, never existed, or was born after this version.
func (c *Config) Key(id KeyID) *Key {
	if k := c.KeyWithToken(id.Token); k != nil && k.ID == id {
		return k
	}
	return nil
}

// KeyWithToken returns nil for an unknown token.
func (c *Config) KeyWithToken(token uint64) *Key { return c.keys.Get(token) }

// KeyCount counts the keys that have not been revoked.
func (c *Config) KeyCount() int { return c.keys.Len() }

// KeysFrom yields the keys in order of token, from the given one on.
func (c *Config) KeysFrom(token uint64) iter.Seq[*Key] { return c.keys.From(token) }

func (e *editor) createKey(k Key) error {
	_, replaced := e.keys.edit(e.Config).Set(k.ID.Token, &k)
	e.bulk += k.Bulk()
	return cmp.Or(require(!replaced && (k.ID.Born == e.Version || k.Imported), "a key needs a token of its own, and this version"), e.checkKey(&k))
}

func (e *editor) regrant(from Key) error {
	old := e.Key(from.ID)
	if old == nil || !e.Site.Standby {
		return require(false, "only a key of a standby takes other grants")
	}
	k := *old
	k.Grants = from.Grants
	e.keys.edit(e.Config).Set(k.ID.Token, &k)
	e.bulk += k.Bulk() - old.Bulk()
	return e.checkKey(&k)
}

func (e *editor) revokeKey(id KeyID) error {
	k := e.Key(id)
	if k != nil && k.Role == NoRole {
		e.rememberRevoked(id)
	}
	if old, had := e.keys.edit(e.Config).Delete(id.Token); had {
		e.bulk -= old.Bulk()
	}
	return require(k != nil, "no such key")
}

func (c *Config) checkKey(k *Key) error {
	var previous record.BucketID
	for _, g := range k.Grants {
		if g.Bucket <= previous || g.Bucket > c.LastBucket || g.Right != Read && g.Right != Write {
			return require(false, "its grants must be to read or write buckets that were given out, in order")
		}
		previous = g.Bucket
	}
	return require(k.ID.Born <= c.Version || k.Imported, "it is from a later config")
}
