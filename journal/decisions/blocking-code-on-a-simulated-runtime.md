# Protocol code blocks, on a runtime that it is given

## The problem
The simulator must run the production code, and a seed must replay its failure. That rules out anything whose order Go's scheduler
chooses. It had to be settled before the first line of the protocol, since it decides what every function looks like.

## Options
These were reasoned about, not built side by side.

| Option | For | Against |
|---|---|---|
| State machines that take a message and return effects, as in etcd's raft | Deterministic by construction | A PUT is: read a chunk, stage it, perhaps restage, query, commit, with a redirect possible at each step. As callbacks it is unreadable, and the body is an `io.Reader` that blocks anyway. |
| Goroutines inside `testing/synctest` | No seam at all; real Pebble runs there | It fakes time but not scheduling, so a seed does not replay. |
| Blocking code over a small `Runtime` interface; goroutines in production, `iter.Pull` coroutines in the simulator | Reads top to bottom. The production cost is one interface call around a channel. | Three rules that the compiler does not enforce: no `go`, channels or timers; no blocking under a mutex; no dependence on map order. |

## Choice
The third. `env.Runtime` has five methods, and the only way to block is `Signal.Wait`. Mailboxes, latches and task groups are built on
that once, and run the same in both worlds. The simulator's determinism test is what enforces the three rules.

The config and the servers' route tables are B-trees (`tidwall/btree`). They iterate in order, which removes the commonest source of
map-order dependence, and their copy-on-write makes a config change cost in proportion to its size.

## What it cannot see
The simulator switches tasks only where they block. A race between two steps with no blocking call between them exists in production
and not in simulation. One such race was found by reading: a query is admitted under the owner's lock and reads the index outside it,
so a fence could rise, or a floor drop the records, in between. The answer would then show a later window's merge, or "absent", under
an admission that had lapsed. Every read is now admitted a second time after it has read (`owner.recheck`).
