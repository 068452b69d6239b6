package admin

import (
	"errors"
	"fmt"
	"time"
)

// More values of wire.Admin.Command.
const (
	CommandSplit = "split"
)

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
