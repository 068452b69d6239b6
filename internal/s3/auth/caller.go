package auth

import (
	"errors"
	"net/http"
	"slices"
	"sync/atomic"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/form"
	"baton.example/baton/internal/s3/sts"
	"baton.example/baton/internal/server/access"
)

// caller is whoever signed a request.
type caller struct {
	access  *config.Key
	keyring *sigv4.Keyring
	secret  string // that the keyring has
}

// callers caches the derived signing keys of the access keys in use. An entry does not show that its key still exists. It is a
// direct-mapped cache, indexed by the key's random token, so it needs no lock. A collision only costs deriving the key again.
type callers [CacheSlots]atomic.Pointer[caller]

// CacheSlots is the size of that cache.
const CacheSlots = 1 << 17

func (v *verifier) authenticate(cfg *config.Config) (_ *config.Key, _ *config.Config, err error) {
	if v.ToSTS {
		v.STSBody, err = form.ReadPlain(v.Exchange)
	} else {
		v.Form, err = form.Read(v.Exchange)
	}
	if err != nil {
		return nil, nil, err
	}
	v.AccessKey = v.AccessKeyIn(v.Exchange)
	token := v.token()
	if sts.IsAccessKey(v.AccessKey) {
		return v.authenticateSession(token, cfg)
	}
	key, cfg, err := v.authenticateKey(cfg)
	if err == nil && token != "" { // its sender may believe that it limits the key
		return nil, nil, invalidToken("A token goes only with its own session's access key. Unset AWS_SESSION_TOKEN.")
	}
	return key, cfg, err
}

func (v *verifier) authenticateKey(cfg *config.Config) (_ *config.Key, _ *config.Config, err error) {
	v.Stranger = v.asksForPublicFile(cfg)
	if v.Stranger {
		// As for a key: a server that is cut off must not keep a file public.
		if cfg, err = v.Configs.Recent(); err != nil {
			return nil, nil, err
		}
		return new(config.Key), cfg, nil
	}
	id, named := config.ParseKeyID(v.AccessKey)
	if !named {
		if err := v.verify(v.rootKeyring()); err != nil {
			return nil, nil, err
		}
		return v.root.access, cfg, nil
	}
	key := cfg.Key(id)
	if key == nil && id.Born <= cfg.Version {
		return nil, nil, sigv4.UnknownKey() // no later config has it either, unless an import has yet to return
	}
	slot := &v.callers[id.Token%uint64(len(v.callers))]
	c := slot.Load()
	if c != nil && c.access == key {
		err = v.verify(c.keyring)
	} else {
		c, err = v.verifyAfresh(id, key)
	}
	if err != nil {
		return nil, nil, err
	}
	if key, cfg, err = v.recentKey(id); err != nil {
		return nil, nil, err
	}
	if secret, ok := v.secretOf(key, c); !ok || secret != c.secret {
		return nil, nil, sigv4.UnknownKey()
	}
	if c.access != key {
		c = &caller{access: key, keyring: c.keyring, secret: c.secret}
		slot.Store(c)
	}
	return key, cfg, nil
}

// recentKey follows a signature that has been verified. The key is nil if it has been revoked, or has never existed.
func (v *verifier) recentKey(id config.KeyID) (*config.Key, *config.Config, error) {
	cfg, err := v.Configs.Recent()
	if err == nil && cfg.Version < id.Born && cfg.Key(id) == nil {
		cfg, err = v.Configs.Latest()
	}
	if err != nil {
		return nil, nil, err
	}
	return cfg.Key(id), cfg, nil
}

func (v *verifier) rootKeyring() *sigv4.Keyring {
	if v.nextRoot != nil && v.AccessKey == v.NextRoot.AccessKey {
		return v.nextRoot
	}
	return v.root.keyring
}

// secretOf returns false for what is no access key, and for one whose cluster's secret has been removed from the file.
func (v *verifier) secretOf(key *config.Key, cached *caller) (string, bool) {
	switch {
	case key == nil || key.Role != config.NoRole || v.SecretOf[key.Secret] == nil:
		return "", false
	case key == cached.access:
		return cached.secret, true
	}
	return v.SecretOf[key.Secret](key.ID.String()), true
}

// verifyAfresh checks the signature of a key that is not cached. One that has yet to arrive is nil, and may derive from any
// of the cluster's secrets. So the caller must check later that the secret which fitted is the key's.
func (v *verifier) verifyAfresh(id config.KeyID, key *config.Key) (*caller, error) {
	query, err := v.Query, sigv4.UnknownKey()
	for digest, derive := range v.SecretOf {
		if key != nil && digest != key.Secret {
			continue
		}
		c := &caller{secret: derive(id.String())}
		c.keyring, v.Query = v.root.keyring.With(sigv4.Credentials{AccessKey: id.String(), SecretKey: c.secret}), query
		err = v.verify(c.keyring)
		if refusal, ok := errors.AsType[*sigv4.Error](err); !ok || refusal.Code != "SignatureDoesNotMatch" {
			return c, err
		}
	}
	return nil, err
}

// asksForPublicFile reports whether the request is an unsigned read, of a file that this server's config shows as
// public. Only such a stranger is let in, so no other causes a message to another process.
func (v *verifier) asksForPublicFile(cfg *config.Config) bool {
	signs := func(p sigv4.Param) bool { return sigv4.IsAuthParam(p.Name) }
	reads := v.R.Method == http.MethodGet || v.R.Method == http.MethodHead
	return v.AccessKey == "" && reads && v.R.ContentLength == 0 && v.Key != "" && cfg.BucketNamed(v.Bucket).Publishes(v.Key) &&
		v.R.Header["Authorization"] == nil && !slices.ContainsFunc(v.Query, signs)
}

// HolderOf returns the present rights of the access key that began a download from a bucket.
// public says that the rest is asked for by its version, and that the file is public.
func (a *Authenticator) HolderOf(accessKey string, cfg *config.Config, b *config.Bucket, public bool, now config.Time) (_ *config.Key, err error) {
	id, named := config.ParseKeyID(accessKey)
	reader := &config.Key{Grants: []config.Grant{{Bucket: b.ID, Right: config.Read}}}
	switch {
	case accessKey == "" && public:
		return reader, nil
	case accessKey == "":
		return new(config.Key), nil // a stranger's
	case !named: // the root, which is never revoked
		return reader, nil
	}
	if cfg.Version < id.Born && cfg.Key(id) == nil {
		if cfg, err = a.Configs.Latest(); err != nil {
			return nil, err
		}
	}
	key := cfg.Key(id)
	if key == nil || a.SecretOf[key.Secret] == nil {
		return nil, access.ErrRevoked
	}
	if public && !key.HasExpired(now) {
		return reader, nil
	}
	return key, nil
}
