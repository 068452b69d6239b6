# One way to repair, and batches for repair and coding

## The problem
An emptied server got its shards back at 13 MB/s on a disk of 105, which is 16 days for 18 TB. Coding a blob of 300 KB took 5,916 µs of CPU, of which the arithmetic is 360.

Both followed from the structure. Every piece was a call, a turn and a wait for a sync. A holder fetched five shards for each one that it rebuilt, so a busy server's 2 MiB under way held five shards.
Repair had three paths, for copies, for shards and for damaged pieces. One learned who had a copy by trying to fetch it, and guessed its urgency from how full the members were.
All of it was 123 methods of one type, under one mutex.

## The design
- **One question.** Whatever the reason for a repair, the holder sends `Show` to every member. A failed fetch no longer proves anything, so a batch may leave pieces out with no rule to say what that means.
- **One function,** `plan`, turns the answers into a step, for lacking and for surplus pieces. It is pure, and has a table test.
- **One queue.** Pieces are cut into batches by how many more their blobs can lose, and the batches of all groups wait in the pacer. A second queue in the holder would only have fed that one.
- **The members decode.** `MakeShards` has a member, which has a shard already, fetch the other four and return the one that is wanted. The bytes on the network are the same, but the holder receives a fifth of them and computes nothing.
  A helper takes no turn, or two holders that help each other would wait for ever. It refuses beyond a fixed amount of memory, and the holder then decodes for itself.
- **A coder** encodes up to 1 MiB for each slot straight into that slot's message. It lets copies gather for up to 4 s, since at Lanternly's rate a group has only about two due in a tick.
- **Drops.** All three owners still tell all nine holders, in one message to each server. A holder remembers what it has durably dropped, so only 9 of the 27 reach a store. That gain was not timed by itself.
- **Three types have a lock each:** `Holder`, `depot` and `repairer`. Answering under an epoch shares `Holder`'s lock with following, because that lock is what orders an answer against dropping the group.
- **At format 4** a batch travels as one message for each piece. That is all of `format4.go`.

## Refilling
Twelve servers at 5+4 on 14 cores of an AMD EPYC VM, with the load generator. Their files were in memory, and each one's writes were capped at 105 MB/s, which does not slow reads. Two more clusters ran on the other cores.
Clients ran at 70% of each build's own capacity, and every answer was checked. With a program built with `-tags inject`:

    INJECT_DISK_MB_S=105 TMPDIR=/dev/shm baton-lab coding --rebuild 6000 --refill --share 0.7 --warm-up 6s --saves zipf

| | MB/s | p99.9 over calm | Calls a second |
|---|---|---|---|
| 0.4.0 | 29; 32; 19 | 0.35; 1.06; 1.54 | 2,283; 3,022; 3,063 |
| Batches of 1 MiB | 35; 56; 58 | 6.07; 1.53; 0.96 | 3,339; 3,243; 3,407 |
| **Batches of 256 KiB** | 41; 65; 64 | 2.66; 1.38; 1.21 | 3,240; 3,190; 3,446 |
| Batches of 128 KiB | 76; 62; 50 | 0.67; 1.83; 1.65 | 2,313; 3,544; 3,512 |

The goal was 50 MB/s within twice the calm tail. Two runs of three met both, and one missed both. A refill lasted only 5 to 19 s, so each p99.9 rests on some 20 to 60 calls.
The last two rows cannot be told apart, and the larger batch takes fewer messages. The new rows also have the pacer whose floor rises, pooled buffers and sealed frames, so the doubling is not the holder's alone.
The sizes differ only in the constant `orderBytes`.

A dead server among 30 was rebuilt onto 8 at once, and 17 stored or decoded at once (`baton-lab coding --servers 30 --rebuild 3000`, one run each, on three shared cores).

## The cost of coding: a miss
Twelve servers on three cores of a shared VM, so only indicative: `baton-lab coding --rebuild 5000 --saves zipf --code-after 40s --cost`.

| | µs for each blob | And in the 15 s after |
|---|---|---|
| 0.4.0 | 5,375 | 444 |
| Now, with the other changes to the hot path | 3,775 | 190 |

That is 2.3 times the floor's 1,670, and the goal was 1.6. A profile of such a run had 4,560 µs with the idle work, and no large part left in the holder:

| | µs |
|---|---|
| Scheduling, and `sysmon` | 850 |
| The store's writes, syncs and index | 760 |
| Sealing, sending and receiving | 660 |
| Encoding, checksums and the proof | 330 |
| The scrubber's and the sweep's reads, which begin meanwhile | 240 |
| Taking shards, mostly the lookup for a wrong one | 180 |
| Page faults of twelve cold pools, spread over these | 290 |

The rest was not separated: reports, comparisons, the collector and the control plane. Batches were far from full in this run, since each group had few blobs. To try next: batches across groups, a longer run on warm pools,
and news of shards that carries their ids. Listing arrivals was 2.6% of all CPU under a light load with coding.

## What we got wrong
- **Large batches were expected to be quickest.** Two of 1 MiB fill the allowance, and each is read, decoded, sent and synced in turn.
- **The first figure for coding was 1,791 µs, and false.** It took the idle cost from after the run, when the scrubber had started, and took that off the whole run. It showed 0.4.0 at half of its known cost.
  Six runs on a quiet machine were void too, but for one of the new program at 4,512: `code-after` was so short that the idle sample had work in it.
- **A copy could be listed as owed because its own source had not answered the survey.** The source then counted as read, which a redeploy waits for. An old test caught that, and it now has a mutant.
- **The holder did not shrink.** `fetch.go`, two of the three paths and both timers of the other coders went, but batches, helpers and releasing came. It has 4,327 lines, up from 3,467.

## Not done
`Census` and `HasPieces` still ask who has a piece, for audits and operators. They answer outside an epoch, before a boot, or after reading the bytes, and 0.4.0 sends both. Repair uses neither.

## A review: a lost disk, followed through the holder

A model that did not write the holder read it from `loss.go` to `checkFinished`. It found no way to lose a piece, and one way to delay repair.

**Why a group cannot complete on a disk that lacks its pieces**

| What could go wrong | What prevents it |
|---|---|
| The empty disk answers under the old epoch, and passes for a whole member | `lose` notes the epoch, and `isSilent` holds until a later epoch lists the server as wiped. `within` checks again after each answer. The store refuses the group until `reconcile` rehomes it, which is after that epoch. |
| An old cursor skips pieces | `lose` ends the group's value, so a task that is under way changes nothing that counts. `configure` reads no stored cursor during a loss, and `save` refuses an ended group under the same lock. |
| A cursor passes a piece that is not here | `restore` succeeds only if each piece is synced, dead or not called for. A piece that a silent member may have is first listed on the disk as owed, and `checkFinished` waits for that list to empty. |
| A blob is coded between two answers, so that neither its copy nor k shards show | The copy goes only after every shard is synced. So those shards arrived after the answers, and `needAllAgain` has every member read to its end once more. |
| A member rebuilds a wrong shard | `recode` decodes to the writer's checksums before it encodes, and the store checks the shard's sums. |
| A coder drops copies on the word of a disk that has since gone | Each holder answered under the epoch, so the loss is one fault of m, and begins a new epoch. `dropCoded` refuses once it knows of that one. |
| A former holder drops the last piece | `planSurplus` needs the piece, or the whole stripe, to be shown. `dropShed` checks the epoch in one step with the drop. |

**The delay.** A blob that the members show and cannot supply, as when its remaining pieces cannot be read, failed its whole page. No cursor passed that page, so the group's later blobs were not repaired: 33 of 40 still had two copies after a minute of fake time.

**On processes.** Nine servers with three disks each coded after 1 s, under a checked load, on two cores of a busy VM. Five losses came in turn: a data file cut while its server ran, a folder removed, a file cut after its server was killed and its tip forgotten, and twice a whole server wiped.
Within about 3 s of each loss a second server was killed for 1 s, and then the repairing one. Each time, that one fetched more pieces after its restart, and all was complete within 8 s.
The history of 12,394 calls was right, and `baton audit --read` found none of 1,255 files short, unreachable or lost. That is one run, with small disks, and no real power cut.

## Going on past a piece that nobody supplies

| Option | Verdict |
|---|---|
| List the piece as owed, and move the cursor | The first idea, and not built. The member would count as read, so the server would tell a roll call that it has every piece that its peers had. And every failed fetch is `errAbsent`, so a member that answers surveys and no fetch would have its whole group listed. |
| **Leave the cursor, and read ahead of it** | Chosen. Nothing new is stored, and the cursor's invariant is as it was. |

The holder remembers up to 512 such pieces, and asks for them again with each later page. The last page fails while any is left, so the member is not read and no epoch completes. After a restart the holder lists the later pages again, and finds that it has their pieces.
An audit's repair had the same fault: it stopped at the first group that failed. It now goes on.

Three new tests cover copies, shards and audits, and three new mutants break the rule. 5,000 disk seeds, 5,000 coding seeds and 500 redeploy seeds passed.

**The coder has the same fault, and it is open.** It costs only space. A first test missed it: coded copies leave the page, so later ones move up until shards have filled it.
Skipping the copy is no fix. While all three disks fail their reads for a while, the coders would skip their whole backlog for good.

## A second review

Another model that did not write the holder read the same path, with the controller's half in `groups/faults.go` and `groups/epochs.go`. It did not read the shedding of surplus pieces, and it wrote the change above, which has had no review. It found no way to lose a piece. The argument is a chain:

1. **A loss cannot go unnoticed.** `store` acknowledges no piece until the synced inventory lists its group. The inventory is kept with the records, whose loss counts in every group.
2. **An empty answer cannot count.** The holder is silent until the config has a later epoch that names it as wiped. The config outlasts the controller, and `Review` records a fault before it considers completing.
3. **Only answers excuse a piece.** A fetch that fails is an error, whatever its cause. `plan` says `gone` or `nowhere` only if every member that is not given up has answered.
4. **Progress cannot outlive the pieces.** Cursors and the list of owed pieces are in the piece store, and go with them.
5. **Finishing is not enough.** With more faults than the code bears, "nobody has it" proves nothing, and `isBlocked` keeps the epoch open.

**On processes.** Six servers held 1,200 files of 300 KB at 3+3, on four cores of a busy VM, with no load. One had two disks, and the data file of the second was removed. This is one run.

| Seconds | That server's shards | Its unfinished groups | |
|---|---|---|---|
| 0 | 1,200 | 0 | The file is removed. |
| 0.4 | 434 | 23 | It has noticed. |
| 0.5 | 502 | 23 | It is killed in mid-repair, and started again. |
| 0.8 | 992 | 23 | |
| 1.5 | 1,200 | 0 | All is complete. The new process has fetched 616 of the 766, so it kept the rest. |

Three other servers were then destroyed at once, so that every read needed this server's shard. All 1,200 files were right, whole and in a range.
