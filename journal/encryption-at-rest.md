# Encryption at rest (begun)

**The problem.** `grep` finds files' names and bytes on a server's disks.

**Nothing is encrypted yet.** Two packages are built and tested, and no store calls them.

| Package | Job |
|---|---|
| `sys/seal` | Seals small things with AES-256-GCM, each under a key that HKDF derives from 24 random bytes. Wraps keys. Encrypts a run of bytes with AES-256-CTR, from any offset. |
| `store/keyfile` | Keeps a folder's key, wrapped under each active secret, twice. Removes the wraps of retired secrets. Its test cuts the power at each sync of a creation and of a rotation. |

## Decisions

**A marker whose name has the key's id.** With the file `key` alone, a folder that has lost the file passes for plain, and another folder's file opens under the same secret. Either way the piece store would take every piece for rot. An empty file `encrypted-ID` shows both. It is made after the key is synced, so it also tells a finished creation from a torn one.

**Every start writes both copies again.** The page cache shows what a failed sync has lost. That costs four syncs for each folder.

## What is left, in order

1. Known answers at each start, mutants for both packages, and a ring made from the secret file. A start must check every folder before it opens any, since `Unlock` writes to a folder that opens.
2. Pieces. Put the stream's key before the encoded header, and seal both. A header that passes its check and does not open is not rot, and must not give `ErrCorrupt`.
3. Records. Seal the meta in `journal` and `submitMove`, and bodies in `addBody` and `Heal`. Open them in `decodeFrame` and `withBody`. `applyMove` compares a body's length with its record's size, and must allow for 40 bytes. `Submit` runs under the owner's lock, so measure the sealing there.
4. The index. Encrypt above `AwaitingRoom`, which writes unsynced bytes again at their offsets. Markers and stamps must stay empty, so write a file's first page with its first byte. Keep the check for bad sectors on that page.
5. The spool. A failed `Queue.Write` appends nothing, so a later write can put other bytes at the same offset. Such a queue needs a new key, or must take no more.
6. Control members; `--plain` and `--secret-command`; a new format, so that older programs refuse these folders; status and rotation; SSE-S3.
7. The test with planted text, the cost, and the manual. The tests that damage or erase a file find it by its plain bytes, and need another way.

No cryptographer has read this.
