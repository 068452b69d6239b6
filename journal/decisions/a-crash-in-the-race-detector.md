# A crash in the race detector

**Found by** CI, whose race step died in `internal/control` with a register dump, while no test failed. A tester (a model) found the cause.

**Cause.** The timers of one `synctest` bubble share one context of the race detector. A goroutine that receives from a timer which is already due runs that timer itself,
so goroutines on several processors use the context at once (Go issue 78156). The tests' ledger did so for every read that does not wait, and `env`'s real signal for every wait whose deadline had passed.

**Fix.** Neither makes a timer for a wait that is already over. The other timers that run in a bubble (`prompt`, `admission`, the console's watcher, `bench.Sleep`) wait for a positive time.
A context whose deadline has passed makes no timer.

**Test.** `TestAWaitThatIsAlreadyOverMakesNoTimer`. Without the fix it fails on its count of allocations, and under `-race` it can crash in the same way.
