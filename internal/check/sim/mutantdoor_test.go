//go:build mutants

package sim_test

// doorMutants break the rules by which a server starts and refuses calls (docs/internals/load.md).
func doorMutants() []scriptedMutant {
	const (
		door, gate, surge   = "s3/admission", "s3/admission/gate.go", "s3/admission/surge.go"
		overload, restraint = "sys/turns/overload.go", "s3/admission/restraint.go"
		prompt              = "TestAnOverloadIsRefusedInItsFirstSecondAndKeepsWaitsShort"
		even                = "TestAnOverloadIsRefusedEvenlyAndTheRestServedPromptly"
		flood               = "TestAFloodGetsWhatIsSpareAndDoesNotDoubleTheOthersWaits"
		sudden              = "TestALoadThatSuddenlyComesAndFitsIsServedInFull"
		reserves            = "TestAReservationPassesABacklogOfWritesAndIsRefusedInTheirPlace"
	)
	return []scriptedMutant{
		{"door-starts-everything", door, even, "served calls waited", one(gate, "l.left.Load() <= 0", "false")},
		{"door-ignores-buckets", door, "TestUnderOverloadABucketWithinItsShareIsNotRefused", "the quiet bucket",
			one(gate, "Bucket: c.Line", "Bucket: 0")},
		{"door-refuses-what-has-begun", door, reserves, "refuses no call that has begun", one(gate, "Begun: c.Begun", "Begun: false")},
		{"door-reserves-under-overload", door, reserves, "were granted", one(gate, "g.calls.Refuses(c.Line)", "false")},
		{"door-refuses-a-standing-queue", door, "TestThousandsOfClientsThatFillTheCoresAreOnlyKeptWaiting", "were refused",
			one(overload, "length <= o.longest+float64(o.arrived)/growth", "length == 0")},
		{"door-refuses-a-stall", door, "TestAStallRefusesNothingOfALoadThatFits", "were refused", one(overload, "hasRisen && o.grownFor", "(hasRisen || true) && o.grownFor")},
		{"door-ignores-a-rise", door, prompt, "in the first second", one(overload, "hasRisen && o.grownFor", "hasRisen && false && o.grownFor")},
		{"door-keeps-an-overloads-queue", door, prompt, "of the next five", one("sys/turns/turns.go", "now-t.joined > LongWait", "false")},
		{"door-ignores-the-gateways-queue", door, "TestAnOverloadIsRefusedThoughItWaitsInAGateway", "calls waited", one(gate, ", Waited: c.Waited", "")},
		{"door-punishes-chance", door, even, "served calls waited", one("sys/turns/lines.go", "s.waiting/lead", "0")},
		{"door-ignores-peers", door, "TestCallsThatStartCanFinishThoughThePeersAreOverloaded", "of the peers' capacity",
			one(gate, "env.Sleep(g.rt, d)", "")},
		{"door-backs-off-after-a-stall", door, "TestLateAnswersHoldBackCallsOnlyWhileTheyLast", "after a stall",
			one("s3/admission/backoff.go", "now-b.lateSince >= lateFor", "true")},
		{"surge-fills-the-cores", door, flood, "the others' waits", one(gate, "!g.restraint.await(ctx, c)", "false")},
		{"surge-ignores-harm", door, flood, "the others' waits", one(restraint, "wait > r.bearable", "false")},
		{"surge-that-fits-is-refused", door, sudden, "with its route", one(restraint, "batching*(1-r.calmBusy)*r.got", "0")},
		{"surge-becomes-usual", door, flood, "the others' waits", one(surge, "!isHeld || ", "isHeld || !isHeld || ")},
		{"move-is-a-surge", door, sudden, "with its route", one(surge, "if c.Rerouted {", "if false {")},
		{"lone-bucket-yields", door, "TestABucketThatIsAloneGetsEveryCore", "of capacity", one(surge, "now-h.heard < silence", "now > 0")},
	}
}
