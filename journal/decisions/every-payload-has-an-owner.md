# Every payload has an owner

## The problem
A profile of `f375ef6` put a fifth of the CPU for a 300 KB operation into allocating, collecting, copying and stacks. Each hop of a blob took fresh memory.
A plain pool would have shown one user's bytes to another. The cache, a slow third copy, a hedged read, a local call and an inline body all relied on memory never being reused.
The simulator cloned every payload, so it would have hidden each such mistake.

## The rule, and the type
Arguments are lent, and results are given. `sys/buffer` has the type, in about 460 lines.

| Choice | Rejected | Why |
|---|---|---|
| Each reference is an object of 24 bytes | One count in the block | With a bare count, a second release frees another owner's bytes, and a use after release shows only if all other owners happen to be done. Now the first is harmless, and the second panics on every run. |
| The memory is the Go heap's, and the pool bounds only what is idle | A pool that counts what is out, and blocks | A forgotten release would shrink that budget for ever. Bodies, queues and the cache already have budgets that end with their requests. |
| A reply's payload is given to `done` | Lending it until `done` returns | To forget is then a lost reuse, and not a use after release. `Mailbox.Close` takes the answers that come too late. |
| JSON and receipts moved to `Attachment` | One counted field for all | About twenty files of the control plane would have had to release. The frame is unchanged. |
| Inline bodies are copied out of their frame | Counting records | A record is copied by value everywhere. |
| A block is a round size and one page | Powers of two | A blob of 1 MiB travels with a tag or a header. |

## The checks
A checked pool hands out dirty memory, and spoils it when it is freed. That alone was not enough: spoiled bytes fail a checksum, and Baton then retries or repairs without a word.
So the pool also searches each buffer that it takes back for the spoiling text. Stale bytes that were sent or stored end up in some process's buffer, and are found there.
Guard pages would catch a stale read that goes nowhere too. They were not built: they cost system calls for each buffer of each seed, and the race detector does not watch such memory.

Each seed ends by emptying the caches, and each server must then hold no reference. A race build never comes to rest, so there the collector reports a reference that it finds unreleased.
The first run of the seeds named the three places in the holder that did not release yet. Ten mutants break the rule, each with a scripted case.
Making the encoder work on dirty memory showed one real dependence on fresh memory: the padding of the last data shard, which would have stored another user's bytes.

## Coded reads
- The data shards go to the client as they came, and only missing ones are computed. The cache keeps them so too.
- Each byte is summed once, against the writer's digest. The shards' own checksums are read only if that fails, to find the damaged one.
- Five shards would have meant five copies into the cork and five writes. The cork now lists a slice that `net/http` hands down unchanged, and the header and all shards leave in one `writev`. Under TLS it copies as before.
- The reader is woken once for all its shards, or at the first failure.
- Reads decoded with no holder down because a data shard's holder led by a fixed 2 ms, while under load every wait was longer and noisy. With a lead and a hedge that follow the waits, decoding fell from 2.3% of the profile to 0.5%.

## The size of the cache
The first plan was half of all memory above 8 GiB, on the guess that pieces would leave the page cache. Only cold reads did, so it is a third.
Servers that share a machine and have no limit each take all of it for their own, and three of them could have run it out of memory. So the cache grows past 1 GiB only while a quarter of the machine's memory is available.
The collector's percentage falls as that part grows, or a cache of 14 GiB would bring 7 GiB of garbage. No run has filled such a cache: only the rule is tested.

## What it gains
The clusters of each row ran at the same time, on separate cores of an idle 32-vCPU AMD EPYC VM. "All" is `544f5430`, which also has the sealed frames and the stores' changes.
Cells are µs of server CPU for each operation: medians (and ranges) of three runs of 8 to 20 s. Pieces came from the page cache.

    BATON_CACHE=0 taskset -c 0-1 baton up --set grace=2s
    baton bench --size 300KB --puts 0.22 --deletes 0 --heads 0 --lists 0 --new-keys 0 --buckets 10 --workers 64

| | `f375ef6` | All | Without the pool | Without `writev` | A cluster that does only the necessary work |
|---|---|---|---|---|---|
| 300 KB, 22% PUT, two cores | 1,757 (1,695-1,802) | 1,472 (1,442-1,531) | 1,591 (1,546-1,597) | | 932 (922-937) |
| Coded GET, twelve servers, four cores | 1,770 (1,717-1,773) | 1,659 (1,654-1,704) | 1,659 (1,574-1,821) | 1,697 (1,583-1,752) | |
| Its p99.9, ms | 101 (98-120) | 84 (80-101) | 98 (91-122) | 86 (85-99) | |
| 4 KiB, 22% PUT, four cores | 499 (479-527) | 439 (436-481) | | | 218 (216-220) |

So the pool saves 4 to 8% of the mix. On coded reads neither it nor `writev` shows in the CPU above the noise, though the pool lowers the p99.9, and a server's peak from 272 MiB to 232.
We had expected 12%, from a Xeon. On this processor, clearing fresh memory is cheap, and seems to leave it in the cache for the kernel's copy that follows. The other changes to coded reads were not timed apart.

Files of 256 MiB, in ms, from `baton-lab uploads` on 16 cores, in turn. Nothing was changed for them in particular.

| | Send in parts | Read | Copy in parts | Copy whole |
|---|---|---|---|---|
| Baton | 362 (304-411) | 198 (193-231) | 306 (261-417) | 439 (429-475) |
| MinIO 2025-01-20 | 404 (350-417) | 358 (321-358) | 310 (296-374) | 547 (546-565) |

## What is left
The mix costs 1.58 times the necessary work, against a goal of 1.25, and 4 KiB 2.0 times, against 1.9. These are µs of the mix, from one `perf` profile of each on a busy VM.

| | Baton | Only the necessary work |
|---|---|---|
| MD5, AES and CRC | 282 | 321 |
| Sockets and other system calls | 300 | 274 |
| Scheduling, and the runtime's monitor | 201 | 209 |
| Files and syncs | 173 | 166 |
| `net/http` | 42 | 45 |
| Allocating and collecting small objects | 93 | 19 |
| Growing the stacks of new tasks, mostly for calls to the server itself | 36 | 0 |
| Pebble and the stores | 129 | 0 |
| All other code | 322 | 78 |

The bytes now cost what they must. The excess is bookkeeping, in which no package but `rpc` takes over 50 µs. Its steps take many times longer than in a loop, probably since each switch between processes empties the core's caches.
Two leads remain, of 2 or 3% each: reusing goroutines for local calls, and a `Request` and `Reply` that are not 500 bytes of empty fields.

## Tried and dropped
Each ran beside an unchanged cluster, most on the same three cores of a busy VM. They were a few lines each, and were not committed.

| Idea | Result |
|---|---|
| Huge pages for the heap, by `MADV_HUGEPAGE` | 4 to 12% less CPU in closed loops, which misled: the quicker cluster takes more of the cores and batches better. At a fixed rate it gained nothing (2,849 µs against 2,819), and took 30 to 50% more memory. |
| `MADV_COLLAPSE` of dense regions, from a task of its own | No more memory, and no gain (2,886 µs). |
| A smaller `HeapFloor`, 128 MiB in place of 320 | A server peaks at 180 MiB in place of 278, but 4 KiB costs about 3% more (451 µs against 439, in the runs above). |
| A build guided by a profile | 9 to 15% more CPU in closed loops, and five minutes of CPU for each build. |
| `klauspost/crc32` | Its vector code for CRC-32C is switched off, so it was not run. |
