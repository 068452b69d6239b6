# Every payload has an owner

## The problem
A profile of `f375ef6` put a fifth of the CPU for a 300 KB operation into allocating, collecting, copying and stacks. Each hop of a blob took fresh memory.
A plain pool would have shown one user's bytes to another. The cache, a slow third copy, a hedged read, a local call and an inline body all relied on memory never being reused.
The simulator cloned every payload, so it would have hidden each such mistake.

## The rule, and the type
Arguments are lent, and results are given. `sys/buffer` has the type, in about 470 lines.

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
The runs so far shared their machine, and differ by 15%. Side by side at a fixed rate, the pool saved 70 to 200 µs of an operation at 300 KB, and a server peaked at 155 MiB in place of 290.

## Tried and dropped
Each ran beside an unchanged cluster on the same three cores of a busy VM. They were a few lines each, and were not committed.

| Idea | Result |
|---|---|
| Huge pages for the heap, by `MADV_HUGEPAGE` | 4 to 12% less CPU in closed loops, which misled: the quicker cluster takes more of the cores and batches better. At a fixed rate it gained nothing (2,849 µs against 2,819), and took 30 to 50% more memory. |
| `MADV_COLLAPSE` of dense regions, from a task of its own | No more memory, and no gain (2,886 µs). |
| A build guided by a profile | 9 to 15% more CPU in closed loops, and five minutes of CPU for each build. |
| `klauspost/crc32` | Its vector code for CRC-32C is switched off, so it was not run. |
