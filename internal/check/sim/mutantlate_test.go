//go:build mutants

package sim_test

// lateMutants break the rules of late writes, P1 to P3, and what keeps a long call from starving.
func lateMutants() []scriptedMutant {
	const (
		sim      = "check/sim"
		step     = "server/coord/standing.go"
		place    = "server/coord/place.go"
		decide   = "server/coord/decide.go"
		keeper   = "server/coord/keeper.go"
		busy     = "TestSwapsWaitForALongCopy"
		undone   = "a read finds|history: "
		heldUp   = "TestAWriteThatWasHeldUpUndoesNoLaterOne"
		underWay = "TestALateWriteThatHasLookedHidesNoLaterOneThatIsUnderWay"
		lookPast = "TestALateDeleteReplacesOnlyTheSaveThatWasUnderWayAtItsLook"
		longCopy = "TestAnAbandonedLongCopyUndoesNothing"

		committing   = "TestALatePartUndoesNoneThatIsCommitting"
		ofNull       = "TestAReservedRemovalOfNullComesBeforeNoSaveThatSawIt"
		slowComplete = "TestSlowDisksRefuseNoCompleteBesideSwapsOrChangesOfTags"
	)
	return []scriptedMutant{
		{"p1-any-late-answer-counts", sim, heldUp, undone, one(step, "case a.hadWinnerInTime() && (", "case (")},
		{"p1-no-late-answer-counts", sim, "TestAPauseRefusesNoWriteThatHasNoRival", "held up",
			one(step, "case a.hadWinnerInTime() &&", "case false &&")},
		{"p1-commit-leaves-the-age", sim, heldUp, undone, one("server/owner/serve.go", "o.noteChange(c.Key)", "")},
		{"p1-repair-leaves-the-age", sim, "TestAnOwnerThatMissedALaterSaveDoesNotCallItOld", undone,
			one("server/owner/merge.go", "o.noteChange(e.Key)", "")},
		{"p1-floor-leaves-the-age", sim, "TestAWriteThatWasHeldUpPastTwoMovesBringsNoFileBack", undone,
			one("server/owner/age.go", "a.floorSince", "time.Duration(0)")},
		{"p1-look-passes-nothing", sim, lookPast, "held up", one(step, "a.winner.Ballot.Max(a.announced)", "a.winner.Ballot")},
		{"p1-look-passes-late", sim, lookPast, "ends with <nil>", one(step, "case a.isInTime():", "case a.isInTime() || !a.announced.IsZero():")},

		{"p1-announced-ballot-given-up", sim, "TestAWriteThatWaitsForItsBytesKeepsItsBallot", "the slow put",
			one("server/coord/pass.go", "w.placedIn == w.key.Bucket &&", "false &&")},

		{"p2-any-value-replaced", sim, "TestAConditionalWriteThatIsHeldUpInItsTurnUndoesNoLaterOne", undone,
			one(step, "!b.Above(s.ballot)", "true")},
		{"p2-no-round", sim, underWay, undone, one(decide, "s.step == announcing && s.late", "false")},
		{"p2-no-lineage", sim, underWay, undone, one("server/coord/pass.go", "w.If != nil || late", "w.If != nil")},
		{"p2-forgotten-delete-unasked", sim, "TestALateWriteTakesNoForgottenDeleteForWhatItSaw", "ends with <nil>",
			one(decide, "d.askDeletes = s.live &&", "d.askDeletes = false &&")},

		{"p2-hidden-by-an-earlier-write", sim, "TestALateWriteIsNotAcknowledgedBeneathOneFromBeforeItsLook", undone,
			one(step, "return v.Origin.Above(s.first)", "return true")},
		{"p2-hidden-by-a-late-write", sim, "TestALongCopyHidesBeneathNoWriteThatWasHeldUpSinceBeforeIt", undone,
			one(step, "len(v.Lineage) == 0 || v.Blind", "true")},

		{"p2-hiding-delete-forgotten", sim, "TestALongCopySucceedsAndUndoesNothingThatCameMeanwhile", "held up",
			one(step, "s.hidden = s.hidden ||", "s.hidden = false &&")},
		{"keeper-none-while-waiting-for-room", sim, "TestANewFileThatWaitsForRoomOutlastsRenewals", "held up",
			one("server/object/write.go", "Take(c.keepPlace)", "Take(c.takePlace)")},
		{"keeper-none-while-waiting-for-disks", sim, "TestANewFileThatWaitsForRoomOnDisksOutlastsRenewals", "held up",
			one("server/object/write.go", "OnWaitForRoom(c.keep)", "OnWaitForRoom(nil)")},
		{"keeper-no-turn-held-in-line", sim, "TestSlowDisksRefuseNoCallBesidePlainSavesOfAVersionedKey", "held up",
			one(keeper, "case o.versioned() && !k.isReserved():", "case false:")},
		{"keeper-complete-holds-no-turn", sim, slowComplete, "held up", one("server/upload/complete.go", "func() bool { return true }", "nil")},
		{"keeper-complete-leaves-its-turn", sim, slowComplete, "held up", one(keeper, "w.If != nil && !w.versioned()", "false")},
		{"keeper-complete-waits-for-itself", sim, "TestACompleteDoesNotWaitForItsOwnHeldTurn", "the Complete takes",
			one("server/coord/round.go", "o.place.makeWay()", "")},
		{"p2-no-place-needed", sim, longCopy, undone, []edit{{decide, "case !s.place.follows(s.winner):", "case false:"},
			{"server/coord/pass.go", "assert.True(!s.late ||", "assert.True(true ||"}}},
		{"p1-a-wait-for-room-moves-the-place", sim, "TestAReplacementThatWaitsForRoomOutlastsALaterSave", "the later save counts",
			one(keeper, " || k.works == nil && !p.IsLate()", "")},
		{"p1-a-late-save-would-rather-replace", sim, "TestAReplacementThatWaitsForRoomOutlastsALaterSave", "the later save counts",
			one(step, "(s.ballot.IsZero() || a.mustTop)", "true")},
		{"p1-late-answer-raises-the-place", sim, "TestALongCopyUndoesNoConditionalWrite", undone,
			one(step, "case a.isInTime():", "case a.isInTime() || !a.hearsRivals:")},
		{"p2-floor-passes-a-later-write", sim, "TestAnAbandonedLongCopyUndoesNoForgottenDeleteBelowAStrayBallot", undone,
			one(step, "case !s.follows(a.winner):", "case false:")},
		{"keeper-no-turn-held", sim, busy, "held up", one(keeper, "k.hold == 0 ||", "true ||")},
		{"keeper-no-turn-held-beside-tags", sim, "TestRetagsWaitForALongCopy", "held up",
			one(keeper, " winner.Meta.RetaggedAt() != 0,", "")},
		{"keeper-no-reserved-turn-held", sim, "TestASwapWaitsForALongReservedCopy", "expired", one(keeper, "k.turn = p.standing().own", "")},
		{"keeper-turn-not-renewed", sim, busy, "held up", one("server/owner/proposals.go", "own.announced = own.heard", "")},
		{"keeper-turn-held-for-a-client", sim, "TestAPutThatWaitsForItsClientHoldsNoSwapBack", "has waited",
			one(keeper, " && k.works()", "")},
		{"keeper-none-at-a-handover", sim, "TestALongPutThatTurnsLateAtOnceOutlastsAHandover", "held up",
			one(keeper, " && o.window.Num <= o.ownWindow", "")},
		{"p2-forgotten-between-queries", sim, "TestAnAbandonedLongCopyUndoesNoDeleteThatIsForgottenAtOnce", undone,
			[]edit{{keeper, "o.pinned && p.IsLate()", "false"}, {step, "case a.floor <= s.floor:", "case true:"}}},

		{"p3-no-null-version-no-trace", sim, "TestAnAbandonedSaveLandsAfterNoRemovalOfTheNullVersion", "has landed",
			one("server/object/versions.go", "return removeNoNull(p.Records, v.head.Key, w)", "return nil")},
		{"p3-removal-fits-before-a-swap", sim, ofNull, "ends with <nil>", one(place, " && null.VersionID().Attempt&blindMark != 0", "")},
		{"p3-removal-overlooks-its-attempt", sim, ofNull, "earlier attempt", one(place, "return b.Write == id", "return false")},
		{"p3-removal-trusts-a-cut-lineage", sim, ofNull, "lineage holds", one(place, "s.followsBallot(line[len(line)-1])", "true")},

		{"p3-later-parts-uncounted", sim, "TestALateCompleteDropsNoLaterPart", "the Complete got <nil>",
			one("server/upload/multipart.go", "n > seen", "n < 0")},
		{"p3-rank-raised-late", sim, committing, "counts",
			one(step, "switch {\n\tcase a.isInTime():", "s.own = s.own.Max(a.announced)\n\tswitch {\n\tcase a.isInTime():")},
		{"p3-late-rank-passes-a-rival", sim, committing, "the late part got <nil>",
			one(step, " && a.counter == 0", "")},
		{"p3-late-rank-under-a-new-floor", sim, committing, "the late part got <nil>",
			one(step, "alone && !Late(a.waited-a.age)", "alone")},
		{"p3-named-sending-ignored", sim, "TestCompleteTakesTheSendingWhoseETagItNames", "the file gets the sending",
			one("server/upload/multipart.go", "; given && ", "; given && false && ")},
		{"p3-late-deletion-ends-uploads", sim, "TestADeletionThatIsLateToCloseItsBucketUndoesNoLaterUpload",
			"ends with <nil>", one("server/coord/bucket.go", "if late {", "if late && false {")},
		{"p3-late-call-on-a-bucket", sim, "TestALateCallOnABucketIsRefusedThoughTheTimeHasJumped", "ends with <nil>",
			one("server/object/bucket.go", "coord.Overdue(waited)", "false")},
	}
}
