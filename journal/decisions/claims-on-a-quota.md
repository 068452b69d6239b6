# Claims: one winner for the last of a quota

**Problem.** Six PUTs of 1 MB that ended together on six servers were all stored under a quota of 1 MiB (`go test -run OneOfSix ./test` shows it at commit 7d35a80).
Each server counted the bucket and its own writes under way, but no other server's. The docs called that a margin, and the simulator's check allowed it,
so no test failed. But a client chooses when its uploads end, so a team could multiply its quota by the number of servers.

| Option | Why not, or why |
|---|---|
| Divide all the room between the servers | No share of 1 MiB holds 1 MB, so none is stored. Not built. |
| One server admits a bucket's writes | When it is slow the writes must wait for it or go to a second, and then two admit at once. Not built. |
| A conditional write to a ledger record | Two synced rounds on one key for each write, and a dead server's entry needs a clock to remove it anyway. Not built. |
| Write first, and delete what turns out to be too much | A refused write must never have been visible. Not built. |
| Claims in memory on two of three servers (chosen) | Any two writes share a keeper, so one hears of the other. No leader, no sync, and one dead keeper costs only a hedge. |

Three details carry it.

- **Claim first, count second.** Asking for both in one round trip can miss a write twice: the count is read before it lands, and the claims after it has released.
- **Add the keepers' sums.** Our first thought was to take the larger. With three writers on three different pairs of keepers, each keeper can show each writer
  one rival, and all three would pass with room for two. Adding may count a claim twice, but a claim only ever makes a write wait. Only the count refuses one.
- **A claim lasts 3 s and is renewed.** A fixed life would have to outlast the slowest write, 20 s, and a dead server would hold room for that long.

The allowance of 1% stays, so a bucket far from its quota claims only when a server's share runs out.

**Cost.** Server CPU for a 4 KiB PUT, in three turns on a 32-vCPU AMD EPYC VM shared with other work. The command is in [the past runs](../runs/runs-on-one-machine.md#keys-cors-and-quotas).

| Quota | µs |
|---|---|
| None | 2,364, 2,692, 3,607 |
| 100 GiB | 2,495, 2,524, 3,439 |
| 2 MiB, so that every write claims and counts | 3,360, 3,546, 4,744 |

So a write at the edge costs 32 to 42% more, where the count alone had cost about a sixth.

## Empty files
They cost no bytes, and parts were not counted at all, so either could fill a disk under any quota of bytes. Charging one byte each would still allow a million in 1 MiB.
Adding an overhead to every file would make `baton usage` disagree with the sum of the sizes. So the bytes stay exact, and the quota also bounds the records: one for each 256 bytes.
A store of format 1 has no count of its parts, and reading them all would slow its first start. It counts from zero and never goes below, which errs in the team's favor.

## What the stricter check showed
The simulator counts the seeds in which a bucket passes its quota within the margin, and fails if none does. With claims none of 600 did. Races no longer pass a quota,
and its quotas were too small to give each server a share of the records, so no allowance was ever spent. It now leads some runs to a stale allowance under a larger quota,
and 21 of 100 seeds reach the mark.
