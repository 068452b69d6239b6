//go:build mutants

package sim_test

// doorMutants break the rules by which a server starts and refuses calls (docs/internals/load.md).
func doorMutants() []scriptedMutant {
	const (
		door, gate, surge = "s3/admission", "s3/admission/gate.go", "s3/admission/surge.go"
		even              = "TestAnOverloadIsRefusedEvenlyAndTheRestServedPromptly"
		flood             = "TestAFloodGetsWhatIsSpareAndDoesNotDoubleTheOthersWaits"
		sudden            = "TestALoadThatSuddenlyComesAndFitsIsServedInFull"
		reserves          = "TestAReservationPassesABacklogOfWritesAndIsRefusedInTheirPlace"
	)
	return []scriptedMutant{
		{"door-starts-everything", door, even, "served calls waited", one(gate, "l.left.Load() <= 0", "false")},
		{"door-ignores-buckets", door, "TestUnderOverloadABucketWithinItsShareIsNotRefused", "the quiet bucket",
			one(gate, "Bucket: c.Line", "Bucket: 0")},
		{"door-refuses-what-has-begun", door, reserves, "refuses no call that has begun", one(gate, "Begun: c.Begun", "Begun: false")},
		{"door-reserves-under-overload", door, reserves, "were granted", one(gate, "g.calls.Refuses(c.Line)", "false")},
		{"door-refuses-a-standing-queue", door, "TestThousandsOfClientsThatFillTheCoresAreOnlyKeptWaiting", "were refused",
			one("sys/turns/overload.go", " && waiting > next.stood+next.long/growth", "")},
		{"door-punishes-chance", door, even, "served calls waited", one("sys/turns/lines.go", "s.waiting/lead", "0")},
		{"door-ignores-peers", door, "TestCallsThatStartCanFinishThoughThePeersAreOverloaded", "of the peers' capacity",
			one(gate, "env.Sleep(g.rt, d)", "")},
		{"door-backs-off-after-a-stall", door, "TestLateAnswersHoldBackCallsOnlyWhileTheyLast", "after a stall",
			one("s3/admission/backoff.go", "now-b.lateSince >= lateFor", "true")},
		{"surge-fills-the-cores", door, flood, "the others' waits", one(gate, "g.spare.await(ctx, c)", "")},
		{"surge-becomes-usual", door, flood, "the others' waits", one(surge, "!yielded || ", "yielded || !yielded || ")},
		{"move-is-a-surge", door, sudden, "with its route", one(surge, "if c.Rerouted {", "if false {")},
		{"lone-bucket-yields", door, "TestABucketThatIsAloneGetsEveryCore", "of capacity", one(surge, "now-h.heard < silence", "now > 0")},
	}
}
