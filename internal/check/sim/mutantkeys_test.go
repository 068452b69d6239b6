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
	)
	return []scriptedMutant{
		{"t1-tag-any-winner", sim, undoes, wrong, []edit{
			{round, "winner.VersionID() != r.Seen.VersionID()", "!winner.Live"},
			{round, " && version.VersionID() == r.Seen.VersionID()", ""}}},
		{"t2-tag-over-a-later-change", sim, undoes, wrong,
			one(round, "if version.Meta.RetaggedSince(&r.Seen.Meta) {", "if false {")},
		{"t2-tag-late", sim, "TestARetagThatReadsLateIsRefused", wrong,
			one(call, "coord.Late(waited())", "waited() < 0")},
		{"t3-leave-removals", sim, removal, wrong,
			one(call, "return stopRemovals(records, change.Key, head.History.Cut)", "return nil")},
		{"t3-ignore-the-cut", sim, removal, wrong, one(call, "head.Head().Cut != cut", "false")},
		{"key-without-prefix", s3, narrow, "outside the prefix",
			one(decide, "case named && ", "case false && named && ")},
		{"key-without-expiry", s3, narrow, "an expired key", one(decide, "key.HasExpired(now)", "false")},
		{"public-versions", s3, public, "a stranger gets",
			one("s3/access.go", "q.query.Has(versionParam)", "false")},
	}
}
