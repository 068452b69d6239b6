# A crash in Go's collector, still unexplained

Long runs of `TestRandomUpgrades` have [died in the garbage collector](leaving-format-1.md#what-the-tests-found) with "found pointer to free object", once also under `GODEBUG=gccheckmark=1`.
The question was whether a real server can meet that. **It is still open.** This entry says what about 75 minutes of five cores showed, so that the next attempt can begin further on.

## The runs
All are of 8ff0aba, on five cores of a 32-vCPU AMD EPYC VM whose load average, from other work, was between 10 and 520. The one that crashed was:

    GOMAXPROCS=64 GOGC=25 taskset -c 27-31 go test ./internal/server/format1 -run RandomUpgrades -seeds 200 -parallel 24

The test binary was built once and run again and again.

| Build | Settings | Seconds | Crashes |
|---|---|---|---|
| Go 1.26.8 | As above | 428 | 1 |
| | `GOGC=5` | 318 | 0 |
| | 1,500 seeds, 64 at once, `GOGC=50` | 597 | 0 |
| | Five processors, `GOGC=10`, `gccheckmark=1,clobberfree=1` | 354 | 0 |
| Go 1.26.8 with `nogreenteagc`, patched to stop at once when it marks a free object | The first and third settings | 1,106 | 0 |
| Go 1.26.3 | The first | 405 | 0 |
| Go 1.26.8, with the simulated tasks as goroutines and channels | The first and third | 1,220 | 0 |
| A small program that only switches `iter.Pull` coroutines, with pointers on their stacks | 64 processors, `GOGC=25` | 120 | 0 |

That is one crash in about 3,200 s of the test with coroutines. At that rate the goroutines would have had 0.4, and Go 1.26.3 0.1. **So neither comparison shows anything.** Telling them apart takes some hours of five cores for each.

## What is known
- Many processors on few cores looked like the way to provoke it, since the first such run crashed after 42 s. That was luck.
- The crash came in the sweeper, on a span of 32-byte objects, with 12,473 coroutines parked. Its dump marks no object as the culprit, and the sweeper cannot say who pointed at it. The patched build would have.
- A server runs no coroutine. Outside the simulator, the only `iter.Pull` among its dependencies is the one with which the cache library lists its entries in order of eviction, and Baton never asks for that.
  So if coroutines are the cause, servers are safe.
- A search of Go's tracker found this message from safe code on arm64, with asynchronous preemption (golang/go 80188), and no such report for amd64.
- Go 1.26 saves a preempted goroutine's vector registers where the collector does not look (`runtime/preempt_xreg.go`), and the compiler copies structures through them. That would touch servers too.
  But the copy's source seems to stay reachable meanwhile, so this is only a lead.

## What is not known
Whether the fault is Go's, a library's or this machine's; whether it needs coroutines; and whether another release has it. Go 1.25 cannot build the code, and no later release than 1.26.8 was tried.

A server that dies of it is one more crash, which the protocol is tested against. The worse case is an object that is freed early and reused with no crash. Files' bytes have checksums from end to end, and records in memory have none.

The next step is the patched build for a night, and then the same with `GODEBUG=asyncpreemptoff=1`. The patch removes the `gccheckmark` condition from the "marking free object" check in `runtime/mgcmark.go`, through `go test -overlay`.
