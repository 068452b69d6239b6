# Redeploy: what makes a server safe to stop, and what a loan costs

Measurements are on a 32-vCPU AMD EPYC VM (one virtio disk, ext4, shared with other work), with six servers of 2 cores each.
[The past runs](../runs/runs-on-one-machine.md#a-redeploy) give the commands and later figures.

## Proving two other holders

**Problem.** A settled loan proves that two owners have the records, and nothing about blobs. A write is acknowledged with its bytes on two owners,
and the one that is about to stop may be one of them.

- *Wait for a complete floor, then lend* (reasoned about). It misses what was written since the floor, and under continuous moves a server's routes may never all be complete at once.
- *Let loan windows be finished, and report it as progress* (reasoned about). It adds a state to the config and the tallies, makes the owners that stay read the borrower's
  whole log, and says nothing of routes that the server has left but still holds bytes for.
- *Ask at the moment of stopping* (chosen). `wire.Cover` fences a settled window on its owners and on the leaving server. Then two owners must have pulled, have merged
  their sources' logs up to those fences, and lack no blob stamped before the window. Merging the logs covers a write that was never acknowledged and that a pull could still
  spread. Servers keep no state for it. Proofs are kept by route, so moves elsewhere cannot starve them.

`TestRedeployWaitsForThirdCopiesAndMovesNoOldBytes` wipes an owner just before a redeploy. With the blob check switched off it failed 3 runs of 3, with files down to one live copy.

## A borrower that copies nothing

**Wrong guess:** that a loan is cheap because borrowers fetch no old blobs. With 755 MB a server in files of 12 KiB, lending one server for about a second made its
borrower collect 104,392 entries for 60,000 records, and grow by 1,171 MB. Inline bodies travel with records, and three sources were sending the same ones at once.

| borrower | entries collected for one loan | scanned by the other five servers |
|---|---|---|
| pulls (before 5f1ebe7) | 104,392 | 2,048 to 4,096 each |
| pulls, each entry from one source at a time (7796d8c, with `sitsOut` off; a loan of 15 s) | about 74,000 | 2,048 to 4,096 each |
| sits out (chosen) | 0 | 0 |

The two owners that stay can settle the window alone. A borrower that never pulls is, to the protocol, an owner whose pull is slow, so no rule changes. It pulls after all if
the window has not settled in 5 s. The price is a second round trip for reads that ask it first, so loans of over a minute still copy. Listings under a loan wait briefly
for the third owner, or each name would need a read of its own. Reads can still move a file: on 2 busy cores, reading 200 files during each of three loans left 2 MB on the borrower,
which fits two write-backs after a slow third owner. So the test measures growth in a redeploy with no reads.

With 256 KiB files the same change cut a whole redeploy's growth from 1.5 MB a server to 0.3 MB, and its scans from about 16,000 records a server to none.

## Not waiting

A loan is fixed and opened in one change. Pre-copy would serve only the borrower, which copies nothing, and the usual 3 s of notice would be added to each batch (reasoned about).
Nor does a batch wait for the last one to complete: its proof already waits for just the bytes that matter, and a route is lent only three times, so its chain stays short.
A batch takes about 1 s, restart included.

**Wrong guess:** choosing the next batch the moment a server was back. Its hand-backs were not yet fixed, so most servers looked busy, and `--batch 3` gave batches of one.

## The hand-back is due from the start

A redeploy does not know when its loans will end. Planning the hand-back for the far future would put other orders inside the loan, where the hand-back undoes
them: a `move --from` the lender would find no routes (reasoned about). So the hand-back is planned first and already due, and one rule holds it: no window may bring in a
server that is resting. Other commands see the real owners and need no special case, split routes inherit the hand-back, and the same rule keeps planned moves off a stopped server.

## Resuming

The controller decides each step from what is so, and the command only runs CMD and carries proofs. A token in the config names the one driver.

`kill -9` leaves CMD running. Killing it too could leave a server stopped. Ignoring it lets a slow CMD stop its server after a resumed redeploy has handed the routes back.
So a wrapping shell holds a file lock that CMD does not inherit, and the next redeploy waits for that. This works on one machine only.
