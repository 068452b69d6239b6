//go:build mutants

package sim_test

// dateMutants break the rule by which a file knows whether another value of its key shares its second.
func dateMutants() []scriptedMutant {
	const sim, spilled, unmarked = "check/sim", "TestASpilledRivalStillSharesAFilesSecond", "passes for its own"
	return []scriptedMutant{
		{"date-shared-with-other-keys", sim, "TestWritesOfOtherKeysShareNoFilesSecond", "with its own date",
			one("server/owner/proposals.go", "if q.KnowsEarlier {", "if false {")},
		{"date-spilled-rival-forgotten", sim, spilled, unmarked,
			one("server/owner/spilled.go", "s.lastSecond[subject] = b.Write", "")},
		{"date-reservation-not-recalled", sim, spilled, unmarked,
			one("server/coord/dates.go", "d.latest = r.Ballot.Date()", "")},
		{"date-old-token-trusted", sim, spilled, unmarked,
			one("server/coord/dates.go", "r.Second == UnknownSecond", "false")},
	}
}
