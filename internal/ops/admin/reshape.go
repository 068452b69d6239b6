package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/env"
)

// causesEvery is how often Follow asks what holds a plan up.
const causesEvery = time.Second

func (c *Client) token(given uint64) uint64 {
	if given != 0 {
		return given
	}
	return c.rt.Uint64() | 1
}

// Split plans a split.
func (c *Client) Split(s api.Split) (*api.Moved, error) {
	s.Token = c.token(s.Token)
	return call[api.Moved](c, api.CommandSplit, s, patience)
}

// Drain plans a drain. The server may be destroyed once Follow has returned.
func (c *Client) Drain(d api.Drain) (*api.Moved, error) {
	d.Token = c.token(d.Token)
	return call[api.Moved](c, api.CommandDrain, d, patience)
}

// Undrain moves nothing by itself.
func (c *Client) Undrain(server string) error {
	_, err := call[api.Undrain](c, api.CommandUndrain, api.Undrain{Server: server}, patience)
	return err
}

// Rebalance plans the moves, of which there may be none.
func (c *Client) Rebalance(r api.Rebalance) (*api.Moved, error) {
	r.Token = c.token(r.Token)
	return call[api.Moved](c, api.CommandRebalance, r, patience)
}

// Follow returns once all of a plan's handovers are complete, and fails if it is cancelled. It outlasts a change of
// controller. show, which may be nil, sees the progress on the way.
func (c *Client) Follow(ctx context.Context, plan string, timeout time.Duration, show func(*api.Progress)) (*api.Progress, error) {
	var causes []string
	query := api.ProgressQuery{Plan: plan, RollCall: c.token(0)}
	for began, asked := c.rt.Elapsed(), -causesEvery; ctx.Err() == nil; env.Sleep(c.rt, followPoll) {
		p, err := call[api.Progress](c, api.CommandProgress, query, attempt)
		switch {
		case errors.As(err, new(Refusal)):
			return nil, err
		case err != nil:
			c.waiting(err.Error())
		case p.Cancelled:
			return nil, fmt.Errorf("plan %s was cancelled", plan)
		default:
			done := p.IsOver()
			if now := c.rt.Elapsed(); !done && now-asked >= causesEvery {
				causes, asked = c.causes(), now
			}
			if !done {
				p.Causes = slices.Concat(causes, p.OwnCauses())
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
	status, err := c.pollStatus()
	if err != nil {
		return nil
	}
	return status.Causes()
}

// Salvage asks what would be lost, or goes ahead.
func (c *Client) Salvage(s api.Salvage) (*api.Salvaged, error) {
	return call[api.Salvaged](c, api.CommandSalvage, s, patience)
}

// Resume lets the routes serve whose owners have rebooted beside one that is down.
func (c *Client) Resume(r api.Resume) (*api.Resumed, error) {
	return call[api.Resumed](c, api.CommandResume, r, patience)
}
