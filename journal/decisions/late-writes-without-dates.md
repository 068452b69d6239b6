# No file's order rests on a date

**Problem.** A client gives up on a write, a proxy or a partition hides the close, and the client saves again. The first write must not land on the second.
0.4.0 compared the winner's date with the call's arrival, both in the cluster's time, and had grown a watch and several excuses around that.
After clocks that were ahead had been put right, held-up PUTs undid saves in 10 of 10 tries. With no fault, a PUT of 20 MB was refused for over 60 s beside an autosave.
The promise had no bound, and a pause of 60 ms broke it.

**The rule.** A call is in time for T after its last byte, by its server's monotonic clock. A late write replaces only a value that was there in time. [Records](../../docs/internals/records.md#late-writes) has L1 to L6.
This narrows the promise on purpose: it now covers a client that waited for T and 0.1 s.

## Options

| Option | Result |
|---|---|
| Refuse every new ballot after T | With syncs of 900 ms, 7 to 12% of conditional writes failed, against 1 to 2%. The PUT of 20 MB starved. |
| Judge a long call by whether its bytes still arrive | That PUT starved too. Buffers hold megabytes. |
| Announce a long call's ballot early | Conditional writers would wait for its turn. |
| Refuse a call whose first query is late (5cb721b6) | Safe, but a stall of T failed every write that it caught, rival or not. `TestClientsLearnTheOutcomeOfAStuckCopy` failed. |
| **As that, but owners say how long they have had the value** | Chosen. |

The fourth option's cost was first accepted as small, since SDKs retry a 503. That was a wrong guess: a queue that stays longer than T refuses every retry too.
What the late call lacks is one fact, whether the winner is from before the client can have left. An owner knows that as a duration on its own monotonic clock, so no skew enters.
It keeps 131,072 times (1 MiB), indexed by the key's hash. A collision or a restart can only make a value look younger, which refuses.
The age also ends at the last rise of the floor, since only a higher floor lets a delete be forgotten.

Refused writes, of about 3,250, with one of six servers paused. All processes shared four vCPUs of a busy AMD EPYC, so the figures are indicative. Two runs each of
`baton bench --overload --rate 1500 --duration 10s --buckets 100 --keys 200 --preload 1`:

| Program | Five pauses of 0.5 s | One of 3 s |
|---|---|---|
| 0.4.0 | 6, 5 | 14, 16 |
| No ages, T = 1 s | 0, 0 | 108, 102 |
| Ages, T = 1 s | 0, 0 | 17, 12 |
| Ages, T = 300 ms | 0, 2 | 17, 16 |

At first only a call's first answer counted by its age. With syncs of 900 ms, a conditional write was then refused for a delete that had reached the owners in time, and was not yet synced at its look.
Twelve variants of `TestConditionalWritersTakeTurnsOnSlowDisks` refused 74 of about 2,600 tries, and two passed the test's limit of 5%. With ages at each of a conditional write's answers, 37 failed, and at most 3.3%.
A plain write still takes only its first answer so. Going beneath a newer save is better than replacing it.

## The bound

One run each of `baton demo --fault pause --swappers 8 --size 64KB --tail 1.5 --preload 1 --share 0.6` refused 1 of 16,000 writes with 300 ms, and none with 1 s.
The p99.9 of a PUT was 411 ms in both, so 300 ms lies inside the storm's own tail.
T also bounds a Go client's round trips for an Abort or a call on a bucket, and the gaps in a pulse. So T is 1 s.

## Beside 0.4.0

0.4.0 marks a late value with `Began`, and this release with a lineage. The first draft no longer read `Began`.
So during an upgrade, a long call could be acknowledged beneath the very write that its client had given up. L4 now passes over such a value, and trusts no lineage before format 5.

On three old servers and three new, an old and then a new one were paused with 160 calls in their sockets. None of the 240 later writes was undone.
Old owners give no age, so the new server refused 11 of its 40 calls that had no rival. That ends with the upgrade.

A Go client of 0.4.0 waits only 150 ms after an Abort, a DeleteObjects or a call on a bucket that is in doubt, and loses its cover from there to 1 s.
Taking its calls for late after 100 ms would have kept the cover, and refused them for ever on a slow link.

## A long call goes on top only on proof

L5 first went on top whenever L4 had found no plain write to use. That was an inference. A reviewer (a model) showed by two simulator scripts that an abandoned copy could undo a plain write:

- One owner alone had heard of a ballot from a clock that was ahead. The copy's look met that owner, and a later delete did not. So L4 took the delete for one from before the look.
- Sixteen swaps between two queries of the pulse pushed a plain save out of the lineage. At format 4, where L4 trusts no lineage, one swap was enough.

Now the pulse keeps a trail: the last value that it saw in time, moved on to each value whose lineage reaches it. Any other value breaks the trail, and the call then succeeds by L4 or gets 503.
Writing that down showed a third case, which a script confirmed. A Complete with no condition has a lineage, so beneath one swap it passed for a swap. The lowest bit of its ballot's `Attempt` now marks it.

| Option | Result |
|---|---|
| The trail, with four queries a second | Beside 150 swaps a second in the simulator, the copy was refused. A lineage holds 16. |
| Each record names the last plain write | Not built. It needs a new field, and would not help at format 4. |
| Before format 5, refuse unless the pulse saw every value | Turned down at first, and [built later](a-trail-that-proved-too-much.md). |
| **The trail, and a pulse that quickens to see about four values a query** | Chosen. |

**Cost.** About 110 lines, and no new kind of message or field. The pulse asks more often only beside over 16 swaps a second. If the look finds a lineage, it also asks while the client is sending.
A sudden burst of over 16 swaps now refuses a late long call.

## Tests

Sixteen simulator tests had been changed for the fourth option. With ages, four went back to what they had asserted before.
Others had silently stopped being late, since they waited for 300 or 500 ms, and two accepted `ErrLate` for any answer. Each rule now has mutants (`mutantlate_test.go`).

**Cost.** Hold-ups of 0.3 to 1 s lose their cover. A copy, and each key of a DeleteObjects, costs one more query. A call on a bucket that starts late is refused.
The rule deleted 514 lines of the product and added 392. The ages and the care for 0.4.0 added 81 more.

**What no store can do.** A request that a proxy held for 3 s is, byte for byte, the new request of a client whose clock is 3 s slow. Ordering by `x-amz-date` would pass a test and keep the bug.
Likewise, once every disk and memory that knew of a write has lost it, the state is that of a run in which it was never sent. Both are now limits in the guarantees, with tests of their remedies.
