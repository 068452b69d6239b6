# A missing disk is a fault

## The problem

A holder reported a lost disk only if it failed while the process ran. One that was missing at a start left no trace: its groups looked empty, and their next epoch completed.
The controller moves empty groups freely, so when the disks came back their servers were no longer members, and dropped the only pieces.
The controller also refused to give up on a member *after* a lost disk, but completed happily when the loss came second.

Both show on real processes, in `test/latedisks_test.go`. Before the change, `wait --until complete` succeeded while 37 of 300 files had no copy in reach (six of twelve servers without their further disks),
and reads still failed once the disks were back. With s1 given up and a disk of s2 lost, the groups completed on 2.56 MB of 3.6 MB, and s1's return did not bring the rest back.

My first versions of both tests failed only on what `status` said, and lost no file. The first needed servers to join meanwhile, so that the "empty" groups had somewhere to go.
The second froze a disk and went straight on, but a store serves reads until a call has hung for 5 s, so repair had copied everything.

## How a holder knows what it had

| Option | Why, or why not |
|---|---|
| The controller compares with the sizes last reported | It keeps reports only in memory, and "zero after a restart" is also what deleting everything looks like. |
| If any disk is missing, every group that is not held is lost | Nothing has to be stored. But two servers that lose unrelated disks would block each empty group that they share, and nothing tells the same disk from a new one. |
| A token in each group's stored value, and a list of tokens elsewhere | It follows a group from disk to disk. But it takes two writes for each group, and the store would have to keep the tokens of parts that it merges. |
| **An inventory with the records: each disk's groups and log position** | Chosen. The piece store already had a history that proves "same disk, and no older". A disk id alone would pass an old copy. |

None of the others was built. The inventory is one small value, saved at most once a second and only when it has changed, so an idle server writes nothing.
A group's first piece waits for it, since otherwise two servers could acknowledge a blob, stop, and never miss the disk. I did not measure that wait: it is one sync of the record log for each group on each server.

If the records go, the inventory goes with them. The boot's disk check already reports that, and it counts as a loss in every group, which no returning disk heals.

## Who says that a fault is over

The config lists the faults, and the holder alone says that it is whole again: only it knows which disks it awaits, including those that stood in meanwhile and acknowledged writes.
It also knows whether the epoch that it finished had another fault. The controller only copies that word into the config, with a new epoch, and only from the server's present boot.

The rule as designed had a holder silent "until a new epoch". That is not enough for a former holder: its boot begins no epoch, another server's boot can begin one before its report arrives,
and its empty answer then lets the holders finish. So it is silent until the config shows *its loss*. I found this by reasoning, and a script now shows it.

A given-up member that reports again used to count only if it was given a slot. It is now simply recalled, which replaced that code.

Below format 3 the config cannot heal or waive a fault, and a dead server keeps the format from rising, so blocking on the config's faults could last for ever.
There, only losses that members report block a group, and only while nobody is given up. That still covers late disks during a rolling upgrade, when every server restarts.

## What the simulator corrected

- **"Healed" was first an event**, kept with the loss. A server reported a loss, was killed before it had saved it, and came back with the disk. It knew of no loss, so it never said "healed",
  while the controller recorded the earlier report. Beside a second fault the group was stuck, in 1 of 400 seeds. Now every report says whether the holder is whole.
- **The store moves groups between disks from when it opens**, also in a run that never boots and so saves no inventory. A seed left a group stuck with two losses that no returning disk healed.
  I took the cause to be a group that the store refused and no shelf listed, and did not trace it to the end. Reading for that showed something worse: a group that had moved whole to the missing disk went unnoticed.
  The inventory now keeps the marks of absent disks, and a listed group that is on no disk awaits them all. A script shows that case, and the symptom has not come back in 1,350 seeds.
- **On the lived-in fleet**, 2 seeds of 100 left a group short for ever. Each disk of a holder had less room than the next piece, yet more than the 1% below which a small disk counts as full.
  Such a holder now loses the slot after `replace-after`, as a full one does.
- **An unrelated seed** showed that a pull could wait for ever for the body of a small file that had been replaced, on a full source. The pull now asks again without it.

Late disks destroy nothing, so the simulator lets any number of servers have them, beside its one real loss. In three seeds of ten an operator salvages while they are away, and every file must still be there in the end.

| Mutant, hunted by `TestDisks` | First caught by seed |
|---|---|
| A loss while stopped goes unnoticed | 1 |
| A returning disk never heals | 6 |
| A group completes on two faults | 241 |
| A holder calls itself whole after finishing beside another fault | 1,496, so a script hunts it instead |
| A former member drops a salvaged group | None in the few minutes that I gave it, so a script hunts it too |

Completing on two faults is caught late because a late disk that returns to a holder is merged anyway. Bytes are lost only if the slot has also moved.

## What is left

- A disk that goes back by less than the inventory lags passes for whole.
- A disk whose index was rebuilt counts as lost, though it may have every piece. Two in one group, before either has finished an epoch, need a salvage.
- A group that the store refuses at a start awaits every disk that is away, even a dead one that never had it. Seed 1013441 at `5530db8` still fails on this, as `untidy`.
  There s1 had lost one disk for good, and made that good. It then started without a second disk, which had a part of group 45, and went on counting as a fault after that disk was back.
  Alone, that heals with the next epoch. But a disk of s5 had been rolled back, so the group counted two faults, and only `salvage` would release it. The file stayed readable.
  Awaiting only the disks whose shelves list the group makes the seed pass. I did not keep that: an absent disk can return and take a part in a run that saves no inventory.
  The exact fix is for the store to name the missing parts' disks, which its layout knows, and for `loseUnlisted` to await only those.
- A salvaged group stays marked, so it is never deleted, and each later move of it costs the old holder a listing.
- On a fleet that is 75% full, a server that loses its largest disk for good has no room to refill. Its groups stay incomplete until `replace-after` moves the slots, or the disk is replaced.
