# What the code assumes of etcd, Pebble and net/http

Each assumption was read against the source of the pinned version: etcd 3.7.4, Pebble 2.1.7 and Go 1.26.8.

## Wrong

**Pebble changes its manifest safely on any file system.** It creates the manifest and a marker that names it, and removes the old marker, with one sync of the directory after all three.
A power cut could keep the marker alone, and the index would then not open. `TestCrashAtEverySyncWithPebble` met that once on a loaded machine, since Pebble's own goroutines are not on its seed.
The directory is now synced after each of the two creations. `TestAnIndexOpensAfterAPowerCutAsItsManifestChanges` failed before. No real file system was seen to do it.

**Pebble's `Flush` returns a flush's error.** It does not. `DB.flush` tells a listener and schedules the flush again, without backing
off, and `Flush` waits for one that succeeds. With a disk that fails the index's writes, a server would have spun and logged until its
memtables filled, and then stalled every write while its heartbeat went on. The store promises to end the process instead.
A flush's error is now fatal unless it is a shortage of space, memory or descriptors. `TestAFlushThatCannotSucceedIsFatal` failed
before the fix.

**`Shutdown` lets every request finish.** Not one that has been read and not yet handed over. `stopping.md` has the fix.

## Suspected, and sound

**A read deadline set on the socket is harmless.** Once a body has ended, net/http reads the connection in the background, and a timeout
there cancels the context of every later request on it. Admission and listings use that context. A fix was written, but its test
passed without it: the front end never reads past a body's end, and net/http clears the deadline as it starts that read. The test stays.

**A keys-only read returns the key's version,** from which the ledger takes the config's. In 3.7 such a read is served from the
in-memory index alone. That path does fill in `Version` (`kvstore_txn.go`).

## Right

| Library | Assumption | Where |
|---|---|---|
| etcd | Comparing the version of a missing key with 0 succeeds | `applyCompare` |
| | A delta of 64 MiB fits: `MaxRequestBytes` is checked on proposing, and peers read up to 512 MiB | `v3_server.go`, `msg_codec.go` |
| | One member joins at a time | `DefaultMaxLearners` is 1 |
| | `HardStop` returns once the server has stopped, and hands no leadership over | `server.go` |
| Pebble | Lower levels inherit the Bloom filter | `EnsureL1PlusDefaults` |
| | `Flush` covers all that was committed before it | `AsyncFlush` waits for the newest memtable |
| | Use after `Close` panics | `AsyncFlush` |
| net/http | Deadlines of one request do not reach the next | `conn.serve` resets both |
| | The client repeats a PUT by itself only if nothing was written, or if the caller sent `Idempotency-Key` | `shouldRetryRequest` |

The limit on a request's header is 4,096 bytes above `MaxHeaderBytes` (`initialReadLimitSize`). The manual's 32 KiB is what is sure to pass.
