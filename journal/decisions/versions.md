# Versions

**Problem.** One wrong PUT or DELETE was final. A team's key emptied two buckets in 2 s, and nothing could bring them back.

**The design** is [rules V1 to V15](../../docs/internals/versions.md). A model of one key had checked the first twelve. The obvious design, in which an owner keeps the record that it displaces, lost data in 15% of that model's runs.
Rows with no head would make a GET step over removed versions. A head that points at rows written first would cost a round trip, and leave orphans.

## What the model left open

| Question | Choice | Why |
|---|---|---|
| Rounds that mark a file lost, or displace a lost body | None is run on a row. A mark is a plain commit just above the row, and a row's tombstone has the highest ballot. | A round that missed a lone row would commit "absent" above it, and bury a version that is still current. Another could lift a row above its tombstone. |
| A carried inline body | It travels with the head, and is stored once, with the row. A GET leaves the carry out. | Moving the old head's body to the row would save a write. But an owner that misses one head would drop the second copy. |
| How a round knows that its winner is decided | A [bid](a-conditional-write-in-two-trips.md) returns the look from before its promise, which is a read by rule 4. | The store then need not report an earlier promise. |
| A write in doubt on a busy key | Any versioned head's lineage settles it, confirmed or not. | With sixteen writers it may see no confirmed head before its lineage is cut. |
| A late write that a plain one has passed | It gets 503. | It cannot succeed unseen. Going on top would weaken the promise on abandoned writes. Storing it beneath the current version needs a change to the model. |
| Ages | The controller counts days by its monotonic clock, in the config. | Ages by each store's clock would start again on a new server. Slowing a jump by a tenth would still expire files a tenth early. |
| Finding what has expired | Each owner keeps in memory when each run of 128 keys is next due. | An index by date would slow every bucket, with rules or without. |
| Blobs of a version that was removed while current | They wait for the sweep. | It has no row whose tombstone could free them. |

## What failed

- **Sixteen writers on one key made 317 saves in 4.5 s of fake time, and some were refused.** Every bid had to count past all that an owner had heard, so it was granted by some owners and not by others, and its promises spoiled the other bids.
  Only a write's first query needs to count past anything. Later bids now go to all owners, and wait in the order of their ballots: 1,836 saves, and none refused.
- **Reserved writes expired each other** while a third owner had not heard of a reservation. Announcing to all three took 1,137 saves to 1,453.
- **A route stayed unrenewed for over a minute after a restart.** The controller took a run of PutBucketVersioning for a crash loop. Two of the first 300 seeds found that.
- **A malformed filter expired the whole bucket.** `encoding/xml` drops stray text and keeps the last of two elements, so `<Filter>tmp/</Filter>` was an empty prefix. A reviewer (a model) found it. Such shapes are now refused.
- The calendar first stepped in every cluster, which broke two tests that an idle config does not change. It now begins with the first rule, so it trusts the dates from before that.

## Checks

- `TestVersions` runs four of the simulator's suites with versioning. It sees every head on the network, so it checks each answer against the chain of decided heads without a search. The last run was of 600 seeds.
- Each of the model's 31 switches for V1 to V12 has a mutant (`mutantversions_test.go`). Thirteen are caught by a table of the pure decisions, and not by a loss in the simulator.
- A reviewer (a model) compared 6,400 calls by boto3 on six real servers with a model of S3, under splits, moves and two wiped servers, and found nothing lost or wrong.
- The fault matrix and three tests of outages have three versioned buckets beside their load, under the same limits. Every acknowledged write must be listed in the end, and no removed one.
- Of 886 tests of ceph/s3-tests, six at a time against `baton up --servers 3 --set lifecycle-day=10s`, 349 passed. They include all the 288 that passed before but `list_buckets_paginated`, which passes alone. [A table below](#differences-from-ceph) lists those on versions that fail.
- A deleted file of 5.5 GB in 41 parts was rewound in 16 s, on three cores and in memory, with its ETag. A second rewind took 30 ms and copied nothing. The first code copied in ranges of 5 GiB, which gave another ETag, so every rewind copied the file again. Copying in the file's own parts also removed the path that only such sizes took.

## A busy key

Sixteen writers through the gateway got 503 for 10 of 800 saves, and one storm had a p99.9 of 1,652 ms. The first guess was a slow machine. But a log of every pass of every write showed stalls of just 250 ms at each handover, which is how long a round waits for a lower ballot.

| Cause | Change |
|---|---|
| A reserved write that took a new ballot left its reservation in line, and then queued behind those who waited for it. | An attempt's arrival ends the turns of its write's reservations. |
| A write in doubt announced its old ballot to the new owners, and then gave way to a round that waited for that ballot. | It withdraws the ballot. |
| Every bid started again when the window settled. | One that has heard the old owners keeps its place. |
| Each of up to five attempts at an expired reservation ran a whole round to learn so. | A bid names its reservation, and owners turn it down with no sync. |
| Reads and conditional writes waited for a moment between two rounds, and there is none. | Conditional writes join the line. A read takes a later head's lineage as proof (rule V13). |

These are the longest calls in `TestNoCallOnABusyVersionedKeyStalls`, in ms of fake time, with plain writers and then with hedging ones.

| | Save | Read |
|---|---|---|
| Before | 249, 936 | 1,343, 493 |
| With all but the second change | 298, 85 | 250, 951 |
| And no backoff after a read's refused write-back, since that outlasted the lineage | 332, 85 | 285, 15 |
| And the second change | 92, 184 | 17, 116 |

Two ways to keep reservations from expiring were thought through, and not built. Storing a passed write beneath the current version races with the choice of an heir. Keeping a reservation's counter in the next window would order writes by clocks.

## Quotas

- **Delete markers were free**, so a key could store any number of records. Each now counts as an empty file. Leaving free only the marker on a current file fails: remove the file, and repeat.
- **A lost write's row counted a version twice.** Totals in the head would be exact. But each removal would then need an unchanged cut, which starves under suspended versioning, and an error would stay for good. So owners repair the count (rule V14). That costs a lookup for a head that is committed again, and for a row that comes without its head.

## Removing and expiring

- DeleteObjects took two rounds for each version. It now takes two for each 256.
- A rule read every row of a key that was due. Dates rise with ids, so it now bisects its own rows, and the confirmed read skips the same gap. Of 43,000 versions it reads under 400 beyond those that expire. An owner still reads the whole bucket once after a restart or a move.

## The backup

A key's entry holds its older versions, so cursors, stripes and segments work as before. A restore replays them as conditional writes. Writing rows directly would keep their ids and never show an old version as current. But an id has a window of another cluster's route in it, so new saves could sort beneath it.

## Cost

    baton up --set grace=2s --set lifecycle-day=15m
    baton bench --buckets 100 --keys 10 --size 300KB --puts 0.22 --deletes 0 --heads 0 --lists 0 --new-keys 0 --rate 3000 --duration 15s

These are three alternating runs on 32 vCPUs of an AMD EPYC. The builds are `bb817ce8`, and that commit with versions alone added.

| | Before versions | Without versioning | `--versioning --keep-versions 10` |
|---|---|---|---|
| CPU for each call, µs | 2,848, 2,390, 2,465 | 2,476, 2,478, 2,427 | 3,816, 2,920, 2,820 |
| p99.9, ms | 24.8, 11.5, 13.3 | 11.9, 12.2, 11.6 | 65.5, 40.3, 27.5 |

A bucket without versions is no slower. With them the median CPU is 1.18 times as much, and the p99.9 three times. But there the rule acted every 6 s. With the usual day it acts every ten minutes, so not in these further runs:

| | Before versions | `--versioning --keep-versions 10` |
|---|---|---|
| CPU for each call, µs | 2,619, 2,327, 2,228 | 3,648, 2,811, 2,660 |
| p99.9, ms | 20.7, 9.7, 8.7 | 438, 15.1, 13.5 |

**The medians are 1.21 and 1.56 times, so the goal of 1.2 is missed.** The first pair, just after the builds, was slow in both series. The hottest key has 30 saves a second, which take turns, and that probably made the 438 ms.

A versioned PUT takes two round trips and one more sync. A removal takes two rounds. A bucket without versions sends the same messages as before, and its records are one byte longer.

### Again, and why

The same command on the same kind of machine, with the usual day, so the rule does not act. The build is `1ea898c5`, and the runs alternate. No call failed.

| | CPU for each call, µs | p99.9, ms | Median PUT, ms |
|---|---|---|---|
| Without versioning | 2,157, 2,202, 2,225 | 10.0, 9.7, 10.2 | 5.0, 5.1, 5.3 |
| Keeping ten | 2,723, 2,641, 2,643 | 15.9, 15.4, 13.5 | 7.0, 6.6, 6.6 |
| The same at `708da80f`, with [48 origins](a-longer-lineage-for-versions.md) | 4,115, 2,728, 2,653 | 30.0, 15.8, 13.4 | 11.7, 6.8, 6.6 |
| Data in memory, without versioning | 2,041, 1,940, 1,865 | 6.5, 6.0, 5.8 | 3.4, 3.2, 3.1 |
| Data in memory, keeping ten | 2,326, 2,358, 2,199 | 12.5, 9.8, 6.9 | 3.7, 3.8, 3.6 |

**The CPU is 1.20 times, just at the goal. The p99.9 is 1.54 times, which misses it.** The shorter lineage gained nothing that shows.

**The tail is a PUT's wait for its record.** By `--explain`, 42 to 46 of the slowest 46 calls are PUTs. They spend 12 to 17 ms on the record, against 7 to 8 ms without versions. A versioned save syncs a promise and then a commit, and the saves of one key do so one after another.
The ratio is 1.64 in memory, so faster syncs would not help, and the turns are the likely cause. One round for all the saves that wait would remove them. That needs a head which adds several versions, and is not built.

**The CPU has no single cause.** These are from three cores of a busy machine at 500 to 700 calls a second, where versions cost only 1.1 times.

| Guess | Finding |
|---|---|
| No bytes are freed, so every write takes new space | Wrong. Without versions, a call took 2,210 to 2,305 µs with `grace=2s`, and 2,214 to 2,380 with `grace=10m`. With versions it took 2,444 to 2,550. |
| The promise | In one profile of each, system calls are 0.42 s of the extra 1.05 s. |
| Lookups | They are 0.47 s of it. Queries miss the cache of rows, probably because a head with a lineage and a carry is longer than a slot's 492 bytes. And each carried row is looked up before it is stored. Neither was changed. |

### A key with 100,000 versions

    go test ./test -v -timeout 40m -run TestAKeyWithManyVersions -many-versions 100000

Three servers shared three cores of a busy AMD EPYC VM with another test. So the three kinds of key take turns call by call. These are the medians of three series of 1,000 calls, with files of 100 bytes.

| The key has | GET, ms | PUT, ms |
|---|---|---|
| One version | 0.99, 1.23, 0.92 | 2.68, 4.60, 2.56 |
| 100,000 | 1.01, 1.18, 0.91 | 2.88, 4.73, 2.58 |
| Had 100,000 removed, which took 11 s | 0.98, 1.23, 0.92 | 2.83, 4.20, 2.61 |

The worst ratio is 1.07, so that goal is met. The test first compared with one key, which its own PUTs gave thousands of versions. Each such call now has a key of its own.

## Not solved

- **A hot versioned key gives out first under overload.** Three clusters shared three cores of a crowded machine, and syncs stalled for up to 1.2 s. A key with three saves a second was then refused for 9 s, and keys without versions for 3 s. Its rounds are serial, and each late save spends one to be refused. One round for all the saves that wait would end that.
- With 2 of 12 other seeds, the busy key's longest save is still 251 to 288 ms. Some bids start again in the new window, for no known reason.

## Details that the manual leaves out

These hold at format 7, and go with [operate/versions.md](../../docs/operate/versions.md).

### Differences from Ceph

These tests of ceph/s3-tests concern versions or rules, and fail. Those of bucket logging fail too.

| Tests | Why |
|---|---|
| `lifecycle_expiration_*tags*`, `lifecycle_expiration_size_*`, `lifecycle_transition_set_invalid_date` | Such rules get 501. |
| `versioned_object_acl*` | ACLs that grant anything are refused. |
| `versioning_concurrent_multi_object_delete`, `bucket_list_return_data_versioning` | They create their bucket again, which gets 409. |
| `delete_object*_if_match_size`, `delete_object*_if_match_last_modified_time` | A delete takes no condition on a size or a date. |
| `delete_object*_current_if_match` | `If-Match` on an absent file gets 404, and they want 204 or 412. |
| `delete_marker_nonversioned`, `delete_marker_expiration` | They want `x-amz-delete-marker: false`. Baton sends that header only when it is true. |

These hold at format 7, and go with [internals/versions.md](../../docs/internals/versions.md).

But the lifecycle rules of 0.5.0 could leave rows under a head with no version. So DeleteBucket first looks for such rows, and so does an owner that takes over keys, except on loan. It covers them with a marker that replaces no null version.
