package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// leaseSlack keeps a tap open while the caller waits for a server that gives no answer.
	leaseSlack = 15 * time.Second
	// spareRows are asked of each server, since the busiest in the cluster need not be the busiest on any one.
	spareRows = 32
	tracePoll = 500 * time.Millisecond
	// rosterEvery is how often a trace that follows looks for servers that have come up.
	rosterEvery = 10 * time.Second
)

var errNoActivity = errors.New("no server has answered: they are down or out of reach, have too many watchers, or are of a release before format 7")

// askActivity returns an answer for each server, which is nil if it is down or gave none.
func (c *Client) askActivity(servers []api.Server, asked wire.Activity) ([]*wire.ActivityReply, error) {
	servers = doubtOutage(servers, len(servers))
	up := slices.DeleteFunc(slices.Clone(servers), func(s api.Server) bool { return s.Health == api.Down })
	replies, answers := c.askAll(up, wire.Request{Activity: &asked}), make([]*wire.ActivityReply, len(servers))
	for i, s := range servers {
		if s.Health == api.Down {
			continue
		}
		if replies[0] != nil {
			answers[i] = replies[0].Activity
		}
		replies = replies[1:]
	}
	if cmp.Or(answers...) == nil {
		return nil, errNoActivity
	}
	return answers, nil
}

// rest sleeps for a span, or until ctx ends.
func (c *Client) rest(ctx context.Context, span time.Duration) {
	for until := c.rt.Elapsed() + span; ctx.Err() == nil && c.rt.Elapsed() < until; {
		env.Sleep(c.rt, min(until-c.rt.Elapsed(), followPoll))
	}
}

// Top has all servers count their calls for a span.
func (c *Client) Top(ctx context.Context, q api.ActivityQuery, span time.Duration) (*api.Top, error) {
	if err := q.Check(); err != nil {
		return nil, Refusal(err.Error())
	} else if span < waitPoll || span > api.LongestReading {
		return nil, Refusal(fmt.Sprintf("--for must be from %v to %v, not %v", waitPoll, api.LongestReading, span))
	}
	status, err := c.Status()
	if err != nil {
		return nil, err
	}
	asked := wire.Activity{Tap: c.token(0), Lease: span + leaseSlack, Counts: true, Keys: q.Keys, Most: q.Rows + spareRows}
	began := c.rt.Elapsed()
	if _, err := c.askActivity(status.Servers, asked); err != nil {
		return nil, err
	}
	c.rest(ctx, span-min(c.rt.Elapsed()-began, span/2))
	asked.Lease = 0
	answers, err := c.askActivity(status.Servers, asked)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return nil, err
	}
	for i, a := range answers {
		if a != nil && a.Span == 0 { // it has restarted, or never heard the first request
			answers[i] = nil
		}
	}
	return api.MergeTop(status.Servers, answers, span, q.Rows), nil
}

// calls gathers the answers' calls, and says whose are missing.
func (c *Client) calls(servers []api.Server, asked wire.Activity) (calls []wire.TracedCall, gaps string, _ error) {
	answers, err := c.askActivity(servers, asked)
	var missing, crowded []string
	for i, a := range answers {
		if a == nil {
			missing = append(missing, servers[i].Name)
			continue
		}
		if a.Omitted > 0 {
			crowded = append(crowded, servers[i].Name)
		}
		for _, call := range a.Calls {
			call.Server = servers[i].Name
			calls = append(calls, call)
		}
	}
	switch {
	case missing != nil:
		gaps = "no calls are shown of " + strings.Join(missing, ", ") + ": down, silent, or of an older release"
	case crowded != nil:
		gaps = "calls are left out, since they come too fast: pick fewer with --bucket or --over, or raise --rows"
	}
	return calls, gaps, err
}

func traced(calls []wire.TracedCall) []api.TracedCall {
	all := make([]api.TracedCall, len(calls))
	for i, call := range calls {
		all[i] = api.TracedCallOf(call)
	}
	return all
}

// Trace returns the slowest recent calls and the latest refusals, slowest first. gaps says what the list lacks, if anything.
func (c *Client) Trace(q api.ActivityQuery) (_ []api.TracedCall, gaps string, _ error) {
	if err := q.Check(); err != nil {
		return nil, "", Refusal(err.Error())
	}
	status, err := c.Status()
	if err != nil {
		return nil, "", err
	}
	calls, gaps, err := c.calls(status.Servers, wire.Activity{Keys: q.Keys, Bucket: q.Bucket, Over: q.Over, Most: q.Rows})
	return traced(wire.Notable(calls, q.Rows)), gaps, err
}

// FollowCalls shows the calls that end from now on, in batches, until ctx ends or show fails. A batch has at most q.Rows
// from each server. Once it has begun, it outlasts any outage.
func (c *Client) FollowCalls(ctx context.Context, q api.ActivityQuery, show func(_ []api.TracedCall, gaps string) error) error {
	if err := q.Check(); err != nil {
		return Refusal(err.Error())
	}
	status, err := c.Status()
	if err != nil {
		return err
	}
	asked := wire.Activity{Tap: c.token(0), Lease: leaseSlack, Keys: q.Keys, Bucket: q.Bucket, Over: q.Over, Most: q.Rows}
	if _, err := c.askActivity(status.Servers, asked); err != nil {
		return err
	}
	for listed := c.rt.Elapsed(); asked.Lease > 0; {
		c.rest(ctx, tracePoll)
		if ctx.Err() != nil {
			asked.Lease = 0
		} else if c.rt.Elapsed()-listed >= rosterEvery {
			newer, _ := c.pollStatus() // without a controller, the old list will do
			status, listed = cmp.Or(newer, status), c.rt.Elapsed()
		}
		calls, gaps, err := c.calls(status.Servers, asked)
		if err != nil {
			gaps = err.Error()
		}
		slices.SortFunc(calls, func(a, b wire.TracedCall) int { return cmp.Compare(a.Began, b.Began) })
		if err := show(traced(calls), gaps); err != nil {
			return err
		}
	}
	return nil
}
