package coord

import "baton.example/baton/internal/config"

// As returns a coordinator whose requests reach only the buckets of a key, and only while the key exists.
// It checks that on every pass of a request: a name can go to another team's bucket,
// and a key can be revoked, after the front end has let a request in.
func (c *Coordinator) As(key *config.Key) *Coordinator {
	confined := *c
	confined.access = key
	return &confined
}

// allows takes nil for a bucket that does not exist.
func (c *Coordinator) allows(cfg *config.Config, b *config.Bucket) bool {
	return c.access == nil || cfg.Key(c.access.ID) != nil && c.access.RightOn(b) != config.NoRight
}

// denial says why allows was false.
func (c *Coordinator) denial(cfg *config.Config) error {
	if cfg.Key(c.access.ID) == nil {
		return ErrRevoked
	}
	return ErrDenied
}
