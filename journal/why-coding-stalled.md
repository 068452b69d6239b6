# K45: why coding stalled for minutes

## The problem
Coding [had stalled twice](stalls-under-overload.md) on overloaded machines. In one soak, eleven servers that shared a disk with other work kept their copies for 110 s.
They stalled together and recovered together, while records were written as usual. Neither run left a trace of the cause.

## How it was reproduced
A reading of the coder gave some suspects, and each was tried in fake time, on the holder's test rig: one group of 5+4, 600 copies of 17 KB, servers that have requests,
and disks that are always in the middle of a sync. In the second case, the controller also calls one holder down for one second.

| A sync takes | 0.4.0 | 0.4.0, with the second's absence | Now | Now, with the absence |
|---|---|---|---|---|
| 10 ms | 1.4 s | 8.2 s | 2.0 s | 1.1 s |
| 100 ms | 13 s | **66 s** | 2.6 s | 2.4 s |
| 400 ms | 53 s | 107 s | 6.6 s | 6.1 s |
| 800 ms | 107 s | 288 blobs in 120 s | 13 s | 12 s |
| 1.5 s | 266 blobs in 120 s | 120 blobs | 22 s | 23 s |
| 3 s | 24 blobs | 15 blobs | 51 s | 47 s |
| 4 s | **no blob** | 7 blobs | 86 s | 75 s |

The first row is mostly the wait for `code-after` and for a tick. So two faults each give a stall of that length and shape. Which of them struck in the two runs cannot be known.

## The causes
1. **A holder that was down counted as full.** The controller sends one list of servers that are down or full. Among full holders a server codes one blob at a time, in all its groups,
   and goes on so for a minute. One late heartbeat therefore slowed every server that was coding beside that holder, at the same moment and for the same minute. Each further one renewed it.
2. **Each blob waited for a sync of its own,** with eight under way in a group, and four of 300 KB on a busy server. Uploads share their syncs, so they kept their rate as syncs slowed, and coding did not.
3. **Slow was taken for dead.** After a second with no answer, calls to a holder failed at once. The blob's other eight shards had been sent by then, the page was given up, and the group rested for up to 4 s.
4. **A second attempt cost as much as the first.** A shard that the holder already had still waited for a sync. Once two syncs took over 5 s, every attempt timed out, although every shard was stored.

The last two fed each other. Repair fetched the shards that half-coded blobs lacked, and the other two holders of copies took the coder for gone and did its work again.

## The fixes
1. Only a holder that is not down counts as full.
2. Blobs are coded in batches, which share their syncs.
3. A call is withheld only from a holder whose last call failed. A put has 10 s, which is two syncs of a disk that the store does not yet call stalled.
4. A holder that has the very shard answers at once. The store shows only what is synced.

## What is left
With syncs of 4 s, a batch's copies outlast the 10 s that the other holders leave to the coder, so about twice the shards are sent. It still ends.
A group is still not coded while a holder is down or its epoch is incomplete. That is meant: the copies are worth keeping then.

## A wrong guess
The first guess was the pacer, which gives coding one turn in 100 ms beside a repair. The stalls needed no repair.

## Tests
`TestCodingKeepsUpWhileEverySyncIsSlow`, `TestAHolderThatSeemsDownForAMomentDoesNotSlowCodingAfterwards` and `TestAShardThatIsSentAgainWaitsForNoSync`.
The mutants `down-holder-is-taken-for-full`, `slow-holder-is-taken-for-dead` and `held-shard-is-synced-again` bring causes 1, 3 and 4 back.
