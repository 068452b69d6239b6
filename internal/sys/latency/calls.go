package latency

import "time"

const (
	// HalfLife is that of a measured wait while no call is sent, so that a server that was slow once is tried again.
	HalfLife = time.Second
	// refusalCost is what a refusal adds to a server's wait, beyond a quarter. One changes no rank, and several do.
	refusalCost = 500 * time.Microsecond
	// mostForRefusals is the longest wait that refusals alone lead to.
	mostForRefusals = 250 * time.Millisecond
)

// Calls is how quickly one server has lately answered. Its owner guards it.
type Calls struct {
	Waiting int
	Heard   time.Duration // when one last ended, or was first sent since
	Usual   time.Duration // a moving average of how long they took
}

// SilentFor is how long the calls that are under way have gone without any answer.
func (c *Calls) SilentFor(now time.Duration) time.Duration {
	if c.Waiting == 0 {
		return 0
	}
	return now - c.Heard
}

// Wait is how long the next call is likely to take.
func (c *Calls) Wait(now time.Duration) time.Duration {
	if c.Waiting > 0 {
		return max(c.Usual, now-c.Heard)
	}
	return c.Usual >> min(max(now-c.Heard, 0)/HalfLife, 32) // now may have been read before the lock was taken
}

// Begin notes a call.
func (c *Calls) Begin(now time.Duration) {
	if c.Waiting == 0 {
		c.Usual, c.Heard = c.Wait(now), now
	}
	c.Waiting++
}

// End follows each Begin. Only a call that was useful counts for the usual time.
func (c *Calls) End(began, now time.Duration, useful bool) {
	c.Waiting--
	c.Heard = now
	if useful {
		c.Usual += (now - began - c.Usual) / 4
	}
}

// Refused follows the End of a call that another server must now be asked for. However quick the answer was, it cost time.
func (c *Calls) Refused() {
	c.Usual = min(c.Usual+c.Usual/4+refusalCost, max(c.Usual, mostForRefusals))
}
