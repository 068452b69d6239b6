//go:build mutants

package sim_test

// feedMutants break the rules of the change feed, F1 to F6.
func feedMutants() []scriptedMutant {
	const (
		sim, changes = "check/sim", "server/changes"

		log      = "store/records/changes.go"
		merge    = "server/owner/merge.go"
		hints    = "server/owner/hints.go"
		pass     = "server/changes/pass.go"
		logs     = "server/changes/logs.go"
		reads    = "server/changes/reads.go"
		verdict  = "server/changes/verdict.go"
		scope    = "server/changes/scope.go"
		heldFrom = "proto/config/heldfrom.go"

		staysOpen = "TestAHintStaysOpenUntilItsRecordIsDecided"
		late      = "TestALateConsumerNeedsNoResyncAndAMoveRepeatsNoOldFile"
		away      = "TestARouteThatHasBeenAwayIsResynced"
		gap       = "TestAGapOutlastsAResync"
		early     = "TestARouteThatGapsHoldUpIsRenewedEarlyAndResynced"
		verdicts  = "TestTheVerdictOnARoute"
		held      = "TestSinceWhenAFloorsOwnersHaveEveryHint"
		full      = "TestACheckpointThatIsFullOfHintsStopsGrowingAndLosesNone"
		scopes    = "TestAKeyFollowsOnlyItsOwnFiles"

		missed = "feed: "
		resync = "\t\t\tif v.resync {\n"
		closes = "closes(h, r.found.Ballot, r.route.Floor())"
	)
	return []scriptedMutant{
		{"f1-commits-only", sim, "TestTheFeedHasARecordThatMergesAloneConfirm", missed,
			one(merge, "Floor: u.Floor,", "Floor: 1 << 30,")},
		{"f1-skip-pre-copy", sim, "TestTheFeedHasAWriteThatNewOwnersCopiedAhead", missed,
			one(merge, "\tkept := make(",
				"if !o.applyConfig(u.Route).route.Window(u.Window).Owners.Has(o.Self) "+
					"{ u.Floor = 1 << 30 }\nkept := make(")},
		{"f1-by-the-present-floor", sim, late, missed,
			one(hints, "req.Scope.Has(h.Key) {", "req.Scope.Has(h.Key) && h.Stamp >= cfg.RouteOf(h.Key).Floor() {")},
		{"f1-by-the-ballots-window", "store/records", "TestWhichChangesAreHints", "is a hint",
			one(log, "next.Stamp >= floor", "next.Ballot.Window >= floor")},
		{"f1-hint-at-an-absence", "store/records", "TestWhichChangesAreHints", "is a hint",
			one(log, "!next.IsKept() && next.Origin.IsZero()", "false")},
		{"f1-a-move-floods", sim, late, "a move has yielded", one(merge, "Floor: u.Floor,", "")},

		{"f2-old-config", sim, "TestAPassWithAnOldConfigResolvesNothing", missed,
			one(pass, "return s.records.Config(), false", "return s.records.Config(), true")},
		{"f2-config-after-the-logs", sim, "TestAPassJudgesByTheConfigFromBeforeItReadTheLogs", missed,
			one(pass, "\tunread := p.readKeys()\n", "unread := p.readKeys()\np.config, _ = s.records.Latest()\n")},

		{"feed-of-another-history", sim, "TestACheckpointFromAnotherHistoryIsRefused", "a pass ends with",
			one(pass, "case p.isLatest && p.isOutside(p.config):", "case false:")},
		{"feed-partitions-overlap", sim, "TestEachBucketsChangesAreInOnePartition", "came so often",
			one(scope, "Parts: f.Parts, ", "")},
		{"feed-hints-unbounded", sim, full, "the checkpoint has", one(logs, "&& room <= 0", "&& room <= -1<<30")},
		{"feed-skips-hints-when-full", sim, full, "have had no change",
			one(logs, "p.answer.More = true", "p.answer.More, log.Cursor = true, page.Cursor")},

		{"f3-one-read", sim, staysOpen, missed, one(reads, closes, "true")},
		{"f3-closed-once-settled", sim, staysOpen, missed,
			one(reads, closes, "closes(h, r.found.Ballot, r.route.Settled)")},
		{"f3-closed-by-the-ballots-window", changes, "TestWhenAHintCloses", "closes",
			one(verdict, "floor > h.Stamp", "floor > h.Ballot.Window")},
		{"f3-resolved-unread", sim, "TestARouteWhoseKeyCannotBeReadIsBehind", missed,
			one(verdict, "= allRead && ", "= ")},

		{"f4-gaps-ignored", sim, gap, missed, one(verdict, "x.gap <= b.Past && ", "")},
		{"f4-cursor-trusted", sim, "TestALogThatWentBackToAfterItsCursorResolvesNothing", missed,
			one(verdict, "w.Counts(id, x.proven)", "w.Counts(id, 0)")},
		{"f4-short-of-the-head", changes, verdicts, "the verdict is",
			one(verdict, "x.reach >= least", "x.reach >= partWay")},

		{"f5-floor-skipped", sim, away, missed, one(verdict, " && old.Seen >= r.HeldFrom", "")},
		{"f5-new-owners-held", sim, away, missed, one(heldFrom, "return r.FloorAt", "return r.HeldFrom")},
		{"f5-new-disks-held", "proto/config", held, "HeldFrom", one(heldFrom, "c.Server(id).Proven()", "0")},
		{"f5-write-off-held", "proto/config", held, "HeldFrom", one(heldFrom, "case r.HasWriteOff():", "case false:")},
		{"f5-risen-past-gaps", sim, early, missed,
			one(verdict, "j.qualify(floor, old, toHead)", "j.qualify(floor, v.baseline, toHead)")},
		{"f5-resync-closes-hints", sim, staysOpen, missed, one(pass, resync, resync+"p.Open = nil\n")},
		{"f5-resync-clears-gaps", sim, gap, missed,
			one(pass, resync, resync+"for i := range p.Logs { p.Logs[i].Gap = 0 }\n")},
		{"f5-no-early-renewal", sim, early, "1 routes are behind", one(pass, "p.renewer.Ask(p.records, wire.BucketChange{Floors: held})", "_ = held")},

		{"f6-last-window-only", changes, verdicts, "the verdict is",
			one(verdict, "r.Consulted(r.Last().Num)", "r.Windows[len(r.Windows)-1:]")},
		{"f6-settled-window-only", changes, verdicts, "the verdict is",
			one(verdict, "r.Consulted(r.Last().Num)", "r.Consulted(r.Settled)")},

		{"feed-of-every-bucket", changes, scopes, "the scope is", one(scope, "\tscope.Only = true\n", "")},
		{"feed-of-every-prefix", changes, scopes, "the scope is", one(scope, "Name: scope.Prefix", "Name: key.Prefix")},
	}
}
