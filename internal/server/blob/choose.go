package blob

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	// mostConsidered bounds the search for a group whose holders are all fit, and quickConsidered that for one with no slow holder.
	mostConsidered  = 256
	quickConsidered = 8
	// waitSlack is the difference between two groups' waits that is only noise.
	waitSlack    = 5 * time.Millisecond
	probeTimeout = time.Second
)

// choices are the groups that take new blobs under one config.
type choices struct {
	version config.Version
	// own are those of which this server is a holder. Writing to one saves a third of the traffic.
	open, own []*config.Group
	excused   []config.ServerID
}

func (c *Client) currentChoices(cfg *config.Config) *choices {
	if known := c.choices.Load(); known != nil && known.version == cfg.Version {
		return known
	}
	fresh := &choices{version: cfg.Version, excused: cfg.Excused()}
	var closed []*config.Group
	for g := range cfg.Groups() {
		if g.Sealed {
			continue
		}
		if g.Closed {
			closed = append(closed, g)
			continue
		}
		fresh.open = append(fresh.open, g)
		if g.HasHolder(c.Peers.Self) {
			fresh.own = append(fresh.own, g)
		}
	}
	if len(fresh.open) == 0 {
		fresh.open = closed // a slot that grows too large is better than a refusal
	}
	c.choices.Store(fresh)
	return fresh
}

func slower(wait, than time.Duration) bool { return wait > 2*than+waitSlack }

// clearlyBetter reports whether a group is worth giving up the other for.
func (f fitness) clearlyBetter(other fitness) bool {
	switch {
	case f.unfit != other.unfit:
		return f.unfit < other.unfit
	case f.absent != other.absent:
		return f.absent < other.absent
	case slower(f.wait, other.wait):
		return false
	case slower(other.wait, f.wait):
		return true
	}
	return other.room != 0 && f.room > other.room+other.room/8
}

// choose returns the better of two random groups, or nil if there is none. With preferOwn, the first is one that this server
// holds. It looks further only while some holder of the best is unfit or slow.
func (c *Client) choose(cfg *config.Config, preferOwn bool) (best *config.Group, fit fitness) {
	all := c.currentChoices(cfg)
	if len(all.open) == 0 {
		return nil, fitness{}
	}
	first := all.open
	if preferOwn && len(all.own) > 0 {
		first = all.own
	}
	best = first[c.Runtime.Uint64()%uint64(len(first))]
	fit = c.judge(best)
	from := int(c.Runtime.Uint64() % uint64(len(all.open)))
	for i := range min(len(all.open), mostConsidered) {
		g := all.open[(from+i)%len(all.open)]
		if f := c.judge(g); f.clearlyBetter(fit) {
			best, fit = g, f
		}
		if fit.unfit == 0 && (i >= quickConsidered || !slower(fit.wait, time.Duration(c.usualWait.Load()))) {
			break
		}
	}
	return best, fit
}

func (c *Client) judge(g *config.Group) fitness {
	f, due := c.holders.judge(g, c.currentChoices(c.Feed.Current()).excused, c.Runtime.Elapsed())
	for _, id := range due {
		c.call(id, wire.Request{Drop: &wire.Drop{}}, probeTimeout, func(*wire.Reply, error) {})
	}
	return f
}

// call sends a request to a holder, and learns from its answer.
func (c *Client) call(to config.ServerID, req wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	began := c.Runtime.Elapsed()
	c.holders.asked(to, began)
	c.Peers.Send(to, req, timeout, func(reply *wire.Reply, err error) {
		c.holders.answered(to, began, c.Runtime.Elapsed(), reply)
		done(reply, err)
	})
}
