# An abandoned write must lose

## The problem
A client sends a PUT, its server hangs, and the client closes the connection and saves or deletes the file elsewhere. When the server
wakes, the old PUT must not win. At `7d35a80` it could. With `--skew 2s`, a server paused in the middle of 100 PUTs undid 8 of 800 later writes
in `go test ./test -run PassedItsCheck` (one run, 32-vCPU AMD EPYC VM, shared with other work).

The coordinator chose a version, asked the socket whether the client was still there, and sent the record. A write that hung after the
check had seen nothing that came later, so it could not have counted past it. But the later write had not seen the hung one either.
Both took the same counter, and the tie went to the later wall clock. A lone record that only the hung write had seen gave it the higher counter outright.

## How it got past every checker
- **The history checkers were right.** A write of unknown outcome may take effect at any later time, so the history is linearizable. The promise
  to users is stronger than linearizability, and no checker had been told.
- **The simulator checked the mechanism, and not the promise.** Its `abandoned` check held that no new version is sent once the client has gone.
  That was true. Its docs even listed "a record that was sent before its client gave up" as something that it could not see.
- **The test on real processes paused the server first,** so every request met the closed socket. It had no skew, so a tie would have gone the right way.
- **The design page stated the tie-break as if it were safe.** It is safe only if clocks agree to within the client's timeout.

The checker now has the outcome `Abandoned`, which must come before every write that begins after the close. The load generator records it for a
timeout on a direct connection. The simulator lets a client leave just after the check, and then holds the write, or each copy of its record.
Half of its seeds give every coordinator its own skewed clock, because a good cluster time hides the fault: the mutant `proposals-ignored` shows that.

## The rule
Two owners must have heard of a version before the check. Any later query then meets it on one of them, and counts past it.

## Options
| Design | Cost of a write | Verdict |
|---|---|---|
| Break ties by a better clock | None | Not a fix: the lone record still wins, and a clock still decides. |
| Query, then a second trip that syncs the version as a promise | One more round trip and sync | Not built. It is a conditional write's cost, and a promise that outlives its write blocks the sweep of the key's blobs until the floor passes it. |
| Propose in the query, and sync that as a promise | One more sync | Not built, for the second of those reasons. |
| **Propose in the query, and keep it in memory** | None, if the guess is high enough | Chosen. |

The guess is the cluster time in nanoseconds. If an owner knows of anything as high, the write counts past that and proposes once more.
It need not be the highest then: what it meets on the second trip began after it did. So there are at most two trips, and no write starves.

On a 32-vCPU AMD EPYC VM that ran nothing else, six servers, `baton bench --buckets 200 --keys 40 --size 4096 --puts 1 --deletes 0 --heads 0
--lists 0 --new-keys 0 --workers 128 --duration 15s`, in turns:

| | PUTs a second | CPU µs each |
|---|---|---|
| Before, `025e1d1` | 19,125; 21,932; 23,337 | 915; 848; 817 |
| After, `63fe7d0` | 19,762; 21,776; 22,964 | 920; 869; 838 |

Each pair differs by 0.5 to 2.6% in CPU. The drift of the machine is larger.

## Memory is lost at a restart
A restarted owner does not count for the old window, so normally nothing is lost. But a vouch lets it count again. Two mends were weighed:

- A synced ceiling above every proposal, renewed ahead of time. It needs no other change. But it puts dates ahead after a restart, and one key
  with a date in the future would raise the ceiling for all keys.
- **The owner takes no write under a window that was fixed before its boot.** It sends the write on to the renewal, which every restart brings, and whose
  versions are higher than all of the old window's. This needs no state. Its price: while a crash loop's probation holds the renewal back
  and a second owner is down, the route serves reads and refuses writes.

## Wrong guesses
- One table of counters for the whole server, by hash of the key, looked simplest. Since the counter is also the file's date, one key dated in
  the future would have passed its date to the keys that share its slot, and on from server to server. Proposals are therefore kept by key and route,
  and go when the floor rises.
- A separate date, taken as the later of the clock and the old date, does not keep racing writes in order. Only a date that is the counter does.
- Attempts at one part of an upload have different keys, so an abandoned one could still beat its retry. They now propose under one name.
  That made the listing before each part's commit needless, and it is gone.
