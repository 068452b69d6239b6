//go:build mutants

package sim_test

func limitMutants() []scriptedMutant {
	const accuracy, missed = "TestALimitHoldsHoweverCallsAreSpread", "of the limit"
	return []scriptedMutant{
		{"limit-for-each-server", "server/limit", accuracy, missed,
			one("server/limit/limit.go", "g.ration, g.until = r, until", "g.until = until")},
		{"limit-told-only-by-the-tick", "server/limit", accuracy, missed,
			one("server/limit/pump.go", "if p.gap > 0 && p.gap < tick {", "if false {")},
		{"limit-paces-no-file", "server/limit", accuracy, missed,
			one("server/limit/flow.go", "return max(rate/piecesPerSecond, leastPiece)", "return math.MaxInt32")},
		{"limit-keeps-a-dead-banker", "server/limit", "TestALimitOutlastsItsBanker", missed,
			one("server/limit/banker.go", " && !o.Failing(s.ID) {", " {")},
		{"limit-lowered-into-debt", "server/limit", "TestLoweringALimitDoesNotShutItsBucket", "of the new limit",
			one("server/limit/account.go", "if rate < b.rate {", "if false {")},
		{"meters-lose-an-earlier-boot", "check/sim", "TestMetersNeverFall", "the meter shows",
			one("proto/record/meters.go", "m.Ended.Plus(was.Totals), c", "m.Ended, c")},
		{"meters-stored-only-when-asked", "check/sim", "TestMetersNeverFall", "the meter shows only",
			one("server/meter/meter.go", "most := storesPerRound", "most := 0")},
		{"meters-shown-before-stored", "check/sim", "TestMetersNeverFall", "the meter shows",
			one("server/meter/store.go", "if _, err = s.Records.Put(coord.ByID(key), write); err == nil {", "if err == nil {")},
	}
}
