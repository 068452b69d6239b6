package core

import (
	"fmt"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// ServerNamed finds a server by its name.
func (d *Draft) ServerNamed(name string) (*config.Server, error) {
	if s := d.Config.ServerNamed(name); s != nil {
		return s, nil
	}
	return nil, fmt.Errorf("there is no server %q", name)
}

// BucketNamed finds a bucket by its name.
func BucketNamed(c *config.Config, name string) (*config.Bucket, error) {
	if b := c.BucketNamed(name); b != nil {
		return b, nil
	}
	return nil, fmt.Errorf("there is no bucket %q", name)
}

// PlanNamed finds a plan by the id that operators see.
func PlanNamed(c *config.Config, name string) (*config.Plan, error) {
	id, err := config.ParsePlanID(name)
	switch plan := c.Plan(id); {
	case err != nil || plan != nil:
		return plan, err
	case id != 0 && id <= c.LastPlan:
		return nil, fmt.Errorf("plan %v is too old to be remembered", id)
	}
	return nil, fmt.Errorf("there is no plan %v", id)
}

// DescribePlan returns a plan as operators see it.
func DescribePlan(p *config.Plan) *api.Moved {
	moved := &api.Moved{Kind: p.Kind, Routes: p.Routes, Slots: p.Slots, Bytes: p.Bytes, Splits: p.Splits, Start: p.Start.Std(), Skipped: p.Skipped}
	if p.ID != 0 {
		moved.Plan = p.ID.String()
	}
	if p.Disk != nil {
		moved.Disk = &api.DiskOf{Server: p.Disk.Server, Dir: p.Disk.Dir}
	}
	if p.End != 0 {
		moved.End = p.End.Std()
	}
	return moved
}
