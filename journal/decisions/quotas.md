# Quotas

**Problem.** Any of 60 servers coordinates a bucket's writes. A limit has to hold across all of them, through handovers and with no control plane,
and cost nothing on a bucket that has none.

| Option | Why not, or why |
|---|---|
| The controller marks a bucket full, from the loads that it is sent | Those come every 2 s and only after a change of 2%. One file of any size passes. With the controller down, deleting frees nothing. Not built. |
| Owners add their count to the answer to each query | No extra round trip, but one owner of a split bucket sees only its part, and the query comes after the body. Not built. |
| The coordinator asks the owners for their counts (chosen) | The store already keeps them with the records, so there is no new durable state, and `baton usage` is the same code. |

Asking for every write adds about a sixth to its CPU: 1,650 to 1,850 µs against 1,430 to 1,640 (the command is in [the past runs](../runs/runs-on-one-machine.md#keys-cors-and-quotas); 16 cores of a busy 32-vCPU AMD EPYC VM).
Caching the count for a time would bound the error only by the write rate. Instead each count gives the server an allowance: its share of 1% of the quota, or of the room
that is left if that is less. The error is then at most 1% at any rate, small quotas are exact, and with a quota of 100 GiB the cost cannot be told from none (1,410 to 1,580 µs).
Twelve writers on six servers stopped at 2,005,000 bytes under a quota of 2,000,000, in each of three runs (`go test -v -run QuotaOfASplit ./test`).

**Split buckets.** A server counts by bucket, so its figure for one route is a guess by hash share. The median of three guesses, which placement uses, does not add up.
Their mean does: summed over the routes it is a third of all that the servers hold.

**Wrong guesses.**

- "Writes that overlap are a matter of milliseconds, so they can be ignored." A client chooses when its uploads end. Eight of 2 MiB that ended together on one server
  all passed a quota of 5 MiB (commit 9f33754 has that code). A server now also counts the writes that it has admitted and that had not ended when the count began.
  That can count one twice, so a write that only they keep out waits and asks again. Across servers the gap remained, until [claims](claims-on-a-quota.md) closed it.
- "The settled window's owners have the count." With the control plane down, a fixed window opens and never settles, and their count would freeze.
  The owners of the latest window that any has pulled are believed instead.
- Parts counted as bytes from the start, but an upload's own record counted as nothing, so a team at its limit of files could open uploads without end. It now counts as a file,
  which also means that completing never needs room.

**What the simulation found** (`TestTeams`). A split bucket's count is a sum, so one owner that lags makes it wrong, and it was still called `counted`.
The third owner had not yet synced a write that two had acknowledged, so a third of it was room again: 52,832 bytes under a quota of 49,526, through one server.
Just after a handover, a former owner's count still covered the route that it had lost: 408 bytes for 208. Now an owner of a split bucket waits for its store before it answers,
and a count that covers a route which its server does not own is only an estimate. That wait could outlast the 20 ms given to the last owner, and the estimate
then refused a write that fitted, so split buckets give 100 ms.
It also showed that a replaced file's parts still count for a moment, which can refuse a write that would fit. That is documented and not fixed.

**A bug that it found.** One bucket's count stayed `estimated` for good. The store woke its eraser from inside the transaction that added a void, before the void could be seen,
so the eraser sometimes went back to sleep, and a dropped route kept its space until the next one.
