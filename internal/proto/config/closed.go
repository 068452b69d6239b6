package config

// ClosedAt returns the version that closed all of a bucket's routes, or 0 unless they are still closed.
// The controller deletes a bucket only under the closing that this names.
func (c *Config) ClosedAt(b *Bucket) Version {
	at := c.Route(b.Routes[0].ID).Last().FixedAt
	for _, ref := range b.Routes {
		if last := c.Route(ref.ID).Last(); !last.Closed || last.FixedAt != at {
			return 0
		}
	}
	return at
}
