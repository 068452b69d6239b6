//go:build mutants

package sim_test

import "slices"

const (
	safety   = "history,synced,value,bytes,floor,uploads"
	liveness = "stuck,untidy"
	teams    = "access,usage,quota" // these are hunted by TestTeams

	// Budgets, in seeds. A hunt ends at its first catch, so a large budget costs nothing unless the mutant gets away.
	usual = 15_000
	rare  = 100_000
)

func mutants() []mutant {
	return slices.Concat(handoverMutants(), requestMutants(), forgettingMutants(), restartMutants(), multipartMutants(), teamMutants(),
		redeployMutants(), standInSeedMutants(), downloadMutants(), passMutants(), pushMutants(),
		diskMutants(), codingSeedMutants(), quotaSeedMutants(), riderMutants(), bulkMutants(), lockSeedMutants())
}

func one(file, from, to string) []edit { return []edit{{file, from, to}} }

// handoverMutants break rules 1, 2 and 5.
func handoverMutants() []mutant {
	noFence := one("server/owner/admit.go", "case u.Window < v.fence():", "case false:")
	queryNewOnly := one("server/coord/query.go", "windows := o.chain.Consulted(o.window.Num)", "windows := []config.Window{*o.window}")
	previousOnly := one("server/handover/assignment.go", "r.Consulted(w.Num)\n", "r.Windows[max(r.Settled, w.Num-1)-r.Floor():w.Num-r.Floor()+1]\n")
	fixedSpan := one("server/owner/scan.go", "c := r.Cursor\n",
		"c := r.Cursor\nif req.LookBack { c = wire.Cursor{Log: record.Position{Run: head.Run, Seq: lookBack}} }\n")
	return []mutant{
		// Route by time, and pull a fixed span from the previous window's owners. Pre-copy and three owners stay,
		// and the span is an hour, so that it is not simply too short.
		{"the-brief-taken-literally", safety, usual, slices.Concat(noFence, queryNewOnly, previousOnly, fixedSpan,
			one("server/owner/scan.go", "s.owner.Feed.Current().Settings.LookBack", "3600e9"))},
		{"no-fence", safety + ",fence", usual, noFence},
		{"volatile-fence", "fence", usual, one("server/owner/owner.go", "o.add(&holding{state: s,", "s.Fence = 0\no.add(&holding{state: s,")},
		{"only-pulls-fence", safety + ",fence", usual, one("server/owner/admit.go", "how >= pull &&", "how == pull &&")},
		{"fence-overtakes-commit", safety + ",fence", usual, one("server/owner/admit.go", "a.synced = o.Store.Submit(*b)",
			"o.mu.Unlock()\nfor range 3 { _ = o.Store.Submit(records.Batch{Values: []records.Value{{Name: `x`}}}).Wait() }\no.mu.Lock()\n"+
				"a.synced = o.Store.Submit(*b)")},
		{"query-new-only", safety, usual, queryNewOnly},
		{"pull-from-one", safety, usual, one("server/handover/assignment.go", "if cfg.Pulls(a.windows,", "if len(a.heard) > 0 || cfg.Pulls(a.windows,")},
		{"pull-previous-only", safety, usual, previousOnly},
		{"continuing-skips-pull", safety, usual, one("server/handover/assignment.go", "if cfg.Pulls(a.windows,",
			"if len(a.windows) > 1 && a.windows[len(a.windows)-2].Owners.Has(h.self) || cfg.Pulls(a.windows,")},
		{"fixed-span-only", safety, usual, fixedSpan},
		{"settle-on-one", safety, usual, one("control/routes/progress.go", "count(t.pulled) >= ", "count(t.pulled)+1 >= ")},
		{"replace-in-place", safety, usual, slices.Concat(
			one("proto/config/routes.go", "r.Windows = append(slices.Clip(r.Windows), Window{",
				"if r.Last().Num > max(r.Settled, r.Opened) { r.Windows = r.Windows[:len(r.Windows)-1] }\n"+
					"r.Windows = append(slices.Clip(r.Windows), Window{"),
			one("server/owner/admit.go", " || window.FixedAt != u.FixedAt", ""))},
	}
}

// requestMutants break rules 3 and 4, conditional writes, listings and bucket deletion.
func requestMutants() []mutant {
	return []mutant{
		{"no-fsync", safety, usual, one("store/seglog/writer.go", "\treturn w.file.Sync()", "return nil")},
		{"acknowledge-unsynced", safety, usual, one("server/owner/admit.go", "return a, a.synced.Wait()", "return a, nil")},
		{"record-before-bytes", safety, usual, one("server/blob/stage.go", "return s.count(acknowledged) >= config.Quorum", "return true")},
		{"one-copy-suffices", safety, usual, one("server/blob/stage.go", "return s.count(acknowledged) >= config.Quorum", "return s.count(acknowledged) > 0")},
		{"no-write-back", safety, usual, one("server/coord/read.go", "if confirmed {", "if true {")},
		{"new-version-on-redirect", safety, usual, one("server/coord/pass.go", "w.exposure != unsent || placed", "w.Reserved != nil || placed")},
		{"no-window-in-version", safety, usual, one("server/coord/ballot.go", "Window: o.window.Num, Counter:", "Window: 1, Counter:")},
		{"no-promise", safety, usual, one("server/owner/serve.go", "q.Intent == wire.Promise {", "false {")},
		{"fail-without-commit", safety, usual, one("server/coord/pass.go", "winner.Ballot = ballot\n", "if d.outcome != nil && w.exposure != inDoubt { return d.outcome }\nwinner.Ballot = ballot\n")},
		{"abandoned-write-goes-on", "abandoned", usual, one("server/coord/write.go", "w.Abandoned != nil &&", "false &&")},
		{"proposals-ignored", safety, usual, one("server/coord/query.go", "t.promise.Counter, t.proposed,", "t.promise.Counter,")},
		{"release-after-sending", safety, usual, one("server/object/write.go", "c.named = written.Sent", "c.named = err == nil")},
		{"conditional-taken-as-replaced", safety, usual, one("server/coord/decide.go", "case !s.conditional && !s.versioned()", "case !s.versioned()")},
		{"swap-speaks-for-hidden-attempts", safety, usual, one("server/coord/decide.go", "s.expire(noRoundBegun)", "s.expire(noRoundBegun || true)")},
		{"list-past-a-truncated-answer", safety, usual, one("server/coord/survey.go", "r != nil && r.More &&", "r != nil && false &&")},
		{"list-past-a-file-in-a-gap", safety, usual, one("store/records/changes.go", "t.s.gaps.cut(c.Digest.Key)", "")},
		{"list-skips-a-split-route", safety, usual, one("server/coord/survey.go", "if v.Status != wire.OK {", "if v.Status != wire.OK && v.Status != wire.NoRoute {")},
		{"delete-bucket-unfenced", safety, usual, one("server/coord/bucket.go", "o.closing = true\n\tif err := o.checkEmpty(); ", "o.closing = true\n\tif err := error(nil); ")},
		{"delete-bucket-without-verdict", safety, rare, one("server/coord/bucket.go", "verdict, err := c.decideFate(closing{bucket, closedAt}, deleteBucket, o.deadline)", "verdict, err := deleteBucket, error(nil)")},
		{"closed-bucket-served-without-verdict", safety, usual, one("server/coord/verdict.go", "err == nil && verdict == keepBucket", "err == nil")},
		{"closed-bucket-waits-for-control", liveness, usual, one("server/coord/coordinator.go", " || o.outlastClosing()", "")},
	}
}

// forgettingMutants break rule 7.
func forgettingMutants() []mutant {
	return []mutant{
		{"no-floor-check", safety, usual, one("server/owner/admit.go", "case u.Floor < v.mark():", "case false:")},
		{"floor-refreshed", safety, usual, one("server/coord/coordinator.go", "if !o.pinned {", "if true {")},
		{"leftovers-kept", safety, usual, one("server/owner/floor.go", "RangeDeletes: []record.Span{h.Span}, ", "")},
		{"cursor-survives-drop", safety, usual, one("server/owner/floor.go", "o.remove(h)\n",
			"if r != nil {\nh.Floor, h.Mark = r.Floor(), r.Floor()\no.Store.Submit(records.Batch{RangeDeletes: []record.Span{h.Span}})\no.save(h)\nreturn true\n}\no.remove(h)\n")},
		{"owner-keeps-records", safety, rare, one("server/owner/floor.go", "r.Floor() == h.Finished:", "r.Windows[0].Owners.Has(o.Self):")},
		{"purge-by-version", safety, usual, slices.Concat(
			one("store/records/tombstones.go", "return r.Record.Stamp + 1", "return r.Record.Ballot.Window + 1"),
			one("store/records/tombstones.go", "old.Record.Stamp < floor", "old.Record.Ballot.Window < floor"))},
		{"complete-no-merge", safety, usual, one("server/handover/collect.go", "return h.Owner.Merge(", "if a.first == merging { entries = nil }\nreturn h.Owner.Merge(")},
		{"forgotten-merged-back", liveness, usual, one("server/owner/merge.go", "e.Record.Stamp < h.Mark", "false")},
	}
}

// restartMutants break rule 8.
func restartMutants() []mutant {
	return []mutant{
		{"restart-counts-at-once", safety, usual, slices.Concat(
			one("server/owner/admit.go", "= v.config.Since(v.route, o.Self),", "= 0,"),
			one("server/owner/admit.go", "return v.pulled == 0 &&", "return false &&"))},
		{"vouch-blindly", safety, usual, one("proto/config/servers.go", "s.Lost = e.Version", "")},
		{"no-witnesses", "restart", usual, one("server/diskcheck.go", "seen = append(seen, r.Witness.Log)", "")},
		{"full-disk-stops-scans", liveness, usual, one("server/handover/collect.go", "errors.Is(err, owner.ErrFull) &&", "false &&")},
		{"full-disk-stops-the-server", "restart", usual, one("store/seglog/writer.go", `return fmt.Errorf("%w: %w", ErrNoRoom, err)`, `return fmt.Errorf("%w", err)`)},
		{"no-vouch", liveness, usual, one("control/routes/review.go", "d.vouch(r, settled)", "")},
		{"no-renew", liveness, usual, one("control/routes/review.go", "d.renewAfterRestart(r)", "false")},
	}
}

// multipartMutants break what uploads add to the rules.
func multipartMutants() []mutant {
	return []mutant{
		{"abort-ignores-the-claim", safety, usual, one("server/upload/complete.go", "if claimOf(&state).Claimed() {", "if false {")},
		{"tidy-ignores-the-manifest", safety, usual, one("server/upload/tidy.go", "return f.Names(u.ID, p.Part)", "return false")},
		{"tidy-before-the-upload-ends", safety, usual, one("server/upload/tidy.go", "if state.Live {\n\t\tif !s.Expired(", "if false {\n\t\tif !s.Expired(")},
		{"internal-names-listed", safety, usual, one("server/owner/list.go", "return record.FirstInternal", `return "\xff\xff"`)},
		{"uploads-never-tidied", liveness, usual, one("server/reclaim/records.go", "if needed || w.done {", "if needed || true {")},
	}
}

// teamMutants break the promises of docs/operate/teams.md.
func teamMutants() []mutant {
	return []mutant{
		{"teams-right-goes-by-name", teams, usual, one("server/access/decide.go", "right < needed",
			"right < needed && (ask.Bucket == nil || ask.Bucket.ID <= 2)")},
		{"teams-key-checked-only-at-the-door", teams, usual,
			one("server/access/access.go", "cfg.Key(key.ID) == nil", "false")},
		{"teams-configs-never-compared", teams, usual, one("server/access/recency.go", "case left > recentFor/2:", "case true:")},
		{"teams-parts-counted-twice", teams, usual,
			one("proto/record/hold.go", "Weight{Files: 1, Records:", "Weight{Files: 1, Bytes: r.Size, Records:")},
		{"teams-writes-under-way-ignored", teams, usual, one(quotaVerdict, "case !among(h):", "case true:")},
		{"teams-replacement-counts-in-full", teams, usual, one(quotaVerdict, "v.Weight.Records == 0", "true")},
	}
}
