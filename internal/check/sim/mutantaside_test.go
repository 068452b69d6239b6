//go:build mutants

package sim_test

// asideMutants break the rules by which a server that is cut off refuses calls.
func asideMutants() []scriptedMutant {
	const dir, silence = "check/sim", "server/peers/silence.go"
	const checkup, busy = "server/peers/checkup.go", "TestABusyServerPingsOnlyOnceItsQueriesAreSlowOrUnanswered"
	return []scriptedMutant{
		{"refuse-a-write-that-was-sent", dir, "TestAWriteThatHasBeenSentOnWaitsForItsOutcome", "stuck: ",
			one("server/coord/phase.go", " && !o.sent", "")},
		{"slow-query-saves-a-ping", dir, busy, "pings: ", one(checkup, " && took < secondOpinionAfter", "")},
		{"old-query-saves-a-ping", dir, busy, "pings: ", one(checkup, "now-p.queryEnded <= lagSlack", "now != 0")},
		{"blame-others-for-a-pause", dir, "TestAServerThatWasPausedRefusesNothing", "stuck: ",
			one(silence, "min(now-p.watched, watchStep)", "now - p.watched")},
	}
}
