//go:build mutants

package sim_test

// lockSeedMutants leave only the look at a lock that comes before the round.
func lockSeedMutants() []mutant {
	return []mutant{
		{"lock-judged-before-the-round", "locks", usual, one("server/coord/pass.go", "d.move == propose && w.versioned()", "false")},
	}
}

// lockMutants break the rules of object lock, K1 to K5.
func lockMutants() []scriptedMutant {
	const (
		sim, round, rules, tags = "check/sim", "server/coord/lock.go", "proto/record/lock.go", "server/object/tags.go"

		overtakes, jumps, wentBack = "TestAHoldThatOvertakesARemovalWins", "TestAJumpEndsNoRetention", "TestASourceThatWentBackLiftsNoLock"
		unrefused, empty, lifted   = "has refused nothing", "holds nothing", "the standby holds"
	)
	unfenced := one("control/routes/buckets.go", "if next.Versioning == b.Versioning {", "if false {")
	return []scriptedMutant{
		{"k1-rows-unread", sim, overtakes, unrefused, one(round, "versions = rows", "_ = rows")},
		{"k1-head-unjudged", sim, overtakes, unrefused, one(round, "slices.Contains(going, winner.VersionID())", "false")},
		{"k1-rule-unjudged", sim, "TestARuleRemovesNoVersionThatIsLockedAfterItsChoice", "the versions are", one(round, "versions = rows", "_ = rows")},
		{"k1-null-replaced", sim, "TestNoSaveReplacesALockedNullVersion", unrefused, one(round, "!null.IsZero()", "false")},
		{"k1-one-lock-stops-a-rule", sim, "TestARuleRemovesTheVersionsAroundALockedOne", "the versions are",
			one("server/lifecycle/verdict.go", "max(until, v.untilUnlocked(r))", "until")},
		{"k1-one-lock-stops-a-batch", sim, "TestARemovalOfManyLeavesOnlyTheVersionThatIsLockedMeanwhile", "is locked",
			one("server/object/removemany.go", "errors.Is(err, record.ErrLocked)", "false")},
		{"k2-hidden-by-tags", sim, "TestAHoldHidesBeneathNoChangeOfTags", empty, one(tags, "t.relock == nil && (", "true && (")},
		{"k2-held-for-an-instant", sim, "TestAHoldOnAVersionThatHasGoneFails", empty, one(tags, "if t.relock != nil {", "if false {")},
		{"k2-late-lifting", sim, "TestAnAbandonedLiftingUndoesNoLaterHold", unrefused, one(tags, "t.place.Spare(t.Key, v) == nil", "true")},
		{"k3-by-the-clock", sim, jumps, unrefused, one(rules, "max(r.Until-m.Now, r.Due-m.Counted)", "r.Until - m.Now")},
		{"k3-extended-to-its-end", sim, jumps, unrefused, one(rules, "next.Due = max(next.Due, l.Due)", "")},
		{"k3-by-the-last-step", sim, "TestARetentionEndsOnTime", "is locked", one("proto/feed/feed.go", "f.rt.Elapsed()-s.stepped", "0")},
		{"k3-jump-back-unseen", "proto/config", "TestClocksThatGoBackAndArePutRightShortenNoRetention", "it binds after",
			one("proto/config/lock.go", "min(m.Offset, m.Now-m.Counted)", "m.Offset + 0")},
		{"k3-jump-back-unnoted", sim, "TestAJumpBackShortensNoRetentionAtARestartedServer", unrefused,
			one("control/calendar.go", "d.Config.CalendarLeeway()", "tick")},
		{"k4-default-unfenced", sim, "TestAServerWithAnOldConfigSkipsNoDefault", "no default retention", unfenced},
		{"k4-removal-unfenced", sim, "TestAServerWithAnOldConfigRemovesNoLockedVersion", unrefused, unfenced},
		{"k5-source-believed", sim, wentBack, lifted,
			one("ops/standby/versions.go", "slot.Present.Head().CopiedAfter < uint64(a.AcceptedAt)", "false")},
		{"k5-proven-by-one-copy", sim, wentBack, lifted, one("ops/standby/versions.go", "if plan.KeepsLocks {", "if false {")},
		{"k5-lifted-by-tags", sim, wentBack, lifted, one("proto/record/copies.go", "= v.ID, lock", "= v.ID, original.Lock")},
	}
}
