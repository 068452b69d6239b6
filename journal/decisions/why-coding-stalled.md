# K45: why coding stalled for minutes

## The problem
Coding [had stalled twice](../bugs/stalls-under-overload.md) on overloaded machines. In one soak, eleven servers that shared a disk with other work kept their copies for 110 s.
They stalled together and recovered together, while records were written as usual. Neither run left a trace of the cause.

## How it was reproduced
A reading of the coder gave some suspects, and each was tried in fake time, on the holder's test rig: one group of 5+4, 600 copies of 17 KB, servers that have requests,
and disks that are always in the middle of a sync. In the second case, the controller also calls one holder down for one second.

| A sync takes | 0.4.0 | 0.4.0, with the second's absence | Now | Now, with the absence |
|---|---|---|---|---|
| 10 ms | 1.4 s | 8.2 s | 3.1 s | 4.3 s |
| 100 ms | 13 s | **66 s** | 4.4 s | 3.7 s |
| 400 ms | 53 s | 107 s | 8.7 s | 9.0 s |
| 800 ms | 107 s | 288 blobs in 120 s | 14 s | 10 s |
| 1.5 s | 266 blobs in 120 s | 120 blobs | 24 s | 21 s |
| 3 s | 24 blobs | 15 blobs | 47 s | 40 s |
| 4 s | **no blob** | 7 blobs | 69 s | 58 s |

The new times include up to 4 s in which the coder lets copies gather. So two faults each give a stall of that length and shape. Which of them struck in the two runs cannot be known.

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
5. The other holders of a copy ask the coder before they do its work, and do it only if the coder lacks the copy or has no backlog. This replaced two timers.
   With the first four fixes alone, syncs of 4 s still had 11,184 shards sent where 4,800 were needed. Now it is 5,312.

## What is left
One sync of the store takes about 50 puts, which bounds the last rows. A batch that waits behind others for over 10 s is sent again.
A group is still not coded while a holder is down or its epoch is incomplete. That is meant: the copies are worth keeping then.

## Wrong guesses
The test's first limit was ten syncs, of which the backlog needs nine. It passed by the luck of its seed, and failed on 16 of 24 others.
It now allows sixteen, in which 0.4.0 coded nothing at 4 s. Trying 30 seeds also showed that the word to drop copies was withheld from a holder whose last call had timed out.

The first guess was the pacer, which gives coding one turn in 100 ms beside a repair. The stalls needed no repair.

## Tests
`TestCodingKeepsUpWhileEverySyncIsSlow`, `TestAHolderThatSeemsDownForAMomentDoesNotSlowCodingAfterwards` and `TestAShardThatIsSentAgainWaitsForNoSync`.
The mutants `down-holder-is-taken-for-full`, `slow-holder-is-taken-for-dead` and `held-shard-is-synced-again` bring causes 1, 3 and 4 back, and `slow-coder-is-replaced` undoes the fifth fix.
