# Encryption at rest (begun)

**The problem.** `grep` finds files' names and bytes on a server's disks.

**A running server still writes plain folders.** The stores can encrypt, and only their tests give them a key. The spool is always encrypted.

| Package | Job |
|---|---|
| `sys/seal` | Seals small things with AES-256-GCM, each under a key that HKDF derives from 24 random bytes. Wraps keys. Encrypts a run of bytes with AES-256-CTR, from any offset. |
| `store/keyfile` | Keeps a folder's key, wrapped under each active secret, twice. Removes the wraps of retired secrets. Its test cuts the power at each sync of a creation and of a rotation. |
| `store/pieces` | `WithRing` unlocks a disk's folder. Each piece has its own key, in its sealed header. |
| `store/records` | `Options.Key` seals each frame's meta and each inline body. `OpenDir` does not set it. |
| `store/disk` | `Encrypting` wraps Pebble's files, each under its own key, and refuses all writes but appends. |
| `s3/spool` | Each queue has random keys, only in memory. |

## Decisions

**A marker whose name has the key's id.** With the file `key` alone, a folder that has lost the file passes for plain, and another folder's file opens under the same secret. Either way the piece store would take every piece for rot. An empty file `encrypted-ID` shows both. It is made after the key is synced, so it also tells a finished creation from a torn one.

**Every start writes both copies again.** The page cache shows what a failed sync has lost. That costs four syncs for each folder.

**A spool's queue changes its key after a failed write.** That write may have reached the disk, and the next puts other bytes at the same offsets. Refusing all later writes would be simpler, but one stall would then end the queue's use of the disk.

**A seal that does not open is not rot**, if its bytes have passed their checksum. The stores return an error that is not `ErrCorrupt`, and discard nothing. The key page of an index file has no checksum but its seal, so there it counts as damage. That is safe only after `keyfile.Unlock` has vouched for the folder's key.

**A wrong secret fails the whole store of pieces.** At first it counted as one failed disk, and the store would have gone on with the others.

## Cost

On one core of a busy Xeon VM, in three runs of `go test -bench . ./internal/sys/seal`:

| Step | Time |
|---|---|
| A new key, and CTR over 300 KB | 73 to 76 µs |
| Sealing 300 bytes | 2.6 to 2.9 µs |

A commit with an inline body seals twice in `Submit`, under the owner's lock. The cost to the main job, which may be at most 8%, has not been measured.

## A trial: the stores' own tests, encrypted

With a key put into the rigs of `records` and `pieces`, 140 of their 157 earlier tests passed. Those that open real directories stayed plain. The causes below come from the tests' messages and code, and none of the 17 has been adapted.

| Tests | Why they fail |
|---|---|
| 7 of erasing records | The search cannot find a live name. They need a search that decrypts, so erasing from an encrypted store of records is untested. |
| 4 of old chunks, and `TestARebuildKeepsBothOfTwoPiecesThatSharePages` | They plant unsealed frames or headers. |
| `TestAStartThatCannotReadTheJournalIsNoProofOfDamage`, `TestARebuiltIndexKeepsTheHistoryOfAWholeDiskOnly`, `TestAFilesBytesCannotPassForAPiece` | They find their target by its plain bytes. |
| `TestARetiredDiskIsEmptiedAndErasedThroughRestarts`, `TestOpeningReadsNoRowsOfPieces` | Their bounds leave out the key file's pages and reads. |

Some passes may be empty: `Mem.RotIn` does nothing if it does not find the bytes, and not every caller checks its result.

## What is left, in order

1. A ring from the secret file, and known answers at each start. A start must check every folder before it opens any, since `Unlock` writes to a folder that opens, and `realDisk.openFiles` notes its mounts before that.
2. Give the ring to `records.OpenDir`, which must call `Unlock` and `Encrypting`, and to the pieces in `cmd/baton/disks.go`. A store that `server/host` sets aside must keep its key.
3. A new format, so that older programs refuse these folders. **Do not turn encryption on without it:** an older program takes every encrypted piece for rot.
4. Control members; `--plain` and `--secret-command`; status, rotation and the replacing of plain folders; SSE-S3, and `mirror`'s check of ETags.
5. The simulator with keys, and mutants. The tests above, and those of real processes that search or damage disks. A test that plants text in a cluster and crashes it.
6. The cost, by `cmd/baton-lab/cpu-cost`, and the manual.

No cryptographer has read this.
