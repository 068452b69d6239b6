# Coding across blobs

## The verdict

**Today's design stays: each blob is coded by itself.** Coding across whole blobs would make a cold read one request, and save an estimated 7 to 20% of the fleet's CPU.
It would not make coding cheaper, and it would weaken erasing. Its best form is specified and modelled below, in case [the facts change](#when-to-decide-again).

1. **In a fleet of steady size, a blob dies for each one that is coded.** A death makes its four neighbours be coded again. So over its life a blob costs 4.7 times its size in writes, against 1.9 today.
2. **Coding is either negligible, or too frequent for stripes.** If 10% of old files go each month, 77 blobs are coded a second, on 0.4 of a core. If a third of the saves are coded, as our sizing assumes, a coded file lasts 2.8 days. Stripes then spend what their reads save.
3. **The fleet is sized for a lost zone.** At 5+4, stripes then read 2.3 times the bytes, and save little or no CPU.
4. **A delete would need every holder up, with room.** A dead blob protects its neighbours, so it must stay until they have new parity.

## What others do

| System | Unit of coding | What it pays |
|---|---|---|
| f4 | Locked volumes of warm data, at 10+4 | A delete destroys a key, and frees no space. |
| Azure Storage | Sealed extents, with a locally repairable code | Garbage is collected in the layer above. |
| Magic Pocket | Closed volumes | It runs three kinds of compaction. |
| SeaweedFS | Volumes | To free space, an operator decodes the volume. |
| Tectonic | Sealed blocks, at 10+4 | Decoded reads fed overloads, so they are capped at 10%. |
| CubeFS | **Each blob by itself**, with a code chosen by size | Its codes for three zones take 1.75 to 2 times the space. |

## The options

- **Threshold:** today's design, but blobs of up to 128 KiB keep their copies.
- **Copy and shards:** one copy, and 5+1 shards in the other zones.
- **Stripes:** five whole blobs of like size, and four parities. Stripes with a dead blob are replaced every six hours.
- **Pairs:** stripes of ten blobs, with the XOR of each pair in a third zone, and two parities of all. It needs 17 slots.
- **Extents:** 5,000 blobs at 5+4, rewritten once a fifth are dead. Erasing needs a key for each blob. Without one, 81% of extents would be rewritten daily, even at 1% a month.

Space and counts are simulated in `stripes-costs` ([a patch](../patches/stripes-model.patch) adds it to any folder), with log-normal files of 300 KB and sigma 1. It gives 1.88 for today's pages, as measured. Every column leaves out the index and free pages, which make that 1.94 by `du`.

| | Today | Threshold | Copy and shards | Stripes | Pairs | Extents |
|---|---|---|---|---|---|---|
| Requests and disk reads for a cold GET | 5.2 | 3.7 | 1.04 | 1.04 | 1.04 | 1.04 |
| A read with a holder down: requests; times the bytes | 5; 1 | 5; 1 | 5; 1 | 5; 5 | 2; 2 | 5; 5 |
| Bytes of all cold reads, with a zone lost | 1 | 1 | 1 | 2.3 | 1.3 | 2.3 |
| Cold reads that meet one slow server | 8% | 6% | 2% | 2% | 2% | 2% |
| Round trips after their hedge | 1 | 1 | 1 | 2 | 2 | 2 |
| Pieces for each file | 9.3 | 7.1 | 7.3 | 2.9, and 5 rows | 2.8, and 4 rows | 1, and a shared map |
| Disk, with padding and garbage, at 1% deleted a month | 1.88 | 1.98 | 2.26 | 1.97 | 1.80 | 2.03 |
| At 10%; at 50% | 1.88 | 1.98 | 2.26 | 1.87; 1.85 | 1.75; 1.74 | 2.03 |
| Bytes written for each byte, by its first coding | 1.9 | 1.7 | 1.25 | 1.2 | 1.4 | 1.8 |
| Over a blob's life, at 1%; 10%; 50% | 1.9 | 1.7 | 1.25 | 5.1; 4.7; 4.6 | 8.4; 8.0; 7.8 | 9.0 |
| Written to erase an average bucket, of 15 GB | 0 | 0 | 0 | 60 GB | About 100 GB | 0, and nothing is freed |
| And one of 30 TB | 0 | 0 | 0 | 87 TB | 152 TB | 0, and nothing is freed |
| Erases while a holder is down or full | Yes | Yes | Yes | **No** | **No** | By its key |
| Bytes fetched for each that is rebuilt | 5 | 4.4 | 1 | 5 | 2.9 | 5 |
| An average piece of repair | 60 KB | 80 KB | 90 KB | 300 KB | 300 KB | Any size |
| Blobs outlive: servers; a zone and a server | 4; yes | 4; yes, but small ones 2; no | 2; no | 4; yes | 3; yes | 4; yes |

Stripes of 9+6 take 1.73 times the space, write 7.1, and read 3.7 times the bytes with a zone lost. No code that outlives one zone of three takes under 1.5.

Larger pieces need not speed up repair. Its measured limit is the 2 MiB that a busy server may have under way, and batches of 1 MiB were no quicker than those of 256 KiB.

### CPU

These are **estimates**, for a fleet that keeps about 400 of 960 cores busy. They start from today's 1,809 µs for a cold GET and 5,558 for coding.
They take a whole read as 1,150 µs, a further request as 175, a stored piece as 430, and each pass over 300 KB as 380.

| Cores in the fleet | Today | Threshold | Copy and shards | Stripes | Pairs | Extents |
|---|---|---|---|---|---|---|
| 45,000 cold reads a second | 81 | 71 | 52 | 52 | 52 | 52 |
| The same, with a zone lost | 84 | 73 | 63 | 85 | 60 | 85 |
| Coding, at 10% a month | 0.4 | 0.3 | 0.3 | 0.8 | 1.6 | 0.8 |
| At 50% | 2 | 1.5 | 1.5 | 4 | 8 | 4 |
| With a third of the saves coded | 46 | 33 | 32 | 76 | 120 | 83 |

Three copies show about the most that any design could gain. Below, twelve servers and their load shared one core of a busy VM, at `a6fdd5b9`. Cells are µs for each call, as the median and range of three runs. Trust only the ratios.

| | 5+4 | Copies | Ratio |
|---|---|---|---|
| Cold GETs of 300 KB | 2,802 (2,792 to 3,564) | 1,787 (1,769 to 2,115) | 0.64 |
| The same, with log-normal sizes | 2,395 (2,249 to 3,580) | 1,759 (1,646 to 1,843) | 0.73 |
| 22% PUT, half of the GETs cold, `code-after=5s` | 5,525 (5,436 to 8,806) | 3,279 (2,678 to 3,315) | 0.59 |
| At 100 calls a second, with no new coding | 7,621 (7,601 to 7,750) | 5,553 (5,388 to 6,229) | 0.73 |
| The same, with no cold GETs | 6,958 (5,852 to 7,621) | 4,964 (4,758 to 5,719) | 0.71 |

The 7% is the 29 cores estimated above. The 20% is the most that any round of the last two rows left to cold reads, less the idle cost. At that rate each request wakes a process.
**Wide groups cost more even without cold reads, and that is not traced.** The suspects are drops to nine holders, the sweep and the scrubber. Stripes would keep the drops.

## The work to do now

Each package lands alone, in this order, and changes no stored byte and no rule. One that misses its goal in two days is left out.

| | Package | Files | Goal |
|---|---|---|---|
| 1 | Report the age of coded blobs at their death and at cold reads. Give the lab's files lifetimes. Trace the extra cost of wide groups. | `reclaim/release.go`, `blob/fetch.go`, `cmd/baton-lab` | A baseline for the rest, on idle cores |
| 2 | Add the threshold as a setting, of 64 KiB by default. Only the coder and the reader's first guess use it. `Gains` is part of the format, and stays. | `config/settings.go`, `holder/code.go`, `holder/due.go`, `blob/read.go`, `blob/ages.go`, `sim/stripes.go` | 11 to 20% fewer requests, for 1 to 1.5% more disk |
| 3 | Cut coding's cost for each piece: batches across groups, news that carries ids, and no lookup for a new shard. | `holder/stripes.go`, `announce.go`, `courier.go`, `depot.go`, `wire/batch.go` | 3,000 µs. The prototype took 1,670. |
| 4 | Rebuild and prove only the wanted shard, where `recode` makes nine. Let repair have more under way. | `holder/rebuild.go`, `queue.go`, `proto/stripe`, `pace/turns.go` | Twice the rate, with the same tail, in a run of minutes |

The threshold's gain in CPU is unproven. Three trials at 128 KiB gave 0.68, 0.82 and 1.07 of today's cost, where the estimate is 0.87.

## When to decide again

Build stripes, as a tier behind shards, if all of these hold:

- Most cold reads go to files of which under half die in a month.
- Cores limit the fleet, and not disks.
- Erasing may stop on running servers while a holder is away.

Weigh pairs first, since only they save disk and still gain with a zone lost. They also change what B6, B7 and D3 count, and are not modelled.

## The rules, if we do

A blob's **home** is the slot that its id's random part gives, modulo K. So no record changes.
A **stripe** is up to K blobs with different homes, and a **rank**. Its **manifest** has their ids, sizes, digests and keys.
Each slot stores a **share** of it. In the first K slots that is a **pin** on a whole blob, or on none. In the others it is parity.

- **S1. Stripe.** Any holder may make a stripe and send each slot its share, with no lock and no epoch. It ranks the stripe above every other that it has seen with one of those blobs. The hash of rank and manifest names a stripe, and breaks ties.
  Old copies and shards are due. So are the remaining blobs of a stripe that some blob has left, or that shows fewer than K shares.
- **S2. Pin.** A holder syncs a pin together with its blob. The blob's bytes stay while a pin or a copy holds them, and go with the last.
- **S3. Repair.** A holder makes its share of every stripe of which K shares are shown, even if a blob of it is dead, or a higher stripe is begun. A blob that is only pinned is no copy for B6.
- **S4. Surplus.** A stripe is **coded** if every holder shows its own share under one epoch. A copy goes once its blob is in a coded stripe.
  A blob has **left** a stripe if it is dead, or is in a higher one that is coded. A stripe goes once all its blobs have left, and every member is told.
- **S5. Death.** A holder that is told of a dead blob drops its copy and shards, and remembers the blob in memory. It answers "done" only once no share names the blob, and the note is repeated until all do.
  The sweep tests every blob that a share names. Answers from before a note do not end it.
- **S6. Read.** Ask the home. If it fails or is slow, ask the holders of parity for the stripes that name the blob, and try each.

**Restriping never lowers protection**, because a live blob's highest coded stripe is never dropped. So a drop is safe however late it comes, as today.

| Topic | What changes |
|---|---|
| Rules | S1 replaces B8, and S4 the first half of B9. S3 adds to B6, S5 to B4 and B5, and S6 to B3. D4 and D6 count shares, and D6 asks the home last. B1, B2, B7, D1 to D3 and D5 stay. |
| Formats | A share is a piece of a spare kind, whose id has its blobs' newest era and 64 bits of the hash. Parity is as long as the longest blob, and ends in the manifest. A pin takes one page. The index gains a table from blobs to stripes, which the shares can rebuild. |
| Encryption | Parity is over plaintext, and each disk encrypts by itself, as now. Parity over ciphertext would let a key erase a blob, but each key would need its own copies, repair and erasing. |
| Migration | A blob's shards count as a stripe of rank 0. So S1 and S4 migrate them while serving, and readers try both forms. All of Lanternly takes about 1,100 TB of writes. |
| Deleted code | None while shards are the first tier. Otherwise the coder of single blobs and the reading of shards' ranges, but never their decoder. |
| Sizes | The coder sorts each home's due blobs by size, and takes one from each. The smallest make short stripes. |
| Hedging | Decoded reads need a budget, or a slow server's load returns five times over. |

### What the model found

`stripes-model`, in [the same patch](../patches/stripes-model.patch), plays one group, with crashes, lost disks, moved slots, running members that are given up, and lost, late and repeated messages. Every holder codes and restripes while blobs are deleted.
After each change of a disk, every live blob must outlive all that B7 allows. At rest no byte or name of a dead blob may be left, and each live one must be in exactly one stripe.

- **The rules passed 170,000 seeds**, at 3+2, 2+2 and 5+4. That is a search, and no proof.
- **All 29 mutants are caught**, at least one for each rule. Two need a script.
- **Two of today's habits would lose neighbours:** dropping a dead blob at once, and passing over it in repair.
- **The first draft merged two notes of one blob.** That left dead bytes behind in 10 of 12,000 seeds, and added the last sentence of S5.
- **One fault is not mended.** With a holder down, or the disks full, a deleted blob with a live neighbour stayed readable in 219 runs of 219. With today's shards it did so in none of 282. It lasts until the slot is given away, or room is made.

It leaves out real bytes, rot, shared slots, cursors, deadlines, and D4 to D6. It checks reads against the disks, and not by messages.

### Building it

An estimated 3,000 lines do not fit two days, with their tests.

| Order | Package | Files |
|---|---|---|
| 1 | Manifests, the codec, pins and the table | `proto/stripe`, `proto/record`, `store/pieces` |
| 2 | S6, the census and `locate` | `server/blob`, `ops/admin` |
| 2 | S3 and S4 | `holder/plan.go`, `shown.go`, `follow.go`, `rebuild.go`, `surplus.go` |
| 3 | S1 and S5, behind a setting that is off, and the mutants | `holder/code.go`, `stripes.go`, `server/reclaim`, `check/sim` |

All of it can be reverted until a stripe is written. After that, every release must read and repair stripes.
