package sim

import "time"

// releaseLimit is longer than any call that carries a payload takes to end.
const releaseLimit = time.Minute

// checkBuffers ends a run. Once its cache is emptied, each server must soon have a moment at which it holds no buffer.
func (s *sim) checkBuffers() {
	for _, n := range s.nodes {
		if !n.serving() {
			continue
		}
		n.coord.Blobs.LimitCache(0)
		pool := n.process.Buffers()
		if !s.RunUntil(releaseLimit, func() bool { return pool.Held() == 0 || pool != n.process.Buffers() }) {
			s.failf(Leaked, "on %s, %v", n.name, pool.Leaks())
		}
	}
}
