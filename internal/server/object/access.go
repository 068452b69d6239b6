package object

import "baton.example/baton/internal/proto/config"

// As returns a Service whose requests reach only the buckets of a key, and only while the key exists.
// That is checked on every pass of a request: a name can go to another team's bucket,
// and a key can be revoked, after the front end has let a request in.
func (s *Service) As(key *config.Key) *Service {
	confined := *s
	confined.Records = s.Records.Guarded(func(cfg *config.Config, b *config.Bucket) error {
		switch {
		case cfg.Key(key.ID) == nil:
			return ErrRevoked
		case key.RightOn(b) == config.NoRight:
			return ErrDenied
		}
		return nil
	})
	return &confined
}
