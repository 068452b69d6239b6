# A member that answers, and is of little use

## The problem
A review of [the new holder](one-way-to-repair.md), by a model that only read it, found no loss but four ways to waste time or space. Two were regressions. Each now has a script in fake time, in `uneven_test.go`, and a mutant that brings it back.

## A slow member set the pace of repair
Batches went to the members in rotation. So those for a member whose reads took 1 s soon held all eight of a group's workers.

| Option | Verdict |
|---|---|
| Workers for each member, as 0.4.0 had | Not built. Every page would still end with one slow call, and it does nothing for the shards that a member fetches in order to decode for another. |
| Always the member with the least wait | Not built. Noise would decide among healthy members, which should share the work evenly. |
| **Rotation among members whose waits are alike** | Chosen. Waits under 25 ms count as equal, and each doubling ranks a member lower. A wait that is not renewed halves each second, so the member is tried again. |

A slow member that alone has a shard, such as one that is being drained, is still asked for it, although decoding might be quicker.

## Nobody replaced a coder that could not code
The other two holders of copies asked the coder, which had the copy and a backlog, and so they waited for ever.

| Option | Verdict |
|---|---|
| The coder says that it cannot | Not built. It needs a list of causes, 0.4.0 would never say so, and a timeout under overload would [triple the work](why-coding-stalled.md). |
| The coder says that it has coded nothing for a minute | Not built. That is true of every coder at the end of a long repair. |
| **The next holder takes over once it has waited for a minute, able to code, and has heard of no coded blob** | Chosen. It covers every cause, and changes no message. The third waits for two minutes. Each stands back when it hears of another's work. |

## Two smaller ones
- 0.4.0 tells no sizes, so each of its pieces was charged 1 MiB, and a busy server fetched two at a time. A turn is now charged the average of recent blobs, and only the store refuses such a piece for lack of room.
- A holder decoded a batch again when its own disk had refused it. It now does so only if the members were to blame.

## The tests that had been eased
- **`TestCodingKeepsUpWhileEverySyncIsSlow` has its first limit and load back:** 2 s and ten syncs. The looser limit had hidden two faults. A coder rested for up to 4 s by a `code-after` that had since been changed.
  And a batch had 10 s, though up to six syncs' worth of shards queue at a holder. With syncs of 4 s, the coder sent up to 4,800 shards where 2,400 were needed, and missed the limit on 7 seeds of 12.
  A batch now has 40 s, and the test allows no shard to be sent twice. The cost: a holder whose disk hangs can keep a coder's turn for that long.
  A later change to the store cost an empty file one more sync, and showed a third fault: a batch waited for the drops of the one before. They now share syncs. With syncs of 4 s, 16 seeds take 32 to 40 s of the 42 allowed.
- **The two tests of repair's order** have the product's pages and batches, and 1,000 blobs in each group. One failed at first, with 512 pieces of the safe group ahead. Only 152 had come when the urgent group was full, and the rest in the 20 ms until the controller's next round. Each fetch there now takes 20 ms.
- **The test of a wrong shard** failed with one whole batch, which need not read that slot. It now spoils each slot in turn, and every wrong shard that was read must be replaced.

## A pause that a body's wait left out
`newHoldup` looked once for a stall before it began. But a caller that asked just after a later pause, before the heartbeat had run, was still told that the body had not waited. `waited` now looks itself, which replaces the first look.

## What is left
A blob that the members show, and that none can read, holds up the repair of all later pages of its group. Its pieces should be listed as owed, as those are whose member is away.
