package groups

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// drainDirKind is the plan that makes room for the pieces of one disk, and then has its server empty it.
const drainDirKind config.Kind = "drain-dir"

// PlanDrainDir moves slots off a server until its other disks can take all that it has, with a tenth to spare if it can.
func (d *Draft) PlanDrainDir(plan *config.Plan, s *config.Server, dir string) error {
	plan.Kind = drainDirKind
	plan.Disk = &config.DirDrain{Server: s.ID, Dir: filepath.Clean(dir)}
	m, err := d.planningSlots(plan)
	if err != nil {
		return err
	}
	beat, heard := d.Term.Heartbeats.Last(s)
	if !heard {
		return fmt.Errorf("%s has not reported its disks: wait until it is up", s.Name)
	}
	used, usable := withoutDir(beat.Disks, dir)
	left := m.shed(plan, s.ID, used-usable*9/10) + usable*9/10
	if left > usable {
		return fmt.Errorf("no room: without %s the disks of %s take %s of pieces, and it has %s that no other server can take; add a disk or a server, or delete files",
			dir, s.Name, humanize.IBytes(uint64(usable)), humanize.IBytes(uint64(left)))
	}
	return nil
}

// advanceDirDrains takes the drains of disks to their next stage.
func (d *survey) advanceDirDrains() {
	for plan := range d.Config.Plans() {
		if !plan.DrainsDir() || plan.GroupsPending || plan.Start > d.Now {
			continue
		}
		if stage := d.nextDirStage(plan); stage != plan.Disk.Stage {
			next, disk := *plan, *plan.Disk
			disk.Stage, next.Disk = stage, &disk
			d.Delta.PutPlans = append(d.Delta.PutPlans, next)
		}
	}
}

func (d *survey) nextDirStage(plan *config.Plan) config.DirStage {
	id := plan.Disk.Server
	if slices.ContainsFunc(plan.Groups, func(h config.GroupHandover) bool {
		g := d.Config.Group(h.Group)
		return plan.Disk.Stage == config.MakingRoom && g != nil && IsHandingOver(g, h)
	}) {
		return config.MakingRoom
	}
	// A disk that has failed may be destroyed only once its groups are whole again. The groups are read after the heartbeat, so
	// they show the losses that came with it.
	beat, _ := d.Term.Heartbeats.Last(d.Config.Server(id))
	done := slices.Contains(beat.Standing.Emptied, plan.ID) || d.Health[id] == place.Down && !d.Term.Needs(id)
	if done && !slices.ContainsFunc(d.All(), func(g Group) bool { return g.HasMember(id) && g.isWiped(id) }) {
		return config.Emptied
	}
	return config.Emptying
}

// withoutDir returns what a server's pieces take, and what they could take without one of its disks.
// A disk that shares its file system leaves its room to the others, which this does not count.
func withoutDir(disks []wire.DiskState, dir string) (used, usable int64) {
	for _, disk := range disks {
		used += disk.Used
		if disk.Problem == "" && !disk.Retiring && !disk.IsAt(dir) {
			usable += disk.Used + disk.Room
		}
	}
	return used, usable
}

// shed adds to a plan the handover of a server's largest slots, until they come to so many bytes. It returns how many are left.
// It keeps the zones apart.
func (m *slotMover) shed(plan *config.Plan, from config.ServerID, bytes int64) int64 {
	layout, future := m.groupLayout(), futureHolders(m.Config, core.EndOfTime)
	groups := slices.Clone(m.groups)
	slices.SortStableFunc(groups, func(a, b Group) int { return cmp.Compare(b.Bytes, a.Bytes) })
	for _, g := range groups {
		for row, item := range g.stripe(future) {
			holders := item.Owners
			slot := slices.Index(holders[:], from)
			if bytes <= 0 || slot < 0 || g.rowBytes(row) == 0 {
				continue
			}
			if to := layout.Emptiest(item, slot); to != 0 && m.sets.IsAsSafe(item, slot, to) {
				layout.Assign(item, slot, to)
				noteGroup(plan, g, row, holders, item.Owners)
				bytes -= min(g.On(from).Bytes, g.rowBytes(row))
			}
		}
	}
	return bytes
}
