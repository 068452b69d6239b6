//go:build mutants

package sim_test

// lateMutants break the rules of late writes, L1 to L6.
func lateMutants() []scriptedMutant {
	const (
		sim      = "check/sim"
		late     = "server/coord/late.go"
		decide   = "server/coord/decide.go"
		pulse    = "server/coord/pulse.go"
		held     = "server/coord/heldturn.go"
		busy     = "TestSwapsWaitForALongCopy"
		undone   = "a read finds|history: "
		heldUp   = "TestAWriteThatWasHeldUpUndoesNoLaterOne"
		underWay = "TestALateWriteThatHasLookedHidesNoLaterOneThatIsUnderWay"
		lookPast = "TestALateDeleteReplacesOnlyTheSaveThatWasUnderWayAtItsLook"
		longCopy = "TestAnAbandonedLongCopyUndoesNothing"

		slowComplete = "TestSlowDisksRefuseNoCompleteBesideSwapsOrChangesOfTags"
	)
	return []scriptedMutant{
		{"l1-any-late-answer-counts", sim, heldUp, undone, one(late, " && !Late(waited-t.age)", "")},
		{"l1-no-late-answer-counts", sim, "TestAPauseRefusesNoWriteThatHasNoRival", "held up",
			one(late, "!Late(waited-t.age)", "false")},
		{"l1-commit-leaves-the-age", sim, heldUp, undone, one("server/owner/serve.go", "o.noteChange(c.Key)", "")},
		{"l1-repair-leaves-the-age", sim, "TestAnOwnerThatMissedALaterSaveDoesNotCallItOld", undone,
			one("server/owner/merge.go", "o.noteChange(e.Key)", "")},
		{"l1-floor-leaves-the-age", sim, "TestAWriteThatWasHeldUpPastTwoMovesBringsNoFileBack", undone,
			one("server/owner/age.go", "a.floorSince", "time.Duration(0)")},
		{"l1-look-passes-nothing", sim, lookPast, "held up", one(late, "s.value = s.value.Max(ballot)", "")},
		{"l1-look-passes-late", sim, lookPast, "ends with <nil>", one(late, "err == nil && !Late(waited())", "err == nil")},

		{"l2-announced-ballot-given-up", sim, "TestAWriteThatWaitsForItsBytesKeepsItsBallot", "the slow put",
			one("server/coord/pass.go", "w.placedIn == w.key.Bucket &&", "false &&")},

		{"l3-any-value-replaced", sim, "TestAConditionalWriteThatIsHeldUpInItsTurnUndoesNoLaterOne", undone,
			one(decide, "!origin.Above(p.value) ||", "true ||")},
		{"l3-no-round", sim, underWay, undone, one(decide, "s.step == announcing && s.late", "false")},
		{"l3-no-lineage", sim, underWay, undone, one("server/coord/pass.go", "w.If != nil || late", "w.If != nil")},
		{"l3-forgotten-delete-unasked", sim, "TestALateWriteTakesNoForgottenDeleteForWhatItSaw", "ends with <nil>",
			one(decide, "d.deletesFrom = s.place.window", "")},

		{"l4-hidden-by-an-earlier-write", sim, "TestALateWriteIsNotAcknowledgedBeneathOneFromBeforeItsLook", undone,
			one(late, "return v.Origin.Above(s.ceiling)", "return true")},
		{"l4-hidden-by-a-late-write", sim, "TestALongCopyHidesBeneathNoWriteThatWasHeldUpSinceBeforeIt", undone,
			one(late, "len(v.Lineage) == 0 || v.Blind", "true")},

		{"l5-delete-forgotten", sim, "TestALongCopySucceedsAndUndoesNothingThatCameMeanwhile", "held up",
			one(pulse, "p.hidden || hidden", "hidden")},
		{"l5-no-pulse-while-waiting-for-room", sim, "TestANewFileThatWaitsForRoomOutlastsRenewals", "held up",
			one("server/object/write.go", "Take(c.keepPlace)", "Take(c.look)")},
		{"l5-no-turn-held-in-line", sim, "TestSlowDisksRefuseNoCallBesidePlainSavesOfAVersionedKey", "held up",
			one(held, "case o.versioned():", "case false:")},
		{"l5-complete-holds-no-turn", sim, slowComplete, "held up", one(pulse, " && !isContested(&t.winner)", "")},
		{"l5-complete-leaves-its-turn", sim, slowComplete, "held up", one(held, "w.If != nil && !w.versioned()", "false")},
		{"l5-complete-waits-for-itself", sim, "TestACompleteDoesNotWaitForItsOwnHeldTurn", "the Complete takes",
			one("server/coord/round.go", "o.pulse.makeWay()", "")},
		{"l5-no-proof", sim, longCopy, undone, one(decide, "s.trail.follows(s.winner.Origin)", "true")},
		{"l5-late-answer-starts-a-trail", sim, "TestALongCopyUndoesNoConditionalWrite", undone,
			one(pulse, "case !Late(waited):", "case !Late(waited) || true:")},
		{"l4-hidden-by-format-4", sim, "TestALongCopyHidesBeneathNoLateWriteOfFormat4", undone,
			one(late, " && v.Began == 0", "")},
		{"l5-break-forgotten", sim, "TestAnAbandonedLongCopyUndoesNoForgottenDeleteBelowAStrayBallot", undone,
			one(pulse, "p.trail.follows(t.winner.Origin)", "true")},
		{"l5-no-turn-held", sim, busy, "held up", one(pulse, "&& p.hold > 0 &&", "&& false &&")},
		{"l5-no-turn-held-beside-tags", sim, "TestRetagsWaitForALongCopy", "held up",
			one(held, " || v.Meta.RetaggedAt() != 0", "")},
		{"l5-no-reserved-turn-held", sim, "TestASwapWaitsForALongReservedCopy", "expired", one(held, "!r.Swap", "false")},
		{"l5-turn-not-renewed", sim, busy, "held up", one("server/owner/proposals.go", "own.announced = own.heard", "")},
		{"l5-turn-held-for-a-client", sim, "TestAPutThatWaitsForItsClientHoldsNoSwapBack", "has waited",
			one(held, " && p.works()", "")},
		{"l5-no-pulse-at-a-handover", sim, "TestALongPutThatTurnsLateAtOnceOutlastsAHandover", "held up",
			one(pulse, " && o.window.Num <= last.asked", "")},
		{"l5-forgotten-between-pulses", sim, "TestAnAbandonedLongCopyUndoesNoDeleteThatIsForgottenAtOnce", undone,
			one(pulse, "last.asked != 0", "false")},
		{"l5-forgotten-after-the-pulse", "server/coord", "TestAWritesDecisions", "since its last pulse",
			one(decide, "d.deletesFrom = s.trail.asked", "")},

		{"l6-later-parts-uncounted", sim, "TestALateCompleteDropsNoLaterPart", "the Complete got <nil>",
			one("server/upload/multipart.go", "n > seen", "n < 0")},
		{"l6-rank-raised-late", sim, "TestALatePartUndoesNoneThatIsCommitting", "counts",
			one("server/coord/rank.go", " && !Late(r.Waited())", "")},
		{"l6-late-rank-passes-a-rival", sim, "TestALatePartUndoesNoneThatIsCommitting", "the late part got <nil>",
			one("server/coord/rank.go", "t.counter() == 0 && ", "")},
		{"l6-late-rank-under-a-new-floor", sim, "TestALatePartUndoesNoneThatIsCommitting", "the late part got <nil>",
			one("server/coord/rank.go", " && !Late(waited()-t.age)", "")},
		{"l6-named-sending-ignored", sim, "TestCompleteTakesTheSendingWhoseETagItNames", "the file gets the sending",
			one("server/upload/multipart.go", "; given && ", "; given && false && ")},
		{"l6-late-deletion-ends-uploads", sim, "TestADeletionThatIsLateToCloseItsBucketUndoesNoLaterUpload",
			"ends with <nil>", one("server/coord/bucket.go", "if late {", "if late && false {")},
		{"l6-late-call-on-a-bucket", sim, "TestALateCallOnABucketIsRefusedThoughTheTimeHasJumped", "ends with <nil>",
			one("server/object/bucket.go", "coord.Overdue(waited)", "false")},
	}
}
