# A review of the keys and nonces, and what a cluster may claim

**The problem.** Encryption that repeats a key stream, or misses one file, passes every test of reading and writing. So a model that had not written the code read each use of a key, and listed every call that creates a file. No cryptographer has read it.

## Each use of a key

No key stream is used twice. Every GCM nonce is zero and every CTR counter is an offset, so each row must show a fresh key.

| Use | Why its key stream cannot repeat |
|---|---|
| `Key.Seal`: headers, frames, inline bodies, wraps | The key is HKDF-Expand of 24 bytes from `crypto/rand` and a label. The salt has a fixed length, so no two pairs give one input. The input for a key's id is shorter than any salt. |
| The pooled HMAC behind that | It is reset before each use, and its output is the caller's own buffer. Known answers from OpenSSL are checked at each start. |
| A piece | `storedForm` draws a key at each write, also for a retry or a move. It encrypts into the writer's buffer, and a read decrypts its own pages, so no shared payload changes. |
| Compaction | It copies a sealed body, and seals only the new meta. `Heal` seals afresh. The checksums outside the seal cover ciphertext. |
| A file of the index | A key for each `Create`. `WriteAt`, reuse and reopening are refused, and so is any write after a failed one. The retry on a full disk is below the cipher, and repeats the same bytes. |
| The spool | A key for each queue, and a new one after a failed write. |
| The config | A new key for each delta and snapshot. A start with the same secrets copies the stored bytes, and one with other secrets seals all of them again. |

The index and the log of pieces are plain. They have ids, sizes and buckets' numbers. A blob's id is random, so it confirms no guess at a name.

Nothing binds a seal to its place, and the CTR files have only checksums. So whoever can change a disk can swap or replay what is on it. The manual promises nothing against that.

## What the review found

| Finding | Now |
|---|---|
| `unwritten.log` lies in the data directory, and names deleted files. A search after a crash never meets it: only a clean stop beside a stuck log writes it. | It is sealed, unless the records are plain. |
| A folder of pieces that had lost both its key and its marker passed for plain. Every piece would have been taken for rot. | Its label says that it is encrypted. |
| A wiped control member copies etcd's pages from the others, with the plain deltas from before format 5. In an upgrade from 0.4.0, `grep` found a bucket's name on all three members after each had been wiped. | A member counts as plain until an epoch begins without those pages. |
| A plain store that was set aside could lie beside encrypted folders. | It keeps its server plain. |

## When a cluster is encrypted

Each boot records whether all of the server's folders are encrypted, and each member says so in the poll that they already had. The controller then sets one flag in the config, on which SSE-S3 depends.

- **A flag, and not a sum of the present facts.** With the sum, a plain server could join after a PUT had been promised encryption, and a rebalance would copy the file to it.
- **A server that is leaving may boot plain.** After a salvage its disk may have the last copy of a file. Undoing its drain clears the flag.
- **A disk that is out of use does not count,** or one dead disk would keep its server from starting.
- **A plain member is named, and not refused.** It has no file's name or bytes, and it learns of the flag only from the config that it has stored.
- A new cluster refuses the header from its first boot until the controller's next round in which all members answer.

The simulator's ledger never confirms its members, so seeds do not reach the flag. Tests of the controller and of real processes do.

## Trials on real processes

| Trial | Result |
|---|---|
| A server and a member, each with ten wrong secrets: another's, one character changed or cut, the case swapped, empty, only retired, and four commands that fail or print the wrong text | All 20 exited with the cause. No file's content or time changed. |
| 0.4.0 on an encrypted server's and member's directory | It exited, and changed nothing. |
| The right secret with a byte-order mark and CRLF | It opened. |
| A rotation by the manual, with `kill -9` for each restart | The old secret was then refused. The new line alone opened all six processes, and 20 of 20 files were right. |
| Four servers of 0.4.0, upgraded and then converted by the manual | 20 of 20 files were right, and `grep` found no name or bytes. SSE-S3 was accepted only after the last server. |
| OpenTofu's S3 backend, with `encrypt = true` and a lock file | `init`, `apply` and `plan` worked. |
| ceph/s3-tests, with `-k 'sse_s3 or bucket_encryption'` | 27 of 60 pass. By their names, 28 need SSE-KMS or SSE-C too, and three a policy that denies. Two expect a bucket with no encryption rule. |
| **The right secret as `retired`, beside an active one that the cluster has never had** | The process takes that for a change of the secret. The right file then no longer opens the directory, and one with both lines does. A start cannot tell this from a deliberate change, so the manual says so. |

`TestNoDiskOfACrashedClusterShowsANameOrAByte` plants 34 things, and finds none after a crash or a repair. `TestAPlainClusterIsEncryptedProcessByProcess` finds all 34 on plain disks, and none after the conversion. Tests catch each of 13 mutants.

Not tried: the rest of ceph/s3-tests, OpenTofu's provider with an encryption rule, a real KMS or TPM, and a processor without AES instructions.
