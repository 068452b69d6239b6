package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/sys/env"
)

// More values of wire.Admin.Command.
const (
	CommandSplit     = "split"
	CommandDrain     = "drain"
	CommandUndrain   = "undrain"
	CommandRebalance = "rebalance"
	CommandProgress  = "progress"
	CommandSalvage   = "salvage"
)

// causesEvery is how often Follow asks what holds a plan up.
const causesEvery = time.Second

// Order is what the commands that make a plan have in common.
type Order struct {
	// Token makes a repeated request harmless. The client draws one if it is zero.
	Token  uint64        `json:"token"`
	In     time.Duration `json:"in,omitempty"` // the start, from now by the controller's clock
	At     time.Time     `json:"at,omitzero"`  // the start, instead of In
	DryRun bool          `json:"dry_run,omitempty"`
}

// Check reports what is wrong with the order, whatever the cluster looks like.
func (o Order) Check() error {
	switch {
	case o.In != 0 && !o.At.IsZero():
		return errors.New("--in cannot be combined with --at")
	case o.In < 0 || o.In > Horizon:
		return fmt.Errorf("--in must be between 0s and a year, not %v", o.In)
	}
	return nil
}

// Split halves each route of a bucket, and moves the upper halves to servers that have less of the bucket.
type Split struct {
	Order
	Bucket string `json:"bucket"`
}

// Drain moves everything off a server, which takes no new routes from the moment of the order.
type Drain struct {
	Order
	Server string `json:"server"`
}

// Undrain lets a drained server take routes again.
type Undrain struct {
	Server string `json:"server"`
}

// Rebalance evens out bytes and requests.
type Rebalance struct {
	Order
}

// ProgressQuery asks for a Progress.
type ProgressQuery struct {
	Plan string `json:"plan"`
}

// Progress is what remains of a plan: the routes and groups whose handover is not complete, and their size.
type Progress struct {
	Moved
	RoutesLeft int      `json:"routes_left"`
	GroupsLeft int      `json:"groups_left"`
	NotesLeft  bool     `json:"notes_left,omitempty"` // a drained server has yet to give away its notes on replaced blobs
	BytesLeft  int64    `json:"bytes_left"`
	Cancelled  bool     `json:"cancelled"`
	Down       []string `json:"down,omitempty"` // servers that may be holding it up
	Full       []string `json:"full,omitempty"` // and so may these, whose disks are full
	StuckGroups
	// Causes is added by Follow. It has a phrase for each thing in the cluster that may be holding the plan up.
	Causes []string `json:"-"`
}

func (c *Client) token(given uint64) uint64 {
	if given != 0 {
		return given
	}
	return c.rt.Uint64() | 1
}

// Split plans a split.
func (c *Client) Split(s Split) (*Moved, error) {
	s.Token = c.token(s.Token)
	return call[Moved](c, CommandSplit, s, patience)
}

// Drain plans a drain. The server may be destroyed once Follow has returned.
func (c *Client) Drain(d Drain) (*Moved, error) {
	d.Token = c.token(d.Token)
	return call[Moved](c, CommandDrain, d, patience)
}

// Undrain moves nothing by itself.
func (c *Client) Undrain(server string) error {
	_, err := call[Undrain](c, CommandUndrain, Undrain{Server: server}, patience)
	return err
}

// Rebalance plans the moves, of which there may be none.
func (c *Client) Rebalance(r Rebalance) (*Moved, error) {
	r.Token = c.token(r.Token)
	return call[Moved](c, CommandRebalance, r, patience)
}

// Follow returns once all of a plan's handovers are complete, and fails if it is cancelled. It outlasts a change of
// controller. show, which may be nil, sees the progress on the way.
func (c *Client) Follow(ctx context.Context, plan string, timeout time.Duration, show func(*Progress)) (*Progress, error) {
	var causes []string
	for began, asked := c.rt.Elapsed(), -causesEvery; ctx.Err() == nil; env.Sleep(c.rt, followPoll) {
		p, err := call[Progress](c, CommandProgress, ProgressQuery{Plan: plan}, attempt)
		switch {
		case errors.As(err, new(Refusal)):
			return nil, err
		case err != nil:
			c.waiting(err.Error())
		case p.Cancelled:
			return nil, fmt.Errorf("plan %s was cancelled", plan)
		default:
			done := p.RoutesLeft+p.GroupsLeft == 0 && !p.NotesLeft
			if now := c.rt.Elapsed(); !done && now-asked >= causesEvery {
				causes, asked = c.causes(), now
			}
			if !done {
				p.Causes = slices.Concat(causes, p.ownCauses())
			}
			if show != nil {
				show(p)
			}
			if done {
				return p, nil
			}
			err = fmt.Errorf("plan %s goes on, with %d routes and %d groups left (%s)", plan, p.RoutesLeft, p.GroupsLeft, strings.Join(p.Causes, "; "))
		}
		if c.rt.Elapsed()-began >= timeout {
			return nil, fmt.Errorf("timed out after %v: %w", timeout, err)
		}
	}
	return nil, ctx.Err()
}

// causes returns none if the controller does not answer.
func (c *Client) causes() []string {
	status, err := call[Status](c, CommandStatus, struct{}{}, attempt)
	if err != nil {
		return nil
	}
	return status.causes()
}

// ownCauses are those that a Status does not show.
func (p *Progress) ownCauses() (phrases []string) {
	if len(p.Full) > 0 {
		phrases = append(phrases, fmt.Sprint("with a disk that is full: ", p.Full))
	}
	if p.NotesLeft {
		phrases = append(phrases, "no other server has taken its notes on replaced files yet")
	}
	return phrases
}
