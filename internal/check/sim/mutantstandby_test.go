//go:build mutants

package sim_test

// standbyMutants break the rules by which a standby becomes equal to its source, S1 to S4 and S7, and rule S10.
func standbyMutants() []scriptedMutant {
	const (
		sim = "check/sim"

		role     = "server/coord/standby.go"
		verdict  = "proto/record/source.go"
		plan     = "proto/record/copies.go"
		versions = "ops/standby/versions.go"
		gate     = "ops/standby/gate.go"
		seams    = "proto/record/seams.go"
		ids      = "server/object/copyversions.go"

		back     = "TestAPausedWorkerBringsNoFileBack"
		resync   = "TestAResyncStopsAPausedWorker"
		lost     = "TestAStandbyKeepsWhatItsSourceHasLost"
		stranded = "TestAnOldPrimaryKeepsItsLastWritesUntilTheyAreReleased"
		revival  = "TestASourceThatWentBackRevivesNothing"
		hidden   = "TestADoubtLetsNoLaterWriteHideALoss"
		old      = "TestChangesToOldVersionsReachTheStandby"

		differ, gone = "standby: .*the sites differ", "standby: .*the only copy is gone"
	)
	return []scriptedMutant{
		{"page-by-the-sources-id", sim, "TestAListingOfVersionsGoesOnPastACopyFromBeforeVersioning", "the next page repeats",
			one("server/object/listversions.go", "if history.HasCopies {", "if true {")},
		{"s1-serve-clients", sim, "TestAStandbyServesNoClient", "has served a client",
			one(role, "return o.forClient && o.window.Standby", "return false")},
		{"s1-send-again", sim, "TestAWriteInDoubtIsNotSentAgainAfterADemotion", "has outlasted a demotion",
			one(role, "return o.forClient && o.window.Standby", "return o.forClient && o.window.Standby && !o.sent")},
		{"t4-no-head-for-lone-tags", sim, "TestTagsWhoseHeadHasLostReachTheStandby", differ,
			one("store/records/lonetags.go", "return isNew &&", "return false && isNew &&")},
		{"s2-count-by-own-clock", sim, "TestAWriteAfterAPromotionIsDatedAfterTheCopyThatItReplaces", "is dated before",
			one("server/coord/write.go", "w.countPastSource()", "")},
		{"s2-reserve-after-reading", sim, "TestAPausedWorkerPutsNoOlderFileOnTop", differ,
			one("ops/standby/copy.go", "return a.Transfer(slot, original)",
				"if slot, err = a.Reserve(); err != nil { return err }\nreturn a.Transfer(slot, original)")},
		{"s2-no-tombstone-over-nothing", sim, back, differ,
			one(verdict, "\tabsent := want",
				"if !present.Live && !source.Live { return CopyIsCurrent }\nabsent := want")},
		{"s3-copy-under-any-window", sim, resync, differ,
			one(role, "w.Copy && w.window.Num != w.Reserved.Ballot.Window", "false")},
		{"s3-no-renewal", sim, resync, differ,
			one("ops/admin/standby.go", "if err := give(c, api.CommandRenewBucket",
				"if id != 0 { return func(*config.Config) bool { return true }, nil }\nif err := give(c, api.CommandRenewBucket")},
		{"s4-any-history-is-intact", sim, lost, gone,
			one("server/object/standby.go", " && after.Continues(trust.Point)", "")},
		{"s4-older-replaces-newer", sim, stranded, gone, one(verdict, "!want.Before(have)", "true")},
		{"s4-replace-during-a-break", sim, "TestABreakLetsNoNewerWriteTakeACopy", gone,
			one(gate, "level == config.Broken && !onlyAdds(slot, &original.Record)", "false")},
		{"s4-revive-over-a-tombstone", sim, revival, "a deleted file is back", one(gate, "date < last.Date()", "last.Date() < 0")},
		{"s4-revive-behind-resolved", sim, "TestABreakAddsNothingFromBeforeTheResolvedTime", "a deleted file is back",
			one(gate, " || time.Unix(0, date).Before(resolved)", "")},
		{"s4-any-removal-explains-a-loss", sim, "TestADoubtTakesNoRemovalForAnother", "lets the doubt end",
			one(versions, " && c.sourceHasRemoved()", "")},
		{"s4-replace-a-lost-save", sim, hidden, "lets the doubt end", one(seams, "have.Counter() > s.Found && !cameAfter", "!cameAfter && false")},
		{"s4-keep-one-seam", sim, hidden, "lets the doubt end", one(seams, "max(0, n+1-mostSeams):", "n:")},
		{"s4-no-seam-in-a-plain-write", sim, hidden, "lets the doubt end",
			one("server/coord/pass.go", "w.Value.Seams = w.seamsAfter(&t.winner, w.Value.Origin)", "")},
		{"s4-no-seam-in-a-retag", sim, "TestADoubtLetsNoChangeOfTagsHideALoss", "lets the doubt end",
			one("server/coord/round.go", "winner.Seams = o.seamsAfter(&t.winner, ballot)", "")},
		{"s6-end-a-restore-at-once", "ops/standby", "TestARestoreEndsAtTheStandbyOnlyWithItsVersions", "would serve old versions",
			one("ops/standby/restores.go", "return copied.Restoring", "return false")},
		{"s6-mark-no-new-copy", "ops/standby", "TestARestoreEndsAtTheStandbyOnlyWithItsVersions", "would serve old versions",
			one("ops/standby/restores.go", ".Born <= t.Standby.Site.Accepted", ".Born > 0")},
		{"s4-trust-heads-in-a-doubt", sim, "TestADoubtLooksBeneathEqualHeads", "lets the doubt end",
			one(versions, "c.OfSource != config.Unbroken", "c.OfSource == config.Broken")},
		{"s4-continue-a-forgotten-point", "ops/standby", "TestAPointThatTheSourceCannotCheckIsABreak", "would be followed",
			one("proto/config/point.go", "(recalls || p.Version == c.Version) &&", "(recalls || p.Version <= c.Version) &&")},
		{"s7-remove-without-evidence", sim, "TestADoubtLetsWritesThroughAndKeepsRemovedVersions", gone, one(plan, "return h.Intact && (", "return (")},
		{"s7-remove-for-an-older-head", sim, stranded, gone, one(plan, "h.State.Origin.Date() >= v.Date()", "true")},
		{"s7-no-write-if-equal", sim, back, differ,
			one(versions, "return c.edit(api.VersionEdit{Placing: record.Placing{CopyOf: whole}})", "return nil")},
		{"s7-go-on-over-any-head", sim, "TestAWorkerThatPausesBetweenVersionsAddsNoneTwice", differ,
			one(versions, " || !c.isOurs(&slot.Present)", "")},
		{"s7-own-tenures", sim, "TestACopyIsNotCurrentWhileAVersionThatTheStandbyMissedWas", "has the tenure",
			one("server/coord/versions.go", "w.Value.AdoptTenure(w.Placing.Tenure)", "_ = w")},
		{"s7-only-new-versions", sim, old, differ, one(versions, " && source.Head().Edited <= copyOf.Date()", "")},
		{"s7-resync-by-current-version", sim, old, differ,
			one("server/changes/reads.go", "r.State().String()", "r.Source().String()")},
		{"s7-null-by-the-window", sim, old, differ, one("server/coord/versions.go", "case !w.Copy:", "case true:")},
		{"s7-old-version-on-top", sim, "TestAnOldPrimaryGetsBackAVersionThatItAloneRemoved", differ,
			one(plan, "p.Fill, p.Append = holes, missing[len(holes):]", "p.Fill, p.Append = holes[:0], missing")},
		{"s7-clear-to-fill", sim, "TestAHoleIsFilledBeneathTheNewerVersions", gone, one(plan, "case p.fill(", "case false && p.fill(")},
		{"s7-keep-an-awaited-row", sim, "TestAFillThatHasLostBringsNoVersionBack", differ,
			one("proto/record/versions.go", "if !old.Awaits.IsZero() {", "if false {")},
		{"s7-trust-a-head-after-a-break", sim, "TestAfterABreakEveryVersionIsComparedAgain", differ,
			one(versions, " && c.slot.Present.Head().CopiedAfter >= uint64(c.Break)", "")},
		{"s7-leave-a-lost-version", sim, "TestALostVersionIsCopiedAgain", "is still lost", one(versions, "!c.HasLost && ", "")},
		{"s7-clear-to-mend", sim, "TestALostVersionIsMendedBeneathTheNewerOnes", gone, one(versions, "if v.Lost && v.ID != ", "if false && v.ID != ")},
		{"s7-clear-before-reading", sim, "TestNoVersionIsClearedThatCannotBeCopiedAgain", gone,
			one(versions, "cleared[v.Source.Origin] = true", "cleared[v.Source.Origin] = false")},
		{"s7-search-only-the-newest", sim, "TestALongHistoryIsCopiedAndFoundByItsIDs", "the standby lacks",
			one(ids, "if !allLater(top, rowsBeforeBisecting) {", "if allLater(top, rowsBeforeBisecting); true {")},
		{"s10-age-by-own-clock", "ops/standby", "TestThePromotedSitesClocksAgeNoFile", "seems older than it is",
			one("proto/config/site.go", "return c.Site.Standby", "return false")},
		{"s10-count-only-own-reigns", "ops/standby", "TestEachPromotionBeginsALaterReign", "the reign has not risen",
			one("proto/config/site.go", "max(s.Reign, s.SourceReign) + 1", "s.Reign + 1")},
	}
}
