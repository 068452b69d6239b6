//go:build mutants

package sim_test

// redeployMutants break the proof that a server may be stopped, or the redeploy around it.
func redeployMutants() []mutant {
	return []mutant{
		{"redeploy-excuse-begins-no-epoch", safety, 3000, one("proto/config/redeploy.go", "each(groups, e.renewGroup)", "each(groups[:0], e.renewGroup)")},
		{"redeploy-excused-server-acknowledges", safety, 3000, []edit{
			{"server/blob/holder/answer.go", "return errExcused", "_ = errExcused"},
			{"server/blob/choose.go", "slices.Contains(excused, id)", "slices.Contains(excused[:0], id)"},
		}},
		{"redeploy-hands-back-too-soon", safety + ",stopped", 3000, one("proto/config/redeploy.go", " || t.Stage == Stopping", "")},
	}
}

// downloadMutants break what a download does when no server has supplied a blob.
func downloadMutants() []mutant {
	return []mutant{
		{"download-skips-an-extent", safety, 200, one("server/blob/download.go", "d.asked[0] = d.fetch(d.left[0])", "d.asked[0] = d.fetch(d.left[len(d.left)-1])")},
		{"download-gives-up-at-once", liveness, 200, one("server/blob/download.go", "err == nil || d.Runtime.Elapsed() >= giveUp", "giveUp > 0")},
		{"download-keeps-its-holders", liveness, 200, []edit{
			{"server/blob/fetch.go", "\tCache bool\n", "Cache bool\npinned *config.Config\n"},
			{"server/blob/fetch.go", "\tg := cfg.Group(", "if e.pinned != nil { cfg = e.pinned }\ng := cfg.Group("},
			{"server/blob/download.go", "\td := &Download{", "for i := range extents { extents[i].pinned = c.Feed.Current() }\nd := &Download{"},
		}},
	}
}
