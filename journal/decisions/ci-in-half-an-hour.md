# CI in half an hour

**Problem.** At `f375ef6`, `.ci/run` took 4,043 s on a 32-vCPU AMD EPYC VM, and lint reported in its last minutes. The goal was 30 minutes, with every test, seed, mutant, limit and workload kept.

## Before

That run's output was not kept, and there was no free hour to repeat it. So these times are a model: unit costs, times counts from the source. They add up to the total.

| Step | Minutes |
|---|---|
| Tools, and generated code | 1 to 2 |
| The README's command | 4 to 6 |
| Race and fuzz, race on sockets, install | 8 to 10 |
| Tests on processes that ran alone | 13 to 16 |
| The other tests on processes, ten at once | 10 to 12 |
| Seeds, mutants, the controller's race tests and lint: 36,000 CPU-s | 22 to 25 |

## What each change saves by itself

All figures are from such a VM. Those marked "busy" were taken beside other work, and are only indicative.

| Change | Before | After | How |
|---|---|---|---|
| [All mutants in one program](mutants-in-one-program.md) | 8,700 CPU-s to build them, from a sample of 18 | 287 | Busy |
| [The invariants ask once whether the cluster is whole](seeds-in-processes.md) | 97 and 99 CPU-s for 90 seeds | 82 and 75 | Busy |
| [Seeds run in processes](seeds-in-processes.md) | 276 to 301 CPU-s for 128 seeds | 141 to 149 | Quiet |
| The controller's tests are parallel | About 13 minutes under the race detector, by the model | 178 s on eight threads, for the same CPU time | Busy: `.ci/run race-in-fake-time` |
| The simulator's scripts are parallel | About 200 s in series, by the model | 96 s for the whole package, on eight threads | Busy: `go test ./internal/check/sim` |
| Fake time runs beside the tests on processes | In series | 1,700 to 1,900 CPU-s of seeds end 25 to 55 s after 162 to 194 s of tests | Quiet: see below |
| Twelve more tests share the machine, each variant of the program is built once, and the soaks start first | | Not measured apart | |

On a new machine with empty caches, `mutants-apply` reported after 109 s, and `lint` after 156 s. Fuzzing then shared those minutes, and ended last, at 225 s, so it moved to the background.

## Sharing the machine

The tests on processes mostly wait, so the largest saving is to run fake time beside them. An earlier attempt [failed](tests-that-were-changed.md), with 16 clusters and all cores shared.

- **Fixed lanes, with 14 cores for ten clusters,** was the plan. It rested on 1.1 cores for each cluster, measured on two cores. On 32, ten clusters use 19, so the lane would have been too small. It was not run.
- **Chosen: fake time keeps to one half, at idle priority, and the tests may use every core.** They have 16 cores to themselves, and take the others when they want them. Their number of threads and clusters is the same as before.

The trial ran four faults on a lived-in fleet, and then 43 of the more sensitive tests, beside 1,600 seeds of `TestDisks`. The tests were those of
`-run 'TestOneFaultAtABoundary/^(old-disk|partition)|^TestClients$|TestCachesAndBuffers|TestSlowClientsAll|TestRotatingTheSecret|TestOneFaultWhileCoding'`. The two settings ran alternately, three times each, on a quiet VM.

| Clusters at once | The 43 tests took | Median of the tests' longest calls | Result |
|---|---|---|---|
| 10 | 124, 120 and 121 s | 306, 306 and 219 ms | All passed |
| 14, with `-clusters 14` | 109, 110 and 105 s | 1,225, 961 and 682 ms | `TestSlowClientsAllSucceedInLittleMemoryAndShutNobodyOut` failed each time, with syncs of up to 0.7 s |

Fourteen gain a tenth and triple the longest waits, so CI keeps ten. That test's own message was not kept. With six clusters on six cores its sibling, `TestCachesAndBuffersFitTheMemoryLimit`, got a `SlowDown`,
which is the right answer from a starved server. Both send one server all that it can take, so they now have a step of their own.

The three storms still have the whole machine. They scale to the capacity that they measure, so on half of it their load would have been smaller.

The other steps in real time draw from one list, one to each half, as the halves fall free. So nobody has to balance two lanes as tests are added.

**Cost.** The scripts have more than doubled in length. The step `build` compiles some packages that `lint` is compiling at the same moment.

## After: 37 minutes, so the goal is missed

One whole run of `.ci/run` at `f19b4d3d` took 2,231 s, from a fresh clone with a warm build cache. One test on processes failed, by [its own set-up](failures-by-chance.md#tests-that-the-new-rules-changed).

| Step | Began, s | Took, s | CPU-s |
|---|---|---|---|
| `tools`, `generated`, `mutants-apply`, `lint`, `build`, `mutants-compile` | 0 | 108 | 1,632 |
| `storms` | 108 | 188 | 2,472 |
| `fuzz` | 296 | 150 | 144 |
| `lived-in`, `heavy`, `crowds` | 296 | 399 | 2,754 |
| `coding-seeds` | 296 | 705 | 6,118 |
| `race-in-fake-time` | 446 | 450 | 999 |
| `processes` | 695 | 648 | 11,411 |
| `mutants` | 896 | 1,083 | 6,440 |
| `disk-seeds` | 1,001 | 883 | 5,284 |
| `race` | 1,343 | 300 | 2,763 |
| `readme-command` | 1,643 | 242 | 2,448 |
| `seeds` | 1,884 | 179 | 1,722 |
| `race-on-sockets`, `install` | 1,885 | 155 | 570 |
| `simulator` | 1,979 | 252 | 1,911 |
| `redeploy-seeds` | 2,040 | 19 | 262 |

The steps take 46,900 CPU-s, which is 24 minutes on 32 cores, so the machine was two thirds busy. The model had the tests on processes far too cheap. Three savings were left:

- The last 170 s ran one step on half of the cores. Fake time could take both halves once no step in real time is left.
- `race` and `readme-command` use about 10 of their 16 cores, for nine minutes.
- A few mutants need thousands of seeds each. Scripts would catch them at once.

## Then: 35 minutes

Five mutants took 10,800 of the 14,600 seeds of all hunts, and now have scripts. `mutants` fell from 6,440 CPU-s to 4,510, with about 60 more mutants. `race` now runs beside fake time, and so beside `readme-command`.
One whole run at `a0a5ab0b` passed in 2,096 s, and took 45,000 CPU-s. `coding-seeds` has grown by 820. The last 120 s ran only `simulator`, on half of the cores.

## With versions, encryption and the feed: 39 minutes

One run at `38b33c66` took 1,738 s, and failed one test by a bug of the product. With encryption and the feed, on another VM, one passed in 2,341 s. Its build cache was warm, and a few small builds and tests ran beside its first ten minutes.

| Step | Began, s | Took, s | CPU-s |
|---|---|---|---|
| The six first steps | 0 | 32 | 294 |
| `storms` | 32 | 190 | 2,495 |
| `fuzz` | 222 | 281 | 573 |
| `lived-in`, `heavy`, `crowds` | 222 | 453 | 3,154 |
| `coding-seeds` | 222 | 1,454 | 8,667 |
| `race-in-fake-time` | 503 | 1,044 | 1,483 |
| `processes` | 675 | 714 | 12,430 |
| `readme-command`, `race-on-sockets`, `install` | 1,389 | 458 | 3,876 |
| `race` | 1,389 | 415 | 3,638 |
| `mutants` | 1,547 | 630 | 3,802 |
| `simulator` | 1,676 | 665 | 3,469 |
| `seeds`, `redeploy-seeds` | 1,848 | 271 | 2,825 |
| `disk-seeds` | 1,848 | 404 | 6,193 |

The steps take 52,900 CPU-s, which is 27.6 minutes of 32 full cores. So no order of them reaches 30 minutes while the tests in real time keep spare cores. What is left is to make the seeds and the tests on processes cheaper.

The README's test command passed on two cores in 19 minutes, at `708da80f`. The simulator's package took 17 of them.
