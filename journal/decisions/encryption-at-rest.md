# Encryption at rest

**The problem.** `grep` finds files' names and bytes on a server's disks.

Now a new folder is encrypted unless its process has `--plain`. An old one stays plain until it is replaced.

| Package | Job |
|---|---|
| `sys/seal` | Seals small things with AES-256-GCM, each under a key that HKDF derives from 24 random bytes. Wraps keys. Encrypts a run of bytes with AES-256-CTR, from any offset. |
| `store/keyfile` | Keeps a folder's key, wrapped under each active secret, twice. Removes the wraps of retired secrets. Its test cuts the power at each sync of a creation and of a rotation. |
| `store/pieces` | Each piece has its own key, in its sealed header. |
| `store/records` | `Options.Key` seals each frame's meta and each inline body. |
| `store/disk` | `Encrypting` wraps Pebble's files, each under its own key, and refuses all writes but appends. |
| `control/ledger` | Seals each snapshot and delta, in the archive and in etcd. |
| `s3/spool` | Each queue has random keys, only in memory. |

## Decisions

**A marker whose name has the key's id.** With the file `key` alone, a folder that has lost the file passes for plain, and another folder's file opens under the same secret. Either way the piece store would take every piece for rot. An empty file `encrypted-ID` shows both. It is made after the key is synced, so it also tells a finished creation from a torn one.

**Every start writes both copies again.** The page cache shows what a failed sync has lost. That costs four syncs for each folder.

**A spool's queue changes its key after a failed write.** That write may have reached the disk, and the next puts other bytes at the same offsets. Refusing all later writes would be simpler, but one stall would then end the queue's use of the disk.

**A seal that does not open is not rot**, if its bytes have passed their checksum. The stores return an error that is not `ErrCorrupt`, and discard nothing. The key page of an index file has no checksum but its seal, so there it counts as damage. That is safe only after `keyfile.Unlock` has vouched for the folder's key.

**A wrong secret fails the whole store of pieces.** At first it counted as one failed disk, and the store would have gone on with the others.

**A start tries the secret on every folder before it opens one.** Otherwise records whose key is lost would be set aside before the pieces showed that the secret is wrong.

**Records whose key is lost are set aside,** like a damaged store, and deleted only once two other servers hold all that they held. Exiting would keep the server's good pieces out of use too.

**The label of encrypted pieces has format 2.** Format 5's stamp already keeps 0.4.0 out, but it is in the index, which a rebuild removes. The label also gives away a folder that has lost both key and marker.

**A control member has no file `key`.** It rewrites its archive at every start anyway, so each snapshot and delta carries its own key, wrapped under every active secret. That adds 121 bytes, and serves etcd too. Two other keys for etcd were rejected before they were built:

- One from the oldest active secret. A member whose file has only the new secret can talk to the others, and could not read what they write.
- A random one for each epoch. An epoch outlives a rolling upgrade, so an upgraded cluster would never begin to seal.

Deltas in etcd are sealed from format 5 on. A member that joins gets etcd's old pages from the others, so it counts as plain until an epoch is founded at format 5. Stopping all members once does that.

**Something is lost.** Plain directories outlive the secret. Encrypted ones need its line, if only as a retired one. `TestDirectoriesOutliveTheSecretAndTheControlMembers` now starts its cluster plain.

## What went wrong

- Sealing the archive afresh at each start changed another cluster's archive before the member could refuse it. The rewrite had always happened, but used to give the same bytes. `TestAnotherClustersDisksAreRefused` caught it. The seals now stay while the active secrets do.
- A search of the simulator's disks for ETags could not fail: they are short numbers there, and had to be left out as chance matches. It was removed. The simulator asserts nothing about secrecy; the stores' tests and a test of real processes do.
- Small calls went over the bounds of `TestTheAllocationsOfEachCall`: a PUT of 4 KiB took 78 KB, against 75. Each server copies the body as it seals it, and each seal made an HMAC and a cipher. With HMACs reused it takes 69 KB. That left too little margin, so the bounds of the calls of 4 KiB were raised by about what sealing adds: 20 KB for a PUT, and 7 for a GET.

## Cost

On one core of a busy Xeon VM, in three runs of `go test -bench . ./internal/sys/seal`, before HMACs were reused:

| Step | Time |
|---|---|
| A new key, and CTR over 300 KB | 73 to 76 µs |
| Sealing 300 bytes | 2.6 to 2.9 µs |

`cmd/baton-lab/cpu-cost mix` has files of 300 KB, 22% PUTs and no cache. One build ran it with and without `--plain`, side by side on the same four cores of an overloaded VM, for 12 s:

| Run | Plain, µs of the servers' CPU for a call | Encrypted | More |
|---|---|---|---|
| 1 | 1,229 | 1,352 | 10.0% |
| 2 | 1,500 | 1,634 | 8.9% |
| 3 | 1,298 | 1,426 | 9.9% |

Commits ceed19af and 4c954cc0, before and after, then ran in turns on an idle AMD EPYC VM of 32 cores. Three rows of `cpu-cost` ran at once, each on its own cores, for 15 s. No call failed.

| Row | Before, µs in each run | After | Medians |
|---|---|---|---|
| `old`: coded files, half of the reads cold | 2,464; 2,550; 2,795 | 2,837; 2,731; 3,107 | +11% |
| `mix` | 1,722; 1,550; 1,721 | 1,697; 1,488; 1,794 | -1% |
| `small`: 4 KiB | 520; 491; 531 | 499; 470; 559 | -4% |

Runs of one commit differ by up to 21%, so the last two rows show only noise.

At 9ee65a5e, plain and encrypted clusters then ran side by side on an idle VM, in memory, four times for 15 s. They alternated with a model of the second step, which is below. The host stole under 0.4 s in each round.

| Row | Plain, µs | Encrypted | More, in each pair | The model |
|---|---|---|---|---|
| `uneven`: the main job's files and calls | 2,107; 2,123; 1,974; 2,017 | 2,234; 2,324; 2,125; 2,199 | 6.0, 9.5, 7.6 and 9.0% | 2,074; 2,135; 2,043; 2,257 |
| `mix` | 1,811; 1,327; 1,341; 1,284 | 1,863; 1,428; 1,451; 1,530 | 2.9, 7.6, 8.2 and 19% | 1,374; 1,362; 1,288; 1,358 |

**The cost is 8 to 11%, which misses the goal of 8%.** In the first table the cipher explains most of it: three passes for a PUT and one for a GET come to 108 µs. So tuning will not do, and there must be fewer passes. The uploader could encrypt a blob once, and send it outside TLS's cipher for the holders to store as it is. The format on disk allows that.

[A model of that second step](../patches/encrypting-once.patch) spends the same cycles, and protects nothing: the uploader and the reader each make one pass, holders make none, and links compute only a GMAC.
Its medians are 2% above the plain ones in both rows, so **the step would win back about three quarters of the cost**. Its runs vary by 10%, and it leaves out the coder's passes and the encryption of small messages, so it flatters the step.
The step was not built. For about 6% of the CPU, it needs frames of our own in place of TLS's, and holders could no longer check what they store.

## What the tests cover

- Real processes run encrypted. Their searches for erased files decrypt the raw files with the secret, and remember the ciphertext of each find, so bytes whose header has gone are still found. Each test still requires that live files are found.
- `TestEncrypted` runs four of the simulator's mixes on encrypted folders, and draws the active and retired secrets anew at each start. The other seeds stay plain.
- The records' tests on real directories run encrypted. Most tests of the stores in memory stay plain: in a trial 140 of 157 passed with a key, and the other 17 find their targets by plain bytes, plant unsealed frames, or count pages.

No cryptographer has read this.

## A stale image left plain stores

The last check found that `restore/07` failed again. 0.4.0 creates its stores before it learns that the cluster is too new for it, and an encrypted cluster then refused them as plain.

A server now empties plain folders, and creates them again, if none has a label, no disk has ever had a piece, and the open store has no entry or value. One trace of use in any folder keeps them all.
The first try asked whether the log's head was zero. It never is, since a run does not count from there.
Renaming the folders aside was rejected: it would keep nothing, and a plain store that is set aside counts against the cluster's encryption.

## Details that the manual leaves out

These hold at format 7, and go with [operate/encryption.md](../../docs/operate/encryption.md).

### How it works

| What | Cipher | Its key |
|---|---|---|
| A piece's bytes | CTR, checked by the sums in its header | Random for each write, and kept in that header |
| A piece's header, a record, a small file's bytes | GCM | Derived by HKDF from the folder's key and 24 random bytes, for one use |
| A file of the records' index | CTR | Random, and sealed in its first page |
| A folder's key | GCM | Derived likewise from each active secret |
| The config on a control member, and `unwritten.log*` | GCM | Random for each write, and wrapped under each active secret |
| The spool of slow transfers | CTR | Random, and only in memory |
