package core

import (
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// lapseMargin covers the answers that were on their way to a process when it was last heard.
const lapseMargin = 2 * time.Second

// FormerTrust returns for how much longer a process that is no longer one of the cluster's servers may trust its keys, if it runs
// behind a cut. That is a server that has departed, or one whose name has gone to another address. Any task may call it.
func (t *Term) FormerTrust(c *config.Config, departed []api.Departed) (left time.Duration) {
	now := t.Rt.Elapsed()
	left = t.replacedTrust(now)
	for _, d := range departed {
		id := c.ServerNamed(d.Name).ID
		left = max(left, api.KeysTrustedFor+lapseMargin-min(t.SilentFor(id), now-t.Heartbeats.overheardAt(id)))
	}
	return left
}

func (t *Term) replacedTrust(now time.Duration) time.Duration {
	if at := t.replacedAt.Load(); at != 0 {
		return max(0, api.KeysTrustedFor+lapseMargin-(now-time.Duration(at)))
	}
	return 0
}

// ForgetFormer tells later controllers that no replaced process trusts its keys any more.
func (d *Draft) ForgetFormer() {
	for s := range d.Config.Servers() {
		if s.HasFormer && d.Term.replacedTrust(d.Elapsed) == 0 {
			d.Delta.ForgetFormer = append(d.Delta.ForgetFormer, s.ID)
		}
	}
}
