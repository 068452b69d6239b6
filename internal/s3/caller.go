package s3

import (
	"sync/atomic"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/config"
)

// caller is whoever signed a request.
type caller struct {
	access  *config.Key
	keyring *sigv4.Keyring
	// These are confined to the key.
	backend   Backend
	multipart Multipart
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
	id, named := config.ParseKeyID(q.accessKey())
	if !named {
		if err = q.verify(q.root.keyring); err == nil {
			q.access, q.Backend, q.Multipart = q.root.access, q.root.backend, q.root.multipart
		}
		return err
	}
	if id.Born <= q.config.Version && q.config.Key(id) == nil {
		return sigv4.UnknownKey() // no later config has it either
	}
	slot := &q.callers[id.Token%uint64(len(q.callers))]
	c := slot.Load()
	if c == nil || c.access.ID != id {
		c = &caller{keyring: q.root.keyring.With(sigv4.Credentials{AccessKey: id.String(), SecretKey: q.SecretOf(id.String())})}
	}
	if err := q.verify(c.keyring); err != nil {
		return err
	}
	cfg, err := q.root.backend.Recent()
	if err == nil && cfg.Version < id.Born {
		cfg, err = q.root.backend.Latest()
	}
	if err != nil {
		return err
	}
	q.access = cfg.Key(id)
	if q.access == nil {
		return sigv4.UnknownKey()
	}
	if c.access == nil {
		c.access = q.access
		c.backend, c.multipart = q.Confine(q.access)
		slot.Store(c)
	}
	q.Backend, q.Multipart = c.backend, c.multipart
	q.useConfig(cfg)
	return nil
}

// useConfig makes cfg the request's config, and looks its bucket up there.
func (q *request) useConfig(cfg *config.Config) {
	if cfg != q.config {
		q.config, q.found = cfg, cfg.BucketNamed(q.bucket)
	}
}
