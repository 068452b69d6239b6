# Background work takes idle cores, and records are copied in runs

## The problem

A server with 100 million records took four hours to copy them beside only 500 calls a second. Eight splits with no wait between them did not end in 90 s.
`baton-lab records copy` and `baton-lab records split` show both. There were three causes:

1. **Any traffic held background work to a tenth of a core,** however idle the machine was.
2. **A copied record cost nine lookups or more.** The reader looked once for each of three sources, the source once, the applier once, and each old owner once more as it followed the new owner's log. The three sources also waited for each other, since one claimed a whole page.
3. **Each route of a bucket read all of the bucket's rows,** because the index is in order of name and a route is a range of hashes. For 256 routes and 100,000 files that is 25 million rows from each source.

## The pacer

| Signal for "what clients leave" | Verdict |
|---|---|
| The requests' waits | [Tried before](repair-under-load.md). It is noise at 70% of capacity. |
| How late a short sleep ends | Not built. Go rounds a sleep up to 1 ms exactly when it is idle. |
| The process's own CPU | Blind to neighbours. Kept as a second bound, for a container's quota. |
| A share in proportion to the idle cores | Not built. Servers on one machine would all take the same cores at once, and a storm's pulls would be [too sharp](the-tail-of-a-storm.md). |
| **Idle cores, with a slow start** | Chosen. |

The old limits are now floors. Every 100 ms, an allowance that was at least half used grows by the spare share of the cores, and otherwise shrinks by 30%.
Requests keep 0.7 √n of n cores idle, which is the usual rule for a queue with n servers. The 0.7 was not tuned.
Pulls have their own allowance, so a storm begins at the floor whatever the pre-copy had reached. Bytes under way grow only while turns average under 25 ms, since idle cores say nothing of a disk. That part has only been tested in fake time.

**A mistake.** The first version read `/proc` ten times a second whenever work wanted more, at 0.37 ms each. On three busy cores of a shared machine, the storm's p99.9 was 165 and 228 ms with it, 73 and 83 ms without it, and 142 and 105 ms before any change.
A later run there gave 516 ms with no allowance raised, so that evidence is weak. A server with nothing to spare now looks about once a second.

**A wrong comparison.** At `--share 0.7` the new build's storm looked twice as bad. Its measured capacity was higher in three runs of four, and so was its load. That is the likely cause, with the noise of shared machines, but it was not confirmed. Compare storms at one `--rate`.

## Runs

- Keys that ascend are read with one iterator, past the row cache, by the reader, the source and the applier. A comparison decodes only the ballots.
- A source claims 128 keys at a time, so the three bring different batches side by side.
- One pass over a bucket serves all of its routes in a scan.

No message changed, so this works beside servers of 0.4.0. Shipping whole tables was not built: bodies live in the journal, every merge must enter the change log, and writes go on meanwhile.

`SeekPrefixGE` was the first way to walk a run. It asks each level's Bloom filter for each key, and took 16% of a profile. `SeekGEWithLimit` replaced it.
A plain `Next` would be quicker still, but could step through millions of deleted rows under the applier's lock.

## Measurements

**A 32-vCPU AMD EPYC VM with data in memory,** three runs of each build in turns. The copy had 16 cores, and each server four threads:

    baton-lab records copy --files 250000 --load-size 4096 --limit 4s
    baton demo --rate 7000 --size 12KB --tail 1.2 --second-move=false --avoid-victim --fault none --servers 6 --buckets 2500 --set grace=2s    # on 8 other cores

| | Before | After |
|---|---|---|
| Records a second, beside 500 calls a second | 5,364; 5,543; 6,063 | 40,915; 41,350; 44,543 |
| The clients' p99 then, ms | 3.9; 3.8; 4.0 | 5.0; 6.1; 5.4 |
| Records a second, at 70% of capacity | 4,828; 5,124; 5,006 | 10,596; 12,972; 13,539 |
| The clients' p99.9 then, calm and during, ms | 17, 44; 13, 35; 37, 20 | 25, 82; 55, 17; 28, 16 |
| The storm's p99.9, ms | 80; 52; 54 | 36; 47; 33 |

The rates are of a copy's first 4 s, of which the slow start takes one or two. Those runs were ended before the final check of their answers. The storm's gain includes that of [cheaper repair](repair-follows-the-changes.md).

**Three cores of a busy machine of that kind,** single runs with the default sizes, so only indicative:

| | Before | After |
|---|---|---|
| Records a second with no load, which the pacer does not affect | 14,201 | 57,846 |
| All servers' CPU for each, µs | 55 | 31 |
| Eight splits, one after another, s | 10.0 | 8.0 |
| Eight splits with no wait, s | not complete after 60 | 5.0 |

Beside 500 calls a second there, the rate was 2,932 before, 10,463 with the runs alone, and 17,480 with the pacer too.

## What is left

The goal of 100,000 a second was missed. A record still costs 31 µs over four servers, so that rate needs three idle cores, and at 70% of capacity 16 cores have about none beyond the headroom.
A third of that cost is comparing: three sources show each key, and three old owners check it again in the new owner's log. The next step is a way to tell an owner that a stretch of log holds only what came from its fellows. That changes rule 7, so it belongs in the simulator first.

A later profile of an idle copy, on four cores of a busy machine, had 40 µs for each record. `GetSorted` took 34% of that, nearly all in seeks: Pebble does not go on from the last position when a seek has a limit, so each key that is present costs a whole seek in every level.
Stepping with `NextWithLimit` should save most of it, but needs a bound on the deleted rows that it crosses. It was not built.
