package server

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// dirDrainPoll is how often the plans are looked at for a disk to empty.
const dirDrainPoll = 500 * time.Millisecond

// followDirDrains empties the disks that plans name, and calls that off when the plans are cancelled.
func (s *Server) followDirDrains(r *running, calls *rollCalls) {
	for s.tasks.Tick(dirDrainPoll) {
		cfg := s.follower.feed.Current()
		var emptied []config.PlanID
		for p := range cfg.Plans() {
			switch {
			case p.Disk == nil || p.Disk.Server != r.peers.Self || p.Disk.Stage != config.Emptying:
			case p.Cancelled == nil:
				if r.emptyDir(p.Disk.Dir) {
					emptied = append(emptied, p.ID)
				}
			case len(cfg.DirDrains(r.peers.Self, p.Disk.Dir)) == 0:
				r.keepDir(p.Disk.Dir)
			}
		}
		calls.mu.Lock()
		calls.standing.Emptied = emptied
		calls.mu.Unlock()
	}
}

// emptyDir reports whether the server has no more use for a disk: it is retired, has failed, or was not given to this boot.
func (r *running) emptyDir(dir string) bool {
	if r.holder.Pieces.CheckRetirable(dir) != nil {
		return true
	}
	reply := r.holder.Handle(&wire.Request{Retire: &wire.Retire{Dir: dir, Begin: true}})
	return reply.Status == wire.OK && (reply.Disk == nil || reply.Disk.Problem != "")
}

// keepDir takes a disk that is being emptied into use again. If that fails, the next look finds it as it was.
func (r *running) keepDir(dir string) {
	if slices.ContainsFunc(r.holder.Disks(), func(d wire.DiskState) bool { return d.IsAt(dir) && d.Retiring && d.Problem == "" }) {
		r.holder.Handle(&wire.Request{Retire: &wire.Retire{Dir: dir, Undo: true}})
	}
}
