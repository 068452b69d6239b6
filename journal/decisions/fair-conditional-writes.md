# Conditional writes on a hot key

**Problem.** Clients that raised one counter with GET and `If-Match` lost no increment, but some of their calls waited 5 s, which was the length of the
run. The p99 of eight clients hid it, at 4 ms. Only the longest call showed it.

**Cause.** A request that met a round under way backed off, twice as long each time, up to a second. The client that had just won never
waited, so the key was nearly always contested when the others looked again. A writer that saw a contested key also began a round of its own at once, which displaced
the one under way. And a writer that had sent its value and then slept found more than 16 later values on waking, so it could not learn its outcome and answered 500.

**Options.**

- *Let a reader return a value that two owners show, whatever has been promised.* Unsafe: repair can bring an owner the value after its promise.
  The mutant `read-ignores-promise` is this, and the simulation catches it.
- *Send a key's conditional writes to one server, and queue them there.* It needs a second hop for bodies, and a leader that can be paused. Not built.
- **Give way, and keep looking.** After a commit the key is quiet for two round trips, since the next writer must read and then query. Readers and writers
  now poll for that moment about every millisecond, and run a round themselves only if one promise stands for 20 ms. A writer that lost a round
  goes back to a plain query, and takes its outcome from any confirmed winner at or above its own ballot. Only a round that was really lost backs off.

**Measured** with `go run ./bench/uploads` on six servers, alternating before and after commit `f16827c`, on 16 cores of a 32-vCPU AMD EPYC VM that
other work kept overloaded. Each cell has the three runs.

| Clients | | Before | After |
|---|---|---|---|
| 1 | Increments a second | 406, 317, 247 | 289, 423, 237 |
| 8 | Increments a second | 379, 289, 289 | 251, 276, 181 |
| | Longest call, ms | 5,385, 5,263, 5,839 | 32, 24, 52 |
| | Calls that ended in 500 | 8, 9, 7 | 0, 0, 0 |
| 64 | Increments a second | 260, 192, 174 | 184, 117, 102 |
| | Longest call, ms | 6,121, 6,675, 6,702 | 66, 75, 85 |
| | Calls that ended in 500 | 122, 106, 80 | 0, 0, 0 |

Fairness costs up to about 40% of the increments: before, one client ran nearly alone while the others slept. Calls are now answered promptly,
but nothing promises that a given client's condition ever holds.
