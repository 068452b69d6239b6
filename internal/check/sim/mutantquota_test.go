//go:build mutants

package sim_test

const (
	quotaCharge  = "server/quota/charge.go"
	quotaCount   = "server/quota/count.go"
	quotaMeter   = "server/quota/meter.go"
	quotaVerdict = "server/quota/verdict.go"
)

// quotaSeedMutants break the rule of quotas, and are hunted by TestQuotas.
func quotaSeedMutants() []mutant {
	return []mutant{
		{"quota-holds-never-read", "quota", usual, one(quotaMeter, "if e.Key != m.key {", "if false {")},
		{"quota-counts-never-compared", "quota", usual, one(quotaCount, "if n < len(logs) {", "if n < 0 {")},
	}
}

// quotaMutants break the clauses that random seeds reach too rarely.
func quotaMutants() []scriptedMutant {
	const passed, refused = "a quota of ", "is at its quota"
	return []scriptedMutant{
		{"quota-compares-a-stand-in", "check/sim", "TestAFullBucketIsCountedThoughItsStandInHasOldRecords", "yet to be counted",
			one(quotaCount, "var quorum []*answer", "if r.Window(r.under.Window).Loan {\nreturn r.first\n}\nvar quorum []*answer")},
		{"quota-sleeps-on-its-hold", "check/sim", "TestACrowdAtAQuotasLastRoomIsAnswered", "a write took",
			one(quotaCharge, "backoff = env.Backoff{}", "")},
		{"quota-ceiling-never-raised", "check/sim", "TestASlowWriteKeepsItsRoom", "another write took it",
			one(quotaMeter, "e.Ceiling.Counter = m.counterIn(headroom)", "")},
		{"quota-hold-ends-by-the-clock", "check/sim", "TestAWriteThatStallsKeepsToTheQuota", passed,
			one(quotaMeter, "return r.keys[h.Name].spent(h)", "return h.Ceiling.Counter < m.counterIn(0)")},
		{"quota-ballot-passes-its-ceiling", "check/sim", "TestAWriteThatResumesTakesItsRoomAgain", passed, []edit{
			{quotaCharge, "!c.admitted || ballot.Above(c.hold.Ceiling) ||", "!c.admitted ||"},
			{quotaCharge, "c.meter == nil || !ballot.Above(c.hold.Ceiling)", "true"},
		}},
		{"quota-doubt-frees-the-room", "check/sim", "TestAWriteThatEndsInDoubtKeepsItsRoom", passed,
			one(quotaCharge, "if !errors.Is(outcome, coord.ErrIndeterminate) {", "if true {")},
		{"quota-holds-are-forgotten", "check/sim", "TestAHoldOutlastsTheFloorOfItsRoute", passed,
			one("server/owner/count.go", " || o.holdsRoom(k)", "")},
		{"quota-shares-die-with-their-server", "check/sim", "TestRestartsDoNotMultiplyAnAllowance", passed,
			one(quotaMeter, "holds.Limit == m.limit && under >= lowest", "under >= lowest && false")},
		{"quota-waits-for-the-hourly-floor", "check/sim", "TestRestartsLockNoPartOfAQuota", "yet to be counted",
			one(quotaMeter, "Floors: r.floors, ", "")},
		{"quota-lone-delete-makes-room", "check/sim", "TestADeleteOnOneOwnerMakesNoRoom", passed,
			one(quotaCount, "max(open.Quorum(), 1)", "1")},
		{"quota-bounded-by-a-quorum", "check/sim", "TestADeleteMakesNoRoomBesideAnOwnerThatMissedTheFile", passed,
			one(quotaCount, "if r.everyOwnerIn(r.first) {", "if r.covered(r.first) {")},
		{"quota-lone-value-unread", "check/sim", "TestADeleteMakesNoRoomBesideAnOwnerThatMissedTheFile", passed,
			one(quotaCount, "if r.everyOwnerIn(last) {", "if r.covered(last) {")},
		{"quota-counted-by-one-owner", "check/sim", "TestOwnersThatRepairCannotReachKeepToTheQuota", passed,
			one(quotaCount, " && config.Covered(r.windows, voters)", "")},
		{"quota-routes-summed-as-of-one-instant", "check/sim", "TestAFileThatMovesBetweenRoutesCountsOnce", refused,
			one(quotaCount, "if !r.Span.Whole() {", "if false {")},
		{"quota-replacement-ignores-rivals", "server/quota", "TestJudge", "a replacement beside a rival",
			one(quotaVerdict, "grows = grows.Max(rival.Adds)", "_ = rival")},
		{"quota-refusal-by-a-bound", "server/quota", "TestJudge", "a count that is not current",
			one(quotaVerdict, "case !r.current, ", "case ")},
	}
}
