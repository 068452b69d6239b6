// Package admin carries out the operator's commands, by calling the controller and the servers.
package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	attempt      = 3 * time.Second  // for one member or server to answer
	patience     = 15 * time.Second // for the members to elect a controller
	longAttempt  = 12 * time.Second // for a controller that has just answered to walk every route
	waitPoll     = 100 * time.Millisecond
	followPoll   = 250 * time.Millisecond
	rollCallTime = 3 * time.Second
)

// Client sends commands to the controller. It is safe for concurrent use, and runs in the simulator too.
type Client struct {
	rt    env.Runtime
	net   wire.Network
	plane *wire.ControlPlane
	by    string
	known *atomic.Pointer[config.Config] // what Config has last returned
	// Waiting, if set, is told what a command is waiting for whenever it looks. It must not block.
	Waiting func(what string)
}

// NewClient takes the control members' addresses, of which there is at least one.
func NewClient(rt env.Runtime, net wire.Network, controls []string) *Client {
	return &Client{rt: rt, net: net, plane: wire.NewControlPlane(rt, net, controls), known: new(atomic.Pointer[config.Config])}
}

// inDoubt follows the error of an order that may have reached the ledger.
const inDoubt = "The order is in doubt: it may have been recorded, and may take effect later. " +
	"Check `baton changes` once the config can change."

// questions are the commands that never change the config.
var questions = []string{
	api.CommandStatus, api.CommandRoutes, api.CommandOverview, api.CommandChanges, api.CommandProgress,
	api.CommandBuckets, api.CommandKeys, api.CommandRevoked, api.CommandCredentials, api.CommandCheckCredential,
	api.CommandReportStandby,
}

func call[Result, Args any](c *Client, command string, args Args, patience time.Duration) (*Result, error) {
	result, doubt, err := ask[Result](c, command, args, attempt, patience)
	if doubt && !slices.Contains(questions, command) {
		return nil, fmt.Errorf("%w\n%s", err, inDoubt)
	}
	return result, err
}

// ask also reports whether it has failed after an attempt that the controller may have received, and has not answered.
func ask[Result, Args any](c *Client, command string, args Args, attempt, patience time.Duration) (_ *Result, doubt bool, _ error) {
	payload, err := json.Marshal(args)
	if err != nil {
		return nil, false, err
	}
	req := &wire.Request{Admin: &wire.Admin{Command: command, By: c.by}, Attachment: payload}
	reply, doubt, err := c.plane.Order(req, attempt, patience)
	if err = refusal(reply, err); err != nil {
		return nil, doubt && !errors.As(err, new(Refusal)), err
	}
	result := new(Result)
	if err := json.Unmarshal(reply.Attachment, result); err != nil {
		return nil, false, fmt.Errorf("the controller's answer to %s: %w", command, err)
	}
	return result, false, nil
}

// Refusal is an answer that asking again will not change.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// refusal returns nil only for an answer of OK.
func refusal(reply *wire.Reply, err error) error {
	switch {
	case err != nil || reply.Status == wire.OK:
		return err
	case reply.Status == wire.Failed:
		return Refusal(reply.Problem)
	case reply.Problem != "":
		return errors.New(reply.Problem)
	}
	return fmt.Errorf("refused with status %v", reply.Status)
}

// Move plans a boundary.
func (c *Client) Move(m api.Move) (*api.Moved, error) {
	if err := m.Check(); err != nil {
		return nil, err
	}
	m.Token = c.token(m.Token)
	return call[api.Moved](c, api.CommandMove, m, patience)
}

// Cancel removes a plan's windows where they are still planned, and hands the routes back where they are fixed.
func (c *Client) Cancel(plan string) (*api.Cancelled, error) {
	cancelled, err := c.cancel(plan)
	if err == nil && cancelled.Disk != nil {
		err = c.confirmKept(*cancelled.Disk)
	}
	return cancelled, err
}

func (c *Client) cancel(plan string) (*api.Cancelled, error) {
	return call[api.Cancelled](c, api.CommandCancel, api.Cancel{Plan: plan}, patience)
}

// Status describes a config that is no older than the call.
func (c *Client) Status() (*api.Status, error) {
	return c.status(api.StatusQuery{}, patience)
}

// status gives a controller longer only once it has answered a cheap question. So one that is short of CPU can finish
// its walk of the routes, and one that is paused holds nobody up for more than the usual attempt.
func (c *Client) status(query api.StatusQuery, patience time.Duration) (*api.Status, error) {
	for until := c.rt.Elapsed() + patience; ; env.Sleep(c.rt, waitPoll) {
		status, unanswered, err := ask[api.Status](c, api.CommandStatus, query, attempt, attempt)
		if unanswered {
			_, err = call[[]api.Change](c, api.CommandChanges, api.ChangesQuery{Last: 1}, max(until-c.rt.Elapsed(), time.Second))
			if err == nil {
				status, _, err = ask[api.Status](c, api.CommandStatus, query, longAttempt, 0)
			}
		}
		if err == nil || errors.As(err, new(Refusal)) || c.rt.Elapsed() >= until {
			return status, err
		}
	}
}

// pollStatus is Status for a caller that asks again anyway, so it does not wait out an election.
func (c *Client) pollStatus() (*api.Status, error) {
	return c.status(api.StatusQuery{}, attempt)
}

// Routes lists the routes of a bucket, or of all buckets if it is empty, in order of bucket name.
func (c *Client) Routes(bucket string) ([]api.Route, error) {
	routes := []api.Route{}
	for query := (api.RoutesQuery{Bucket: bucket}); ; {
		page, err := call[api.RoutesPage](c, api.CommandRoutes, query, patience)
		if err != nil {
			return nil, err
		}
		routes = append(routes, page.Routes...)
		query.From = page.Next
		if page.Next == "" {
			return routes, nil
		}
	}
}

// Wait returns once no plan is pending and every route's last window is Settled or Complete, as asked.
// Complete also takes every group, and no file that is lost. Coded takes that, and every blob that was due for coding at the start.
// It outlasts a change of controller.
//
// A status goes by heartbeats, which may be from processes that have ended or do not know what they lack. So once one shows
// the state, Wait has the roll called. Even a short timeout leaves the servers rollCallTime to answer.
// progress, which may be nil, sees every status on the way.
func (c *Client) Wait(ctx context.Context, until api.State, timeout time.Duration, progress func(*api.Status)) (*api.Status, error) {
	if until != api.Settled && until != api.Complete && until != api.Coded {
		return nil, fmt.Errorf("--until must be settled, complete or coded, not %q", until)
	}
	var query api.StatusQuery
	for began := c.rt.Elapsed(); ctx.Err() == nil; env.Sleep(c.rt, waitPoll) {
		waited, limit := c.rt.Elapsed()-began, timeout
		status, err := c.status(query, attempt)
		if err == nil {
			if progress != nil {
				progress(status)
			}
			if until == api.Coded {
				err = cmp.Or(status.CodingHoldUp(waited), status.HoldUp(api.Complete))
			} else {
				err = status.HoldUp(until)
			}
		}
		if err == nil && query.RollCall == 0 {
			query.RollCall = c.token(0)
			continue
		}
		if err == nil {
			if err = status.Unanswered.HoldUp(until); err == nil {
				return status, nil
			}
			limit = max(timeout, rollCallTime)
		}
		c.waiting(err.Error())
		if c.rt.Elapsed()-began >= limit {
			return nil, fmt.Errorf("timed out after %v: %w", timeout, err)
		}
	}
	return nil, ctx.Err()
}

func (c *Client) waiting(what string) {
	if c.Waiting != nil {
		c.Waiting(what)
	}
}

// As returns a client whose orders are recorded under a name. The controller takes the word of whoever holds
// the cluster's secret. A console replaces the name with that of the credential.
func (c *Client) As(name string) *Client {
	named := *c
	named.by = name
	return &named
}

// Changes returns the latest orders that changed the config.
func (c *Client) Changes(last int) ([]api.Change, error) {
	changes, err := call[[]api.Change](c, api.CommandChanges, api.ChangesQuery{Last: last}, patience)
	if err != nil {
		return nil, err
	}
	return *changes, nil
}

// Overview gives up sooner than other calls, as its caller asks again anyway.
func (c *Client) Overview() (*api.Overview, error) {
	return call[api.Overview](c, api.CommandOverview, struct{}{}, attempt)
}

// BucketNames returns the first few that start with prefix.
func (c *Client) BucketNames(prefix string, most int) ([]string, error) {
	page, err := call[api.RoutesPage](c, api.CommandRoutes, api.RoutesQuery{From: prefix}, attempt)
	if err != nil {
		return nil, err
	}
	names := []string{}
	for _, r := range page.Routes {
		if r.From == 0 && len(names) < most && strings.HasPrefix(r.Bucket, prefix) {
			names = append(names, r.Bucket)
		}
	}
	return names, nil
}
