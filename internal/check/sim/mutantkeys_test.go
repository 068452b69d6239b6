//go:build mutants

package sim_test

// keyMutants break the rules of tags, T1 to T3, and the limits on keys and on public files.
func keyMutants() []scriptedMutant {
	const (
		sim, s3 = "check/sim", "s3"

		round, call, decide = "server/coord/tags.go", "server/object/tags.go", "server/access/decide.go"

		undoes  = "TestARetagUndoesNothingThatCameAfterItsRead"
		removal = "TestARemovalBringsNoOldTagsBack"
		narrow  = "TestNoOperationGetsPastAPrefixOrAnExpiry"
		public  = "TestStrangersOnlyDownloadWhatIsPublic"
		wrong   = "with the tags"

		outlast, unpublish = "server/access/outlast.go", "TestNoServerPublishesAFileOnceItsPolicyHasBeenRemoved"
	)
	return []scriptedMutant{
		{"policy-outlasts-no-comparison", sim, unpublish, "with 1 servers cut off, one serves",
			one(outlast, "now+recentFor+rateMargin", "now")},
		{"policy-outlasts-no-anchor", sim, unpublish, "with 2 servers cut off, one serves",
			one(outlast, "now+anchoredFor+rateMargin", "now+recentFor+rateMargin")},
		{"t1-tag-any-winner", sim, "TestASaveThatOvertakesARetagKeepsItsOwnTags", wrong,
			one(call, "t.place.FitsBefore(t.Key, v)", "false")},
		{"t1-hide-beneath-an-earlier-save", sim, "TestARetagHidesBeneathNoAbandonedSave", wrong,
			one("server/coord/place.go", " && p.of(k).precedes(v)", "")},
		{"t1-hide-beneath-a-late-save", sim, "TestARetagHidesBeneathNoAbandonedSave", wrong,
			one("server/coord/place.go", "v.Origin == v.VersionID() && !isSwap(v) && ", "")},
		{"t1-late-version-unmarked", sim, "TestARetagHidesBeneathNoAbandonedSave", wrong,
			one("server/coord/pass.go", "w.markLate()", "")},
		{"t1-follow-late", sim, undoes, wrong, one(call, "isNamed && t.mayReplace(v)", "isNamed")},
		{"t1-succeed-unseen", sim, "TestAnAbandonedRetagSwallowsNoLaterOne", wrong, []edit{
			{round, "r.Follows != nil &&", "false &&"}, {call, "!t.IsIn(&head)", "!(true)"}}},
		{"t2-tag-late", sim, "TestARetagThatReadsLateIsRefused", wrong,
			one(call, "case !t.mayReplace(v):", "case false:")},
		{"t2-hide-beneath-late-tags", sim, "TestARetagHidesBeneathNoAbandonedOne", wrong,
			one(round, " && version.Meta.WasRetaggedInTime()", "")},
		{"t3-show-unconfirmed-tags", sim, "TestTagsThatALostHeadShowsDuringARemovalDoNotGoBack", "gone again",
			one("server/object/versions.go", "v.Record.Meta.RetaggedAt() == 0", "true")},
		{"t3-heir-read-once", sim, "TestARemovalKeepsTheTagsThatAReaderHasFoundSinceItsRead", wrong,
			one("server/object/versions.go", "Heir; heir != nil {", "Heir; heir != nil && present.Ballot != head.Ballot {")},
		{"t3-carry-no-row", sim, removal, wrong, one("server/coord/versions.go", "r.Retag != nil", "false")},
		{"t3-trust-any-win", sim, "TestAHeadThatHasLostUndoesNoTagsByItsRow", wrong, one(call, "!t.RowStands", "false")},
		{"p2-remove-later-tags", sim, "TestAnAbandonedRemovalDestroysNoLaterTags", "overlooked",
			one("server/object/versions.go", "case !place.IsLate():", "case true:")},
		{"p2-overlook-tags", sim, "TestAnAbandonedWriteUndoesNoLaterRetag", wrong,
			one("server/coord/standing.go", " && s.followsTags(v)", "")},
		{"p2-tags-by-counter-alone", sim, "TestARetagAfterAHandoverOutlivesAPlaceFromAClockThatWasAhead", "reserved write ends",
			one("server/coord/standing.go", "!v.Meta.RetaggedBy().Above(s.ballot.Max(s.tags))", "v.Meta.RetaggedAt() <= s.ballot.Counter")},
		{"p2-reservation-overlooks-tags", sim, "TestARetagOutlivesAnEarlierReservationAndFreesNoBytes", "reserved write ends",
			one("server/coord/decide.go", "s.shared != nil && !s.isCopy", "false")},
		{"key-without-prefix", s3, narrow, "outside the prefix",
			one(decide, "case named && ", "case false && named && ")},
		{"key-without-expiry", s3, narrow, "an expired key", one(decide, "key.HasExpired(now)", "false")},
		{"public-versions", s3, public, "a stranger gets",
			one("s3/access.go", "access.Download && q.Query.Has(spec.VersionParam)", "access.Download && false")},
	}
}
