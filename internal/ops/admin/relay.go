package admin

import (
	"time"

	"baton.example/baton/internal/proto/wire"
)

// Relay sends on another client's request: to the server at an address, or to the controller if that is empty.
// An order is recorded under this client's name.
func (c *Client) Relay(address string, req *wire.Request, timeout time.Duration) (*wire.Reply, error) {
	if address != "" {
		return wire.Call(c.rt, c.net, address, req, timeout)
	}
	order := &wire.Request{Admin: &wire.Admin{Command: req.Admin.Command, By: c.by}, Attachment: req.Attachment}
	return c.plane.Call(order, timeout, 0) // the other client tries again
}
