# Versions

**Problem.** One wrong PUT or DELETE was final. A team's key emptied two buckets in 2 s, and nothing could bring them back.

**The design** is [rules V1 to V12](../docs/internals/versions.md), which a model of one key had checked. The obvious design, in which an owner keeps the record that it displaces, lost data in 15% of that model's runs.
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
- Of 86 tests of ceph/s3-tests whose names match versions, lifecycle or markers, 59 passed. Of the other 27, 22 need tags, sizes, ACLs, several owners, a second CreateBucket, or conditions on a date or size, or want 204 or 412 where Baton answers 404.
  Two want `x-amz-delete-marker: false`. One is an ACL test that matched by name. Two wanted `x-amz-expiration` in real days, which was changed and not run again.

## Cost

`baton bench --rate 300 --duration 16s --buckets 20 --keys 50 --preload 5` on six servers, which shared two vCPUs of a busy AMD EPYC with the load. The figures are only indicative, and no rule had acted yet.

| | Without versioning | `--versioning --keep-versions 10` |
|---|---|---|
| CPU for each call, µs | 1,783, 1,966, 2,223 | 1,976, 2,596, 2,460 |
| p99.9, ms | 8, 13, 19 | 7, 24, 18 |

A versioned PUT takes two round trips and one more sync. A removal takes two rounds. A bucket without versions sends the same messages as before, and its records are one byte longer.

## Not built, or not shown

- **Under overload.** `TestStormsSkewAndChurnTogether -versioning` on two cores failed twice by refusals, while the machine stalled for 4 s at a time. It passed on a calmer machine, with a p99.9 of 1,652 ms, against 84 ms without versioning. The cause of that gap is not known.
  `TestEverythingRestartsAtABoundary` and one case of the fault matrix also failed by long refusals then. The first passed later. The rest of the matrix has not run with versions, and CI does not run it so.
- **Sixteen writers through the gateway** got 503 for 10 of 800 saves of one key, on that machine. Each handover also expires the reservations under way. Stock clients on a server had no failure.
- Not measured: the main job, a bucket without versions against the last build, a key with 100,000 versions, and the cost of expiring. The 288 tests of ceph/s3-tests that passed before were not run again.
- The backup keeps only current files. The console shows nothing of versions, `locate` takes no version, and nothing counts what expires.
- `rewind` of a file over 5 GiB is written and untested. A second rewind copies a multipart file again.
- Quotas under versioning have no seeds, and count no delete marker. A row that a lost write has carried counts its version twice, until that is replaced.
- DeleteObjects removes a key's versions one at a time, about 150 a second.
- A rule reads all the rows of a key that is due, and an owner reads the whole bucket after a restart or a move.
