package admin

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const dirPoll = 250 * time.Millisecond

// DrainDir plans to move as many slots to other servers as it takes for the server's other disks to have room, which may be
// none. EmptyDir comes once Follow has returned.
func (c *Client) DrainDir(d api.DrainDir) (*api.Moved, error) {
	if err := c.retireNow(d.Server, wire.Retire{Dir: d.Dir}); err != nil {
		return nil, err
	}
	d.Token = c.token(d.Token)
	return call[api.Moved](c, api.CommandDrainDir, d, patience)
}

// UndrainDir cancels the plans that are to empty a disk, and takes it into use again.
func (c *Client) UndrainDir(server, dir string) error {
	status, err := c.Status()
	if err != nil {
		return err
	}
	s, err := serverNamed(status, server)
	if err != nil {
		return err
	}
	disk := api.DiskOf{Server: s.ID, Dir: filepath.Clean(dir)}
	for _, p := range status.Plans {
		if p.Disk != nil && *p.Disk == disk && !p.Cancelled && p.Pending > 0 {
			if _, err := c.cancel(p.Plan); err != nil {
				return err
			}
		}
	}
	return c.confirmKept(disk)
}

// confirmKept follows the cancelling of a disk's plans. It fails if the server has emptied the disk before it heard of that.
func (c *Client) confirmKept(disk api.DiskOf) error {
	status, err := c.Status()
	if err != nil {
		return err
	}
	i := slices.IndexFunc(status.Servers, func(s api.Server) bool { return s.ID == disk.Server })
	if i < 0 {
		return nil // the whole server has been drained and switched off
	}
	for began := c.rt.Elapsed(); ; env.Sleep(c.rt, waitPoll) {
		reply, err := c.retire(status, status.Servers[i].Name, wire.Retire{Dir: disk.Dir, Undo: true})
		switch {
		case err != nil:
			return fmt.Errorf("no plan is to empty %s, but its server has not confirmed that it stays in use: %w", disk.Dir, err)
		case reply.From.Config >= status.Version && reply.Disk != nil && !reply.Disk.Retiring:
			return nil
		case c.rt.Elapsed()-began >= confirmPatience:
			return fmt.Errorf("no plan is to empty %s, but its server has not heard of that after %v", disk.Dir, confirmPatience)
		}
	}
}

func (c *Client) retireNow(server string, r wire.Retire) error {
	status, err := c.Status()
	if err == nil {
		_, err = c.retire(status, server, r)
	}
	return err
}

func serverNamed(status *api.Status, name string) (api.Server, error) {
	if i := slices.IndexFunc(status.Servers, func(s api.Server) bool { return s.Name == name }); i >= 0 {
		return status.Servers[i], nil
	}
	return api.Server{}, Refusal(fmt.Sprintf("there is no server %q", name))
}

func (c *Client) retire(status *api.Status, server string, r wire.Retire) (*wire.Reply, error) {
	s, err := serverNamed(status, server)
	switch {
	case err != nil:
		return nil, err
	case s.Health == api.Down:
		return nil, fmt.Errorf("%s is down", server)
	}
	return c.askAny([]api.Server{s}, wire.Request{Retire: &r})
}

// hasEmptied reports whether a plan has emptied its disk, and fails if it never will.
func hasEmptied(status *api.Status, plan string) (bool, error) {
	switch i := slices.IndexFunc(status.Plans, func(p api.Plan) bool { return p.Plan == plan }); {
	case i < 0:
		return false, Refusal(fmt.Sprintf("plan %s is too old to be remembered", plan))
	case status.Plans[i].Cancelled:
		return false, Refusal(fmt.Sprintf("plan %s was cancelled", plan))
	default:
		return status.Plans[i].Complete, nil
	}
}

// EmptyDir returns once a plan's disk may be destroyed, and fails if its drain is called off. show sees the bytes that are left.
// The server goes on without the caller, also after a restart.
//
// A disk that has failed may be destroyed once its groups have all their copies again.
func (c *Client) EmptyDir(ctx context.Context, d api.DrainDir, plan *api.Moved, show func(left int64)) error {
	if plan.Disk == nil {
		return Refusal(fmt.Sprintf("plan %s empties no disk", plan.Plan))
	}
	holdUp := errors.New("nothing has been moved yet")
	for ; ctx.Err() == nil; env.Sleep(c.rt, dirPoll) {
		status, err := c.pollStatus()
		if err == nil {
			var emptied bool
			if emptied, err = hasEmptied(status, plan.Plan); emptied {
				return nil
			}
		}
		if err == nil && status.Time.Before(plan.Start) {
			err = fmt.Errorf("the drain starts at %s", plan.Start.UTC().Format(time.RFC3339))
		}
		var reply *wire.Reply
		if err == nil {
			reply, err = c.retire(status, d.Server, wire.Retire{Dir: d.Dir})
		}
		switch {
		case errors.As(err, new(Refusal)):
			return err
		case err != nil:
			holdUp = err
		case reply.Disk == nil:
			holdUp = errors.New("the controller has yet to record that the disk is empty")
		case reply.Disk.Problem != "":
			holdUp = fmt.Errorf("the disk is out of use, and its groups are being repaired (%s)", strings.Join(status.Causes(), "; "))
		case reply.Room < min(reply.Disk.Used, record.MaxBlobSize):
			holdUp = errors.New("the server's other disks have filled up: run the command again to move slots off it, or with --undo")
		default:
			holdUp = fmt.Errorf("%d bytes are left on it", reply.Disk.Used)
			show(reply.Disk.Used)
			continue
		}
		c.waiting(holdUp.Error())
	}
	return fmt.Errorf("%w: %w", context.Cause(ctx), holdUp)
}
