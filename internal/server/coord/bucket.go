package coord

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

const (
	controlAttempt  = 2 * time.Second
	controlPatience = 5 * time.Second
)

// ask returns the controller's answer, and a config that shows what it did.
func (c *Coordinator) ask(req *wire.Request) (*wire.Reply, *config.Config, error) {
	reply, err := c.Control.Call(req, controlAttempt, controlPatience)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if reply.Status == wire.Failed || reply.Status == wire.NotReady {
		return nil, nil, fmt.Errorf("%w: the controller: %v %s", ErrUnavailable, reply.Status, reply.Problem)
	}
	cfg, ok := c.CatchUp(reply.Version, controlPatience)
	if !ok {
		return nil, nil, fmt.Errorf("%w: config %d has not arrived", ErrUnavailable, reply.Version)
	}
	return reply, cfg, nil
}

// Latest returns a config that has every change made before the call.
func (c *Coordinator) Latest() (*config.Config, error) {
	_, cfg, err := c.ask(&wire.Request{Latest: &wire.Latest{}})
	return cfg, err
}

// findBucket refreshes the config before it says that there is no such bucket.
func (c *Coordinator) findBucket(name string) (*config.Config, *config.Bucket, error) {
	cfg := c.Feed.Current()
	b := cfg.BucketNamed(name)
	if b == nil && c.denial(cfg, nil) == nil {
		var err error
		if cfg, err = c.Latest(); err != nil {
			return nil, nil, err
		}
		b = cfg.BucketNamed(name)
	}
	switch err := c.denial(cfg, b); {
	case err != nil:
		return nil, nil, err
	case b == nil:
		return nil, nil, ErrNoSuchBucket
	}
	return cfg, b, nil
}

// HeadBucket returns nil if the bucket exists. It asks the owners, who would be fenced if it had been deleted,
// so it needs no control plane.
func (c *Coordinator) HeadBucket(name string) error {
	return c.newOp(name, record.Key{}).headBucket()
}

func (o *op) headBucket() error {
	return o.run(func() error {
		_, err := o.query(question{})
		return err
	})
}

// change asks the controller to act on a bucket. If no answer comes, it may have acted all the same.
func (c *Coordinator) change(b wire.BucketChange) (*wire.Reply, error) {
	reply, _, err := c.ask(&wire.Request{Bucket: &b})
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrIndeterminate, err)
	}
	return reply, err
}

// CreateBucket returns once this server can serve the bucket. Any other server finds it when it is first asked.
// Some clients create their bucket before every upload, so the owners may say that it exists, without the control plane.
func (c *Coordinator) CreateBucket(name string) error {
	if c.Feed.Current().BucketNamed(name) != nil {
		o := c.newOp(name, record.Key{})
		o.deadline = c.Runtime.Elapsed() + controlPatience
		if o.headBucket() == nil {
			return ErrBucketExists
		}
	}
	reply, err := c.change(wire.BucketChange{Action: wire.CreateBucket, Name: name})
	switch {
	case err != nil:
		return err
	case reply.Status == wire.Exists:
		return ErrBucketExists
	case reply.Status == wire.Full:
		return ErrFull
	}
	return nil
}

// SetCORS replaces a bucket's rules.
func (c *Coordinator) SetCORS(bucket string, rules []config.CORSRule) error {
	for {
		_, b, err := c.findBucket(bucket)
		if err != nil {
			return err
		}
		// Absent means that the bucket was deleted, which the config shows by now.
		if reply, err := c.change(wire.BucketChange{Action: wire.SetCORS, ID: b.ID, CORS: rules}); err != nil || reply.Status != wire.Absent {
			return err
		}
	}
}

// DeleteBucket deletes an empty bucket. It closes the bucket, and lists it under the closed window. That fences
// the earlier windows, so a write is either seen by the listing or can never be acknowledged.
// The verdict on the closing then settles the race with requests that have waited too long.
func (c *Coordinator) DeleteBucket(name string) error {
	o := c.newOp(name, record.Key{})
	for !o.expired() {
		// A bucket that is plainly in use is not closed at all.
		if err := o.checkEmpty(); err != nil {
			return err
		}
		if err := c.deleteIfEmpty(o.key.Bucket); !errors.Is(err, errAgain) {
			return err
		}
	}
	return fmt.Errorf("%w: the bucket keeps being reopened", ErrUnavailable)
}

func (c *Coordinator) deleteIfEmpty(id record.BucketID) error {
	closed, err := c.change(wire.BucketChange{Action: wire.CloseBucket, ID: id})
	if err != nil {
		return err
	}
	if closed.Status != wire.OK {
		return errAgain
	}
	if err := c.condemn(closing{id, closed.Version}); err != nil {
		// If this is lost, the controller reopens the bucket by itself.
		_, _ = c.change(wire.BucketChange{Action: wire.ReopenBucket, ID: id, ClosedAt: closed.Version})
		return err
	}
	reply, err := c.change(wire.BucketChange{Action: wire.DeleteBucket, ID: id, ClosedAt: closed.Version})
	if err == nil && reply.Status == wire.Conflict {
		return errAgain
	}
	return err
}

// condemn returns nil if the closed bucket is empty, and nothing can be written to it under this closing.
func (c *Coordinator) condemn(cl closing) error {
	// The controller declares closed windows open at once, so the listing runs under them whatever the clock says.
	o := c.newOp("", record.Key{Bucket: cl.bucket})
	o.closing = true
	if err := o.checkEmpty(); err != nil {
		return err
	}
	verdict, err := c.decideFate(cl, deleteBucket, o.deadline)
	if err == nil && verdict != deleteBucket {
		return errAgain
	}
	return err
}

func (o *op) checkEmpty() error {
	var found error
	err := o.each("", "", 100, func(Listed) bool {
		found = ErrBucketNotEmpty
		return false
	})
	return cmp.Or(err, found)
}
