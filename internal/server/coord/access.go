package coord

import "baton.example/baton/internal/proto/config"

// As returns a coordinator whose requests reach only the buckets of a key, and only while the key exists.
// It checks that on every pass of a request: a name can go to another team's bucket,
// and a key can be revoked, after the front end has let a request in.
func (c *Coordinator) As(key *config.Key) *Coordinator {
	confined := *c
	confined.access = key
	return &confined
}

// denial says why the key may not use a bucket, or is nil if it may. It takes nil for a bucket that does not exist.
func (c *Coordinator) denial(cfg *config.Config, b *config.Bucket) error {
	switch {
	case c.access == nil:
	case cfg.Key(c.access.ID) == nil:
		return ErrRevoked
	case c.access.RightOn(b) == config.NoRight:
		return ErrDenied
	}
	return nil
}
