# Four bugs that had no test

**Problem.** Four known issues had been seen only in long runs, and none had been traced. Each now has a script. Two are mended. All times below are the simulator's.

## A full bucket waited for a dead server

[The last check](../runs/the-last-check-of-format-5.md#a-full-bucket-waited-for-a-dead-server) saw it begin 11 s after a power cut, which is when stand-ins come.
A throwaway search kept a quota of ten files full, moved its route and killed a server. 200 seeds showed nothing. With splits, restarts, skewed clocks and twice the moves, one of 200 did.

**Cause.** The stand-in was a former owner. The dead server kept the floor from rising, so the stand-in still had old records and cursors, and the count chose to compare it with one other owner.
The two differed on a deleted file, so the count could neither admit nor refuse. It reads such a key to settle it. But that read heard the two real owners, which agreed, and so wrote nothing back. A delete that has reached only the stand-in has the same effect.

| Option | Outcome |
|---|---|
| Commit each doubtful key again | Not built. No round may run on a version's row, and rounds would disturb writes that are only under way. |
| Never choose a stand-in as the base | Not built. It leaves the lone delete. |
| **Leave stand-ins out of the first try, if the others are a quorum** | Chosen. It is the count that runs whenever a third owner is slow. A second try still compares all. |

Both scripts of `quotastandin_test.go` failed before, and pass. So do 1,500 seeds of the search. The run on processes was not traced, so it may have had another cause too.

## A dead blob that stayed

In seed 2255 of `TestVersions`, at `1cd4db92`, a server had left a group, and kept a piece until the owners could prove it dead. They give that proof for only a part of each floor's life.
The server asked every 1.5 s, and that seed's floors rose every 1.5 s. A random delay was meant to prevent this, but the next tick swallowed it. So for 90 s every question fell in the same third of a floor's life. Versions had no part in it.

The wait is now itself random, while a proof is missing. The test tries six phases. In four, the piece used to outlast 200 floors.

## A busy versioned key jams when an owner pauses

The first guess was that a second attempt queues several times to learn that its reservation has expired. It needed one or two queries. In fact **no save of the key succeeds for 1 to 4 s**, and a gateway may start a write again only within 1 s. A trace shows two causes.

- **One stalled turn ends the turns behind it.** The waiters share a deadline, and the first to wake ends every turn ahead of its own. Each owner wakes another, so the two that are left promise different bids, which stall in their turn.
- **Waits in line count as slow queries.** They raise the time for which a coordinator waits for a third answer. So a bid that had both promises waited for the paused owner until its turn was over.

[A patch](../patches/turns-after-a-stall.patch) tries a change for each: `B=1 A=short go test ./internal/check/sim -run APausedLine -v`. Twelve clients save one key by rule L7, and a server pauses. Each cell has the refused saves of 16 runs, half with syncs of 3 ms and half of 10 ms.

| The server that pauses | An owner with all calls | An owner with a third | No owner, with a third |
|---|---|---|---|
| As it is | 267 | 176 | 17 |
| After a stall, the next bid gets a whole turn (`A=full`) | 198 | 105 | 18 |
| It gets 25 ms and four syncs (`A=short`) | 185 | 154 | 13 |
| Bids in line do not count as queries (`B=1`) | 221 | 83 | 39 |
| `B=1 A=full` | 197 | 36 | 11 |
| `B=1 A=short` | 141 | 25 | 11 |

**Neither is in the product.** Together they leave 177 of 460 refusals, so there is a third cause. The first also gives a short turn to each reservation that was left long ago, and neither has run on processes. One round for all the saves that wait would remove the line itself.

**The removal's 500 was not traced.** No removal failed in 56 such runs, 40 of them with moves, though one took 3.8 s. Its test shows the one way that reading the gateway found: the reservation comes late, and the only server that then gets the call fails. The 503 with no fault was not reproduced either.

## A versioned key on slow disks

Slow syncs are enough, with no lack of CPU. One key got five saves a second for 8 s:

| A sync takes up to | Refused of 40, without versions | With versions | Longest save, without and with |
|---|---|---|---|
| 100 ms | 0 | 0 | 0.1 s, 0.6 s |
| 200 ms | 0 | 27 | 0.3 s, 4.5 s |
| 400 ms | 0 | 34 | 0.6 s, 8.0 s |

A versioned save takes two syncs, and those of one key take them in turn. Once the line is a second long, each save is late when its turn comes, and spends a round to be refused. This too needs [one round for all that wait](versions.md#not-solved), and stays open.
