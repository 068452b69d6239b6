package storm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

const (
	// Fullness is the share of a lived-in fleet's disks that is in use.
	Fullness = 0.75
	// smallestDisk is large enough for the reserves, which have a fixed least size, to leave room beyond Fullness.
	smallestDisk = 256 << 20
	oldFileSize  = 300_000
	growTimeout  = 5 * time.Minute
)

// LivedIn is a cluster as users have it after some years. Each server has three disks of unequal size, which are in memory.
// It began with half its servers, filled them, grew, and was rebalanced.
type LivedIn struct {
	*local.Running
	// old has written the files that fill the disks.
	old   *bench.Bench
	disks map[string][]*Tmpfs // by server
	// mountErr is the first failure to give a server its disks.
	mountErr error
}

// StartLivedIn returns a fleet that is ready for Fill. Its files are in the buckets of the workload.
func StartLivedIn(ctx context.Context, o local.Options, w bench.Workload) (_ *LivedIn, err error) {
	f, servers, adjust := &LivedIn{disks: map[string][]*Tmpfs{}}, o.Servers, o.Adjust
	defer func() {
		if err != nil {
			f.Stop()
		}
	}()
	o.Servers = max((servers+1)/2, config.Copies)
	o.Adjust = func(p *local.Process) {
		if p.Endpoint != "" && f.mountErr == nil {
			f.mountErr = f.giveDisks(p)
		}
		if adjust != nil {
			adjust(p)
		}
	}
	f.Running, err = local.Start(ctx, o)
	if err := errors.Join(f.mountErr, err); err != nil {
		return nil, err
	}
	w.Preload, w.Size, w.Tail = 0, oldFileSize, 1
	if f.old, err = bench.New(Target(f.Running, bench.Plain), w); err != nil {
		return nil, err
	}
	if err := f.old.Prepare(ctx, nil); err != nil {
		return nil, err
	}
	if err := f.Fill(ctx); err != nil {
		return nil, err
	}
	return f, f.grow(ctx, servers)
}

// giveDisks varies which of the three is the first, where the records are.
func (f *LivedIn) giveDisks(p *local.Process) error {
	sizes, turn := []int64{smallestDisk, smallestDisk * 3 / 2, smallestDisk * 5 / 2}, len(f.disks)/config.Copies
	var dirs []string
	for i := range sizes {
		disk, err := MountTmpfs(fmt.Sprintf("%s-disk%d", p.Dir, i+1), sizes[(turn+i)%len(sizes)])
		if err != nil {
			return err
		}
		f.disks[p.Name] = append(f.disks[p.Name], disk)
		dirs = append(dirs, filepath.Join(disk.Path, "baton"))
	}
	p.Dir, p.Command[slices.Index(p.Command, "--dir")+1] = dirs[0], dirs[0]
	for _, dir := range dirs[1:] {
		p.Command = append(p.Command, "--dir", dir)
	}
	return nil
}

// AddServer gives the new server its disks too.
func (f *LivedIn) AddServer(ctx context.Context) (string, error) {
	name, err := f.Running.AddServer(ctx)
	return name, errors.Join(f.mountErr, err)
}

func (f *LivedIn) grow(ctx context.Context, servers int) error {
	for len(f.Servers) < servers {
		if _, err := f.AddServer(ctx); err != nil {
			return err
		}
	}
	operator, hangUp, err := Operator(f.Cluster)
	if err != nil {
		return err
	}
	defer hangUp()
	plan, err := operator.Rebalance(api.Rebalance{})
	if err != nil {
		return fmt.Errorf("rebalancing after growth: %w", err)
	}
	if _, err := operator.Follow(ctx, plan.Plan, growTimeout, nil); err != nil {
		return fmt.Errorf("rebalancing after growth: %w", err)
	}
	return nil
}

// Fill writes files until the fullest zone has reached Fullness. Every zone has a copy of each, so no more would fit.
func (f *LivedIn) Fill(ctx context.Context) error {
	for {
		lacking, err := f.lacking()
		if err != nil || lacking < oldFileSize {
			return err
		}
		// Sizes are random, so each step goes only part of the way.
		if err := f.old.Grow(ctx, int(lacking*2/3/oldFileSize)+1); err != nil {
			return fmt.Errorf("filling the fleet, %d MB short of its mark: %w", lacking/1e6, err)
		}
	}
}

// lacking returns how many more bytes bring the fullest zone to Fullness.
func (f *LivedIn) lacking() (int64, error) {
	byZone := map[string]int64{}
	for _, p := range f.Servers {
		used, size, err := f.Space(p.Name)
		if err != nil {
			return 0, err
		}
		byZone[p.Zone] += int64(Fullness*float64(size)) - used
	}
	return slices.Min(slices.Collect(maps.Values(byZone))), nil
}

// Space returns what the file systems say of a server's disks together.
func (f *LivedIn) Space(server string) (used, size int64, _ error) {
	for _, disk := range f.disks[server] {
		u, s, err := disk.space()
		if err != nil {
			return 0, 0, err
		}
		used, size = used+u, size+s
	}
	return used, size, nil
}

// Verify reads back and checks every file that filled the fleet.
func (f *LivedIn) Verify(ctx context.Context, progress bench.Progress) error {
	_, err := f.old.Verify(ctx, history.PromisedRefusal, progress)
	return err
}

// Stop ends the cluster, and frees its disks.
func (f *LivedIn) Stop() {
	if f.old != nil {
		f.old.Close()
	}
	if f.Running != nil {
		f.Running.Stop()
	}
	for _, disks := range f.disks {
		for _, disk := range disks {
			disk.Unmount()
		}
	}
	clear(f.disks)
}
