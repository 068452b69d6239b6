package handover

import (
	"slices"

	"baton.example/baton/internal/proto/config"
)

// A write that has reached one owner alone can lose its body there. Displace gets rid of such a record, but needs two
// owners that serve, and an owner that has restarted serves only once it has pulled. So a pull must be able to end
// without the record (rule 5).

// mayPassOver reports whether the pull at a place in a page can do without its source's entry for a key.
func (h *Handover) mayPassOver(p *page, i int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	a := p.links[i].assignment
	heard := append(slices.Clip(a.heard), config.Voter{Server: h.self})
	return a.state == pulling && allOthersHeard(h.Feed.Current(), a.windows, p.source.id, heard)
}

// allOthersHeard reports whether every owner of the windows but one has been fenced and read, and has kept its disk.
// Whatever was acknowledged or promised is on one of those too.
func allOthersHeard(cfg *config.Config, windows []config.Window, but config.ServerID, heard []config.Voter) bool {
	for _, w := range windows {
		for _, id := range w.Owners {
			if id == but {
				continue
			}
			s := cfg.Server(id)
			read := slices.ContainsFunc(heard, func(v config.Voter) bool { return v.Server == id && v.Since <= s.Boot })
			if !read || !w.Counts(id, s.Lost) {
				return false
			}
		}
	}
	return true
}
