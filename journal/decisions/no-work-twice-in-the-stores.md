# No work twice in the stores

## The problem

Pebble and the stores' own code took 433 µs of a PUT's CPU. `perf record -g` of `baton bench --size 300KB --puts 0.22` showed why: after 300 KB has passed through a core, its caches are empty, and a lookup that finds nothing takes 55 µs.
Figures are from three or four cores of a busy AMD EPYC VM, unless they say otherwise. Shares are of one profile each, so they are only indicative.

## What each change gained

| Change | Load | Before | After |
|---|---|---|---|
| No lookup for a new piece | 22% PUT | 2.0% of the CPU | Under 0.25%. Inserting rose by 0.3%, since the lookup had warmed its path. |
| The maps of used pages are in the row cache | The same | 1.25% to apply a frame's ops | 0.9% |
| A client's read runs in its caller's task | Cold GET at 5+4, on a quiet machine | 3,443; 3,232; 3,605 µs | 3,110; 3,310; 3,200 |
| A group's last 64 arrivals are listed from memory | Twelve servers, 22% PUT, coding after 2 s | 2.8% | 0.5% |
| The filter also answers holders' questions about pieces that have yet to come | The same | 1.6% | 0.5% |
| The writer commits a lone change itself | `BenchmarkOverwrite/callers=1`, CPU ms for each MB | 4.0; 3.1; 2.3; 2.5; 2.5 | 3.3; 2.5; 2.1; 2.0; 2.6 |
| The journal's lane applies a lone group itself | `BenchmarkCommit4KB/callers=1`, CPU s for 8,000 | 4.9; 4.0; 3.2; 3.3 | 4.1; 2.7; 2.6; 2.8 |
| Two stat calls for each sync of records, not six; no access times | 22% PUT at 4 KiB | 1.5% | Not measured by itself |
| No frame or sync for the drop of a piece that is not held | | | Not measured by itself |

## Knowing that a piece is new

A put may be a repeat, and a second row would leak the first one's pages.

| Option | Why not |
|---|---|
| The sender says that it is the first sending | Repair can fetch a piece while its third copy is on the way. |
| A Bloom filter of every piece | Hundreds of megabytes on a full server, and a scan at each start. |
| A filter for each group and era, loaded from the index | An era is one version of the config, and may have a single piece. |
| **One filter of the latest arrivals, valid from the first era for which the index had no row** | |

One seek establishes that era for each group and kind of piece. When the filter is full it is emptied, and speaks again from the next era. So after a start, puts are looked up as before until the config changes. Nothing of it is stored, and a replay looks every piece up.

## A read with no guard

A read had a task of its own so that its caller could leave a disk that hangs. A handler's caller has a timeout anyway, but a hung disk must not take all handlers. So only the first 16 calls to a disk run in place. Background work keeps its guard, since one task serves many disks there.

## Lone commits are a trade-off, and were removed

Both stores' lone commits were then turned off and on in whole clusters of six, on a 32-vCPU AMD EPYC VM that ran nothing else. `baton bench --puts 0.22 --new-keys 0`, three runs, in µs of CPU a call. The saturated rows are means of two clusters, which ran beside the other two on cores of their own.

| | Handed off | In place |
|---|---|---|
| 300 KB at 1,500 a second, 8 cores | 2,471; 2,470; 2,480 | 2,327; 2,353; 2,511 |
| The same on tmpfs | 2,222; 2,206; 2,232 | 2,057; 2,110; 2,235 |
| 300 KB, saturated, 3 cores | 2,426; 1,606; 1,560 | 2,468; 1,761; 1,618 |
| 4 KiB, saturated, 3 cores | 478; 478; 475 | 486; 476; 491 |

So they gain up to 7% at part load, and **cost 2 to 10% at saturation with 300 KB**, where the PUTs' p99.9 was longer too. We had expected no effect there. Probably the committer's wait for a core lets more changes share its sync. The variants kept the same cores in every run, so part of the difference may be the cores'.
Both are taken out again: a fleet is sized by its capacity, which it needs most when a machine fails at the peak. That gives up the gain at part load, and deletes 55 lines. [The patch](../patches/lone-commits-in-place.patch) puts them back.
Handing off whenever the writer itself had to wait for a core might get both gains. That is not built or measured.

## What the disk adds to a calm p99.9

The same machine and load, at 1,500 a second for 15 s, in ms. Each run has only 5,000 PUTs, so each figure rests on five of them.

| | GET | PUT | PUT's median |
|---|---|---|---|
| On ext4 | 8.4; 6.8; 6.9 | 11.3; 10.2; 12.1 | 4.4; 4.4; 4.8 |
| With no punching of excess pages | 6.2; 8.6; 9.7 | 9.7; 11.9; 13.1 | 4.5; 4.6; 4.8 |
| On tmpfs | 6.1; 6.2; 6.4 | 6.3; 6.5; 7.0 | 2.9; 2.9; 3.1 |

Punching does not show. The device, which all six servers shared, adds 1.5 ms to the median PUT and about 5 ms to its p99.9. The runs were too short for compactions of the index.

## Not built

- **A write-back buffer in front of Pebble**, to insert sorted batches. Inserts are 1.2% of the CPU for pieces and 0.7% for records. We expected to save half, for about 150 lines under every promise of the stores.
- **Waiting before excess pages are punched.** Punching took 0.6%, but only because a tenth of so small a store is less than one second's garbage.

## What it costs

About 300 more lines, 1 MiB for each disk, and up to 2 KiB for each group that has had an arrival.
