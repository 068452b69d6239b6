# A conditional write in two round trips

**Problem.** Autosave sends PUTs with `If-Match`, and nearly none has a rival. Each took four round trips in a row: a look, a turn, a promise and the commit. A plain PUT takes two.

**The rule.** A write that can say what it expects, an ETag or no file, begins with a **bid**. Each owner waits for the ballot's turn, looks, and syncs the promise only if it finds what is expected.
With two promises the commit follows. Otherwise the bid was the look, and the write goes on as before. The coordinator still tests the real condition, so a wrong expectation costs only time. The simulator gives some writes wrong ones.

| Round trips in a row (`TestTheMessagesOfEachCall`, `TestASwapWithNoRivalTakesAsManyTripsAsASave`) | Before | Now |
|---|---|---|
| A conditional PUT of 4 KiB or 300 KB | 4, with 9 requests for the record | **2**, with 5, as a plain PUT |
| One whose condition fails | 1 | 1 |

It still takes one more sync than a plain PUT, for the promise. That overlaps the sync of a large file's bytes.

## Options

| Option | Result |
|---|---|
| Promise at once, whatever the owner finds | Not built. Each 412 would cost two syncs, and write the old record again. |
| Keep the promise in memory, as an announcement is | Not built. A pull must carry promises to new owners, or a lower write that is sent again wins beneath the swap. |
| Let a commit promise the next ballot too | Not built. It helps only if the next save comes through the same server. |
| **A bid, on keys without rivals** | Chosen. |

## What failed

A bid goes to the two quickest owners, and a rival's may go to another two. The owner that has not heard of the lower round then promises, and refuses that round's commit.
[Turns](rounds-take-turns.md) were made to prevent just that. The wrong guess was that it is enough to keep repair from spreading such a promise.
`TestWithNoStallAConditionalWriteThatBidsLearnsItsOutcome` has four clients swap and delete one key for 15 minutes of fake time, some 70,000 calls, while its route keeps changing hands:

| Draft, each on top of the last | Calls left in doubt | Cause |
|---|---|---|
| Repair waits for turns before it merges a promise | 4 | A write that a boundary had turned away took the stray promise for a round that had won. |
| No bids while a window is unsettled | 7 | A hedged bid was granted after its write had moved on, and kept its turn for 250 ms. |
| A lost bid is withdrawn from every owner | 5 | While one owner kept a bid waiting, the other timed its turn out. |
| A bid that took over 100 ms is lost | 1 | A stray promise, and then a boundary. |
| An owner that has seen two writes meet on a key takes no bids on it for 1 s | 0 | |

The last is the rule that the others were reaching for: a key with rivals needs the turn as a trip of its own. The others still cover a key's first meeting.
At first a bid on such a key was announced and withdrawn all the same, and 64 clients on one key made 7 to 14 increments a second, against 16 to 24. It is now just a look.

`baton-lab uploads` on six servers, alternating with the same program without bids. All processes shared two vCPUs of an overloaded AMD EPYC, so this shows only that a busy key is no slower. It could not show the gain in time.

| Clients on one key | Increments a second without bids | With |
|---|---|---|
| 1 | 111, 105, 135 | 110, 116, 120 |
| 8 | 49, 41, 53 | 46, 55, 49 |
| 64 | 19, 18, 18 | 20, 25, 26 |

**Cost.** About 220 lines. The bytes of a file of 16 KiB to 1 MiB now leave before its condition is known, so a 412 stores and frees them.
In a key's first meeting of writes, a conditional one can still be left in doubt by a stray promise, a boundary and a plain write together.
Owners of 0.4.0 take a bid for a turn, so during an upgrade the write takes its four trips.
