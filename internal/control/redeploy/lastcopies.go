package redeploy

import (
	"slices"

	"baton.example/baton/internal/proto/config"
)

// keepsLastCopies reports whether a server may have the only copy of something outside its routes and groups, and then says so.
// A restart command may empty the server, as it does in going back.
func (r *rollout) keepsLastCopies(id config.ServerID) bool {
	s := r.Config.Server(id)
	if r.Term.HasLastStrays(r.Config, s) {
		r.waitFor("%s to hand over what may be the only copies of files", s.Name)
		return true
	}
	if s.HoldsOld && r.isLastOldHolder(id) {
		r.waitFor("%s to migrate its bytes in format 1, which may be the only ones", s.Name)
		return true
	}
	return false
}

// isLastOldHolder reports whether a fellow holder of a server's bytes in format 1 has lost them, or is down with them.
// Nothing repairs those bytes, and a file may have been on only the two.
func (r *rollout) isLastOldHolder(id config.ServerID) bool {
	for route := range r.Config.Routes() {
		old := route.Upgrade
		if old != nil && slices.Contains(old.Owners, id) && slices.ContainsFunc(old.Owners, func(other config.ServerID) bool {
			s := r.Config.Server(other)
			return other != id && (s.Lost > old.At || s.HoldsOld && r.isDown(other))
		}) {
			return true
		}
	}
	return false
}
