# All mutants in one program

**Problem.** Each of 282 mutants compiled every package above its edit again. One that linked the simulator took 23 to 84 CPU-s, and all of them about 8,700. Most are caught by one of their first seeds, so building cost more than hunting.

**Decision.** An edited function gets the edited body as a branch at its top, chosen by an environment variable. The tables of mutants are unchanged. The parser finds the functions that differ, and the result is still an overlay, so nothing is shipped.

| The edited body as | Verdict |
|---|---|
| A copy of the function, under another name | Needs names for blank parameters and receivers, and explicit type arguments |
| A plain block | Wrong: `n, more := 5, 1` would hide a named result that it assigns in the function. Labels would collide too |
| A closure with the same parameters and results | Chosen. It captures the receiver and the type parameters |

One mutant edits text outside a function, and keeps a build of its own. So would one whose function calls `recover`.

**Result.** `go test -tags mutants ./internal/check/sim -run MutantsCompile` builds all 282 in 287 CPU-s, on a busy 32-vCPU AMD EPYC VM. Later, 256 scripted mutants were built and caught in 314 CPU-s.

**Hunts.** Each had four cores, so a short hunt ran seeds for nothing, and a catch at seed 2,299 took seven minutes. Starting the longest first would need a table that every change to the product reshuffles.
A hunt now begins with ten seeds on one core, and doubles each round, in processes that share one bound. This was not timed apart.

**Cost.** About 300 more lines. And one mutant whose new text does not compile now fails every mutant that is built with it. A rename caused that within the hour.
So a line directive puts the mutant's name in the compiler's error, a run builds only the mutants that it selects, and CI compiles them all in its first minutes.
