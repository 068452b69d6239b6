package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	attempt    = 3 * time.Second  // for one member or server to answer
	patience   = 15 * time.Second // for the members to elect a controller
	waitPoll   = 100 * time.Millisecond
	followPoll = 250 * time.Millisecond
)

// Client sends commands to the controller. It is safe for concurrent use, and runs in the simulator too.
type Client struct {
	rt    env.Runtime
	net   wire.Network
	plane *wire.ControlPlane
	by    string
	// Waiting, if set, is told what a command is waiting for whenever it looks. It must not block.
	Waiting func(what string)
}

// NewClient takes the control members' addresses, of which there is at least one.
func NewClient(rt env.Runtime, net wire.Network, controls []string) *Client {
	return &Client{rt: rt, net: net, plane: wire.NewControlPlane(rt, net, controls)}
}

func call[Result, Args any](c *Client, command string, args Args, patience time.Duration) (*Result, error) {
	payload, err := json.Marshal(args)
	if err != nil {
		return nil, err
	}
	reply, err := c.plane.Call(&wire.Request{Admin: &wire.Admin{Command: command, By: c.by}, Payload: payload}, attempt, patience)
	if err = refusal(reply, err); err != nil {
		return nil, err
	}
	result := new(Result)
	if err := json.Unmarshal(reply.Payload, result); err != nil {
		return nil, fmt.Errorf("the controller's answer to %s: %w", command, err)
	}
	return result, nil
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
func (c *Client) Move(m Move) (*Moved, error) {
	if err := m.Check(); err != nil {
		return nil, err
	}
	m.Token = c.token(m.Token)
	return call[Moved](c, CommandMove, m, patience)
}

// Cancel removes a plan's windows where they are still planned, and hands the routes back where they are fixed.
func (c *Client) Cancel(plan string) (*Cancelled, error) {
	return call[Cancelled](c, CommandCancel, Cancel{Plan: plan}, patience)
}

// Status describes a config that is no older than the call.
func (c *Client) Status() (*Status, error) {
	return call[Status](c, CommandStatus, struct{}{}, patience)
}

// Routes lists the routes of a bucket, or of all buckets if it is empty, in order of bucket name.
func (c *Client) Routes(bucket string) ([]Route, error) {
	routes := []Route{}
	for query := (RoutesQuery{Bucket: bucket}); ; {
		page, err := call[RoutesPage](c, CommandRoutes, query, patience)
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
// Complete also takes every group, and no file that is lost. It outlasts a change of controller.
// progress, which may be nil, sees every status on the way.
func (c *Client) Wait(ctx context.Context, until State, timeout time.Duration, progress func(*Status)) (*Status, error) {
	if until != Settled && until != Complete {
		return nil, fmt.Errorf("--until must be settled or complete, not %q", until)
	}
	for began := c.rt.Elapsed(); ctx.Err() == nil; env.Sleep(c.rt, waitPoll) {
		status, err := call[Status](c, CommandStatus, struct{}{}, attempt)
		if err == nil {
			if progress != nil {
				progress(status)
			}
			if err = status.holdUp(until); err == nil {
				return status, nil
			}
		}
		c.waiting(err.Error())
		if c.rt.Elapsed()-began >= timeout {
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

// holdUp returns nil if the cluster has reached a state.
func (s *Status) holdUp(until State) error {
	routes, groups := s.Awaited.For(until)
	switch {
	case routes+groups > 0:
		return fmt.Errorf("%d of %d routes and %d of %d groups are not %s (%s)",
			routes, s.Routes.Total, groups, s.Groups.Total, until, strings.Join(s.causes(), "; "))
	case until == Complete && s.Auditing:
		return errors.New("a damaged piece had no other copy, and an audit is looking for files that are lost")
	case until == Complete && s.Lost > 0:
		return fmt.Errorf("lost files, which `baton audit` names, have yet to be deleted or written again: %d", s.Lost)
	}
	return nil
}

// causes has a phrase for each thing that keeps routes and groups from being complete.
func (s *Status) causes() (phrases []string) {
	const plansNamed = 3
	for _, p := range s.Plans {
		switch {
		case p.Pending == 0 || len(phrases) == plansNamed:
		case p.Start.After(s.Time):
			phrases = append(phrases, fmt.Sprintf("plan %s starts at %s", p.Plan, p.Start.UTC().Format(time.RFC3339)))
		case p.Overdue > 0:
			phrases = append(phrases, fmt.Sprintf("plan %s is overdue", p.Plan))
		case p.End.After(s.Time):
			phrases = append(phrases, fmt.Sprintf("plan %s hands back at %s", p.Plan, p.End.UTC().Format(time.RFC3339)))
		default:
			phrases = append(phrases, fmt.Sprintf("plan %s is under way", p.Plan))
		}
	}
	phrases = append(phrases, s.Troubles()...)
	if s.Routes.Migrating > 0 {
		phrases = append(phrases, fmt.Sprint("migrating from format 1: ", s.Routes.Migrating))
		phrases = append(phrases, s.MigrationTroubles()...)
	}
	if len(phrases) == 0 {
		return []string{"handovers and repair are under way"}
	}
	return phrases
}

// Troubles names the servers that keep routes and groups short of copies, with a phrase for each cause.
func (s *Status) Troubles() (phrases []string) {
	add := func(cause string, has func(Server) bool) {
		var names []string
		for _, server := range s.Servers {
			if has(server) {
				names = append(names, server.Name)
			}
		}
		if len(names) > 0 {
			phrases = append(phrases, fmt.Sprintf("%s: %v", cause, names))
		}
	}
	add("servers down", func(v Server) bool { return v.Health == Down })
	add("disks full", func(v Server) bool { return v.MissesFiles() && v.Full })
	add("catching up after a full disk", func(v Server) bool { return v.MissesFiles() && !v.Full })
	add("with a failed disk", func(v Server) bool { return v.Health != Down && v.FailedDisks() > 0 })
	add("missing pieces", func(v Server) bool { return v.Health != Down && v.MissingPieces > 0 })
	add("still comparing their groups", func(v Server) bool { return v.Health != Down && v.MissingPieces == 0 && v.Unfinished > 0 })
	return append(phrases, s.Groups.Reasons()...)
}
