package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	dirPoll = 250 * time.Millisecond
	// lossHeardAfter is how long the controller may take to hear of the groups on a disk that has failed.
	lossHeardAfter = 2 * time.Second
)

// DrainDir plans to move as many slots to other servers as it takes for the server's other disks to have room, which may be
// none. EmptyDir comes once Follow has returned.
func (c *Client) DrainDir(d api.DrainDir) (*api.Moved, error) {
	if err := c.retireNow(d.Server, wire.Retire{Dir: d.Dir}); err != nil {
		return nil, err
	}
	d.Token = c.token(d.Token)
	return call[api.Moved](c, api.CommandDrainDir, d, patience)
}

// UndrainDir takes a disk that is being emptied into use again.
func (c *Client) UndrainDir(server, dir string) error {
	return c.retireNow(server, wire.Retire{Dir: dir, Undo: true})
}

func (c *Client) retireNow(server string, r wire.Retire) error {
	status, err := c.Status()
	if err == nil {
		_, err = c.retire(status, server, r)
	}
	return err
}

func (c *Client) retire(status *api.Status, server string, r wire.Retire) (*wire.Reply, error) {
	i := slices.IndexFunc(status.Servers, func(s api.Server) bool { return s.Name == server })
	switch {
	case i < 0:
		return nil, Refusal(fmt.Sprintf("there is no server %q", server))
	case status.Servers[i].Health == api.Down:
		return nil, fmt.Errorf("%s is down", server)
	}
	return c.askAny(status.Servers[i:i+1], wire.Request{Retire: &r})
}

// EmptyDir waits for the plan's start, has the server move the disk's pieces to its other disks, and returns once the disk
// may be destroyed. The server goes on without the caller, also after a restart. show sees the bytes that are left.
//
// A disk that has failed may be destroyed once its groups have all their copies again.
func (c *Client) EmptyDir(ctx context.Context, d api.DrainDir, start time.Time, show func(left int64)) error {
	holdUp := errors.New("nothing has been moved yet")
	for worked := c.rt.Elapsed(); ctx.Err() == nil; env.Sleep(c.rt, dirPoll) {
		status, err := c.pollStatus()
		if err == nil && status.Time.Before(start) {
			err = fmt.Errorf("the drain starts at %s", start.UTC().Format(time.RFC3339))
		}
		var reply *wire.Reply
		if err == nil {
			reply, err = c.retire(status, d.Server, wire.Retire{Dir: d.Dir, Begin: true})
		}
		if err != nil || reply.Disk != nil && reply.Disk.Problem == "" {
			worked = c.rt.Elapsed()
		}
		switch {
		case errors.As(err, new(Refusal)):
			return err
		case err != nil:
			holdUp = err
		case reply.Disk == nil:
			return nil
		case reply.Disk.Problem != "":
			if g := status.Groups; c.rt.Elapsed()-worked >= lossHeardAfter && g.Incomplete+g.Short == 0 {
				return nil
			}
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
