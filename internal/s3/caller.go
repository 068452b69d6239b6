package s3

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/connlimit"
)

// caller is whoever signed a request.
type caller struct {
	access  *config.Key
	keyring *sigv4.Keyring
	secret  string // that the keyring has
}

// callers caches the derived signing keys of the access keys in use. An entry does not show that its key still exists. It is a
// direct-mapped cache, indexed by the key's random token, so it needs no lock. A collision only costs deriving the key again.
type callers [1 << 17]atomic.Pointer[caller]

// authenticate sets the caller, and the config by which it is judged. Until the signature has been verified,
// a request causes no message to another process.
func (q *request) authenticate() (err error) {
	if q.form, err = q.readForm(); err != nil {
		return err
	}
	q.claimed = q.accessKey()
	if q.asksForPublicFile() {
		return q.admitStranger()
	}
	id, named := config.ParseKeyID(q.claimed)
	if !named {
		return q.authenticateRoot()
	}
	key := q.config.Key(id)
	if key == nil && id.Born <= q.config.Version {
		return sigv4.UnknownKey() // no later config has it either, unless an import has yet to return
	}
	slot := &q.callers[id.Token%uint64(len(q.callers))]
	c := slot.Load()
	if c != nil && c.access == key {
		err = q.verify(c.keyring)
	} else {
		c, err = q.verifyAfresh(id, key)
	}
	if err != nil {
		return err
	}
	cfg, err := q.Backend.Recent()
	if err == nil && cfg.Version < id.Born && cfg.Key(id) == nil {
		cfg, err = q.Backend.Latest()
	}
	if err != nil {
		return err
	}
	key = cfg.Key(id)
	if secret, ok := q.secretOf(key, c); !ok || secret != c.secret {
		return sigv4.UnknownKey()
	}
	if c.access != key {
		c = &caller{access: key, keyring: c.keyring, secret: c.secret}
		slot.Store(c)
	}
	q.access = key
	q.useConfig(cfg)
	q.identify(key)
	return q.keepConnection()
}

// keepConnection counts the request among its key's.
func (q *request) keepConnection() error {
	if connlimit.KeepFor(q.r, q.claimed) {
		return nil
	}
	q.set("Connection", "close")
	return &apiError{http.StatusServiceUnavailable, "SlowDown",
		"This access key has nearly all of the server's connections, or of its room for large headers. Nothing has changed; try again."}
}

func (q *request) authenticateRoot() error {
	keyring := q.root.keyring
	if q.Next != nil && q.claimed == q.Next.Credentials.AccessKey {
		keyring = q.nextRoot
	}
	if err := q.verify(keyring); err != nil {
		return err
	}
	q.access = q.root.access
	q.identify(nil)
	return q.keepConnection()
}

// secretOf returns false for what is no access key, and for one whose cluster's secret has been removed from the file.
func (q *request) secretOf(key *config.Key, cached *caller) (string, bool) {
	switch {
	case key == nil || key.Role != config.NoRole || q.SecretOf[key.Secret] == nil:
		return "", false
	case key == cached.access:
		return cached.secret, true
	}
	return q.SecretOf[key.Secret](key.ID.String()), true
}

// verifyAfresh checks the signature of a key that is not cached. One that has yet to arrive is nil, and may derive from any
// of the cluster's secrets. So the caller must check later that the secret which fitted is the key's.
func (q *request) verifyAfresh(id config.KeyID, key *config.Key) (*caller, error) {
	query, err := q.query, sigv4.UnknownKey()
	for digest, derive := range q.SecretOf {
		if key != nil && digest != key.Secret {
			continue
		}
		c := &caller{secret: derive(id.String())}
		c.keyring, q.query = q.root.keyring.With(sigv4.Credentials{AccessKey: id.String(), SecretKey: c.secret}), query
		err = q.verify(c.keyring)
		if refusal, ok := errors.AsType[*sigv4.Error](err); !ok || refusal.Code != "SignatureDoesNotMatch" {
			return c, err
		}
	}
	return nil, err
}

// useConfig makes cfg the request's config, and looks its bucket up there.
func (q *request) useConfig(cfg *config.Config) {
	if cfg != q.config {
		q.config, q.found = cfg, cfg.BucketNamed(q.bucket)
	}
}

// refuseSessionToken refuses every token, since Baton issues none. Its sender may believe that the token limits the key.
func (q *request) refuseSessionToken() error {
	const name = "X-Amz-Security-Token"
	isToken := func(p sigv4.Param) bool { return p.Value != "" && strings.EqualFold(p.Name, name) }
	if q.header(name) == "" && !slices.ContainsFunc(q.query, isToken) {
		return nil
	}
	return badRequest("InvalidToken", "Baton issues no session tokens. Send none: unset AWS_SESSION_TOKEN.")
}
