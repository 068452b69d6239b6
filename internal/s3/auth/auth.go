// Package auth finds out who has sent a request: by a signature in its header, its URL or its form, which may be a session's,
// by a gateway's word for where it came from, or as a stranger who reads a public file. What the sender may do is for
// package access to say.
package auth

import (
	"cmp"
	"hash/maphash"
	"sync"
	"time"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/form"
	"baton.example/baton/internal/s3/sealed"
	"baton.example/baton/internal/s3/sts"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/sys/proxies"
)

// Configs is what authentication needs of an object.Service, which states each method's contract.
type Configs interface {
	Config() *config.Config
	Recent() (*config.Config, error)
	Latest() (*config.Config, error)
}

// Options configure an Authenticator. s3.Options describes them.
type Options struct {
	Configs  Configs
	Root     sigv4.Credentials
	NextRoot *sigv4.Credentials // nil unless the cluster's secret is being rotated
	SecretOf map[uint64]func(accessKey string) string
	Seals    sealed.Keys
	Region   Region
	Proxies  proxies.Trusted
	Now      func() time.Time
}

// Authenticator finds out who has sent a request.
type Authenticator struct {
	Options
	root     caller
	nextRoot *sigv4.Keyring
	callers  callers
	sessions sessions
	seed     maphash.Seed // of sessions
	vouchers sync.Map     // of gateways, by *config.Key
}

// New returns an Authenticator with no key in its cache.
func New(o Options) *Authenticator {
	a := &Authenticator{Options: o, seed: maphash.MakeSeed(), root: caller{access: &config.Key{Admin: true}, keyring: sigv4.NewKeyring(o.Root)}}
	if o.NextRoot != nil {
		a.nextRoot = sigv4.NewKeyring(*o.NextRoot)
	}
	return a
}

// Claim is what a request says of itself. Authenticate fills in all but the Sender and ToSTS, as far as it gets.
type Claim struct {
	Sender    Sender
	AccessKey string        // for a Session, its parent's
	Session   *sts.Session  // nil unless one has signed the request
	Payload   sigv4.Payload // what the signature says of the body and the headers
	Form      *form.Form    // nil unless the request is a browser's form
	Stranger  bool          // it is an unsigned read of a public file
	// SessionEnded must get the request refused. Its sender is known, so the refusal can wait for a body that is still coming.
	SessionEnded bool
	// ToSTS is set by the front end, for a call to that service. STSBody is then the body.
	ToSTS   bool
	STSBody []byte
}

// verifier is one call of Authenticate.
type verifier struct {
	*Authenticator
	*transport.Exchange
	*Claim
	hostBucket string
}

// Authenticate returns the signer's key, and the config by which to judge it, which may be later than cfg. hostBucket is
// the bucket if the Host names that. Until the signature has been verified, a request causes no message to another process.
func (a *Authenticator) Authenticate(x *transport.Exchange, c *Claim, hostBucket string, cfg *config.Config) (*config.Key, *config.Config, error) {
	v := verifier{a, x, c, hostBucket}
	return v.authenticate(cfg)
}

// IsRoot takes a key from Authenticate.
func (a *Authenticator) IsRoot(key *config.Key) bool { return key == a.root.access }

// IsAccessKey reports whether some text is the root's access key, or has the form of any other.
func (a *Authenticator) IsAccessKey(text string) bool {
	_, named := config.ParseKeyID(text)
	return named || sts.IsAccessKey(text) || text == a.Root.AccessKey || a.NextRoot != nil && text == a.NextRoot.AccessKey
}

// Region is the cluster's. If it is empty, a client may name any.
type Region string

// Name is the one that answers give.
func (r Region) Name() string { return cmp.Or(string(r), sigv4.Region) }

// Takes reports whether a client may call the region by this name. The default one is always taken:
// clients sign with it to ask where a bucket is, and so do Baton's own tools.
func (r Region) Takes(name string) bool { return r == "" || name == string(r) || name == sigv4.Region }
