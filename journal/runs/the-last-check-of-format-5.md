# The last check of format 5

**Problem.** The tests of this release were written together with its code, and share its blind spots. This check is model-written, by a reader who wrote none of the product.
It compares the promises with those of `0db1ea2`, checks recorded calls against them, and runs the scripts of the known bugs. Everything ran on one VM of 32 vCPUs.

**Result.** No record has a lost write or a wrong answer. The check found two bugs: [a full bucket can wait for a dead server](#a-full-bucket-waited-for-a-dead-server), and encryption has [brought back the bug of `restore/07`](#the-scripts-on-the-final-product). [A cause of the first](../decisions/four-bugs-that-had-no-test.md#a-full-bucket-waited-for-a-dead-server) has been mended. The second was [mended afterwards](#after-the-last-fix).

## The method

The recorder and its checker are Python, share no code with Baton, and are kept outside the repository. Each process has its own network namespace, and its own ext4 image in memory. A power cut shuts that file system down without a flush.
A run has six servers in three zones with clocks 2 s apart, three control members and two gateways. Forty clients, which never retry by themselves, send half of their calls directly and half through a gateway.
Each round gives up to three orders, such as a move, loan, split, drain or redeploy, and puts a fault near their boundary. At the end every key and version is read, every bucket is listed, and `baton audit --read` runs.

**The checker can fail.** It caught all 104 answers that were forged into a real record, of 23 kinds. No answer about quotas, keys or public files was forged.

## The promises

| Promise | Checked by |
|---|---|
| An acknowledged write outlives any one fault, also at a handover. No read or listing is stale, and no deleted file returns. | The record: each key's calls must have a linear order |
| A refused write has no effect. A conditional write succeeds only if its condition held. Reserved attempts take effect once. | The record |
| Bytes, ranges and ETags are right. Versions and dates never go back. | The record |
| An upload is completed or aborted, never both. No bucket is deleted with a file in it. | The record |
| No key is refused for over 60 s. | The record. Only one rehearsal had faults that lasted so long. |
| **New:** each acknowledged save is one version, and no removed version returns. Tags are ordered. Lifecycle rules remove nothing early. A rewind restores each key. | The record |
| **New:** a key with a prefix, an expiry or `--no-destroy` does no more than that. Only a policy's files are public. | The record |
| A quota is passed by at most 1%. A revoked key works nowhere once the command has exited with 0. | The record, with one writer for each quota; scripts |
| **New:** a second server may fail once the first has stand-ins. | The record |
| **New:** through a gateway, a server's fault fails no call. | The record: **not kept in full** |
| **New:** an abandoned write undoes none that began over 1.1 s later. | Scripts. The record checks 2 s. |
| **New:** a disk shows no file's name, and SSE-S3 is accepted. | A search of the servers' raw images, which finds names on all six plain ones; the record |
| **New:** each event is of a real write, and a key's last change has one, unless a resync stands for its delete. | The record, with a follower that is killed and paused |
| **New:** a backup only adds, and a restore undoes no save. | Scripts |
| Earlier formats open whole, and 0.4.0 upgrades while it serves. | The record of an upgrade; the repository's specimens |
| `drain`, `wait`, salvage, erasing, memory limits, the proxy files and the Go client | Only the scripts of their earlier bugs |
| Speed, scale, fairness, stock SDKs, the console and the access log | **Not checked here** |

Each test that the guarantees and the known issues name exists.

### Promises that are weaker than at `0db1ea2`

| Then | Now | Why |
|---|---|---|
| A release rolls out from 0.2.0 on. | Only from the release before it | On purpose |
| A server that a revocation cannot reach refuses the key within 2 s. | Within 20 s, and never if most servers are cut off together. The command names them. | The 20 s date from 0.4.0. [No store could keep the rest](../bugs/a-revoked-key-in-a-partition.md). |
| Orders need only the control plane. | They need half of the servers too. | [On purpose](../decisions/the-config-rests-on-most-servers.md) |
| At 70% of capacity, a move beside a hung, paused or dead server fails no call, and its p99.9 is under 200 ms. | [Measured later on twelve machines](two-promises-on-their-own-terms.md#twelve-machines): kept through gateways. With no gateway, a hung disk fails no call, but the p99.9 passed 200 ms in seven faults of nine, against none of three at `0db1ea2`. | **Probably weaker with no gateway, and not on purpose.** The steal was high and uneven. |
| A flood keeps other buckets' p98 within 1.5 times. | It is still promised, and a known issue says that it is not kept. | **Not kept then either,** and [not measurably weaker](two-promises-on-their-own-terms.md#a-flood): 4.0 times then and 4.4 now, or 7.3 and 4.5 at 4 KiB. |
| HAProxy leaves a frozen server within a second. | A read does. A write waits about 4 s, and a transfer up to 56 s. | [The quick check cut healthy transfers](../bugs/haproxy-cut-healthy-transfers.md). The gateway replaces it. |

0.4.0's promise on held-up writes had no bound, and now has one of 1.1 s, [on purpose](../decisions/late-writes-without-dates.md).
0.4.0 had already narrowed these: a version 2 URL only reads; only the named SDKs' conditional retries are recognised; a dead server fails no request only for clients that retry; a write waits 8 s for room, not 20; a server that dies loses waiting lines about deletions; and keys, headers and codes have further limits.

## The final product

These ran on `9ee65a5e`, once each, with 120 s of rounds, encrypted disks and the feed. The scripts and other tests ran beside them, at a load of up to 195, so they say nothing about waits.

| Faults | Calls | Faults made | Events | Wrong answers | Failed calls of the healthy gateway |
|---|---|---|---|---|---|
| Any | 51,143 | 17 | 13,932 | 0 | 5 of 12,896 |
| One server's kill, pause, cut or loss of power | 51,318 | 15 | 13,500 | 0 | **6 of 13,878**, where none should |
| A second fault beside stand-ins | 52,100 | 17 | 13,482 | 0 | 11 of 14,150 |
| Empty, old and failing disks; a power cut of every machine | 63,212 | 14 | 16,865 | 0 | 1,708 of 17,057 |
| Five at once, where only safety is promised | 44,998 | 43 | 10,345 | 0 | 1,761 of 12,507 |
| All | 262,771 | 106 | 68,124 | 0 | |

The six were four saves of versioned keys (503), a CreateBucket and a PUT under a quota (500).
The faults were 34 pauses or series of them, 24 kills or stops, 19 of the network, 10 power cuts, 9 old or empty disks, 3 failing or hung disks, and 7 outages that lasted until stand-ins came.
The longest refusal was 6.6 s. No disk's image showed a file's name. `TestSpecimensStillOpen` passes for formats 1 to 4, in a fresh clone.

An upgrade from 0.4.0 under load gave no wrong answer in 68,768 calls, with nine restarts and then a lost zone. Its first run failed before any load, since the recorder asked 0.4.0 for the feed.
`go run ./cmd/baton demo` passes in a fresh clone, in 60 s with a warm build cache. The README's test command was not run in this check.

## Rehearsals

Other work shared the machine, whose load was 40 to over 200. So these runs say nothing about waits.

| Commit | Run | Calls | Faults | Result |
|---|---|---|---|---|
| `708da80f` | Power cuts and pauses | 49,884 | 13 | No wrong answer |
| `708da80f` | Any fault | 60,386 | 7 | No wrong answer |
| `708da80f` | Upgrade from 0.4.0 | 0 | 0 | **Did not start:** the recorder gave 0.4.0 a setting that it lacks |
| `708da80f` | The same, without that setting | 60,988 | 10 | No wrong answer |
| `0fe86fb4` | Encrypted disks, two to a server, with faults of disks | 94,657 | 17 | No wrong answer |
| `479df463` | Any fault, with the feed of changes | 81,373 | 19 | **529 alarms, all the checker's:** it did not know of the writes that test quotas. With that mended, the same record has no wrong answer or event. |
| `fad6d715` | A second fault beside stand-ins | 184,693 | 22 | No wrong answer |
| `eba32a4d` | Faults of 69 to 76 s | 90,140 | 5 | No wrong answer. **A full bucket waited.** |
| `eba32a4d` | Nine full buckets, with power cuts; two runs | 116,946 | 9 | No wrong answer. **One bucket waited.** |
| `02b3d216` | Power cuts and pauses, with SSE-S3 | 19,615 | 5 | No wrong answer |
| `a15dc319` | Any fault, with SSE-S3 | 80,832 | 8 | No wrong answer |
| `a15dc319` | Hot keys on four servers | 93,280 | 17 | No wrong answer |
| `a15dc319` | Nine servers | 111,047 | 16 | No wrong answer |
| `a15dc319` | Versions, with pauses and hung disks | 50,163 | 18 | No wrong answer |
| `a15dc319` | Five faults at once | 69,119 | 54 | No wrong answer |
| `5639f73b` | Four runs | | | Stopped unchecked, since the product was about to change |

In the first, a removal of a busy key's version went through a healthy gateway 0.25 s before a server was paused, and had no answer when its client gave up after 8 s.

### A full bucket waited for a dead server

A bucket had a quota of 100 files. Its one client deleted a file and sent six new ones, over and over, and gave each call 3 s. One server lost power among a chain of moves.
From 11 s later until that server returned, which was 63 s, 19 of the 23 PUTs that reached a server got no answer in time. The servers' logs show 503 after 20 s: `other writes hold the rest of the quota, or the bucket has yet to be counted`.
Listings and deletes worked, and the quota held. The manual's list of such waits has no case that lasts so long with one fault. The checker saw no breach of the 60 s, since some calls succeeded in between. A longer outage was not tried.

It came again, for 21 s, in one of 72 pairs of a bucket and an outage. Three runs on loopback, with twelve full buckets and a killed server, did not show it in 7,245 PUTs.
The first guess was that abandoned writes keep each other's holds alive, but the loopback run with a timeout of 3 s showed no first wait to begin that. The simulator [found a cause later](../decisions/four-bugs-that-had-no-test.md#a-full-bucket-waited-for-a-dead-server).

## The scripts of the known bugs

On `708da80f`, all 114 ran unchanged: 104 passed, 2 showed their bug, and 8 gave no result.

| Scripts | Unchanged | Then |
|---|---|---|
| `restore/03`, `06`, `07` | No result: 0.2.0 may not run beside this program | They pass with 0.4.0. |
| `restore/08`, `09`, `rights/01` | No result: `restore/07` had left a process of 0.2.0 on their ports | They pass unchanged on free ports. That probably explains [the earlier failure](the-known-bugs-scripts.md) of `rights/07`, which passes. |
| `rights/11` | No result: `key revoke` exits with 2 | It passes when it demands that status and the paused server's name: 0 of 60 files are overwritten. |
| `operator/10` | No result: no server starts while four of six are down | It passes if the new servers start first, and also with `control recover --lost`. Both copies first prove that all 600 files depend on the salvaged servers. On 0.3.0 the first copy loses 444. |
| `outside/09` | Shows its bug: `mirror` fails on two files that MinIO cannot take, and names them | It passes with `baton backup`, which has replaced that use. |
| `outside/12` | Shows its bug: SSE-S3 gets 501 | That commit has no encryption. |

`outside/01`, `02`, `operator/04`, `restore/09` and both variants of `restore/08` also pass with `baton backup` in place of `mirror`. Those with two lost zones follow the manual's new step on endpoints.

**Encryption blinds the scripts that search disks.** On `02b3d216`, 19 of the 22 that touch disks or secrets passed. `bytes/07` reported its bug and `admitted/03` gave no result, since neither found a file's bytes. Both pass with `--plain`.
Five more can no longer find what they search for, so the final run has them with `--plain` too. `s3/01` could not recognise the spool, which is always encrypted. Its copy flips a bit without looking, and the server answers 500.

### The scripts on the final product

On `9ee65a5e`, 106 scripts ran unchanged, 14 copies adapted, and 7 with `--plain`. Each of the 114 is among them. `outside/12` now passes, and `outside/09` again passes only with `baton backup`.

- **`restore/07`, with 0.4.0, shows its bug**, as it did not before encryption. The old program exits on an empty directory, but leaves plain stores there. The new one then refuses it, and says to start on empty directories. Nothing is lost.
- Fifteen did not start. Fourteen named a port that another process held. They ran again in network namespaces of their own, and passed.

So 105 pass unchanged, 2 only with `--plain`, and 6 once adapted. One fails.

## Format 5's fields

On `708da80f`, a type-checked count of each encoded field's readers and writers, outside tests and generated code, found no new field that nothing uses.
Some older ones are kept only for 0.4.0 or for their place in a tuple: `Route.FormerFloor` is written and never read, and `Held.Counting` and `moveOp.Tag` are neither.
The fields that encryption and the feed added later were not counted.

## After the last fix

`345338b3` [mends `restore/07`](../decisions/encryption-at-rest.md#a-stale-image-left-plain-stores), and changes only how a server starts. Its author ran the adapted `restore/06` and `07` on it, which pass, and no other script.
The same author repeated three of the recorder's runs, unchanged and on a quiet machine: any fault, one server's, and those of disks. They had 452,160 calls and 50 faults, and no wrong answer.

Under one server's faults the healthy gateway failed 5 of 35,938 calls: two overlapping Completes and a removal of a version with 500, and two saves of versioned keys with 503. In two of the runs such a 503 also came with no fault.

## With the standby

The checker's whole script ran once on `69086e67`, the last change to the product. Its parts shared the machine.

| Part | Result |
|---|---|
| Nine runs of the recorder, of which two had a standby and one upgraded from `f375ef6` | 489,699 calls and 221 faults, with no lost write, wrong answer or false lag |
| Calls through the gateway, in the six runs of one site | 47 of 97,045 failed, and 9 of 22,033 under one server's faults. Most were saves of busy versioned keys, with 503 |
| Nine scenes with rolled-back or salvaged sites and paused workers | No copy was lost, and the lag did not lie. In one, only the servers' disks went back: the lag was still growing at its end, after 66 s, which was not traced |
| The scripts of the known bugs | 105 of 106 pass unchanged. `outside/09` again passes only with `baton backup`. The 14 adapted copies and the 7 with `--plain` pass |
| Formats 1 to 4, and `baton demo` from a fresh clone | They open, and it keeps every promise in 363,613 operations |

Two control members ended in etcd's commit, one of them as its disk was filled. In the standby's first whole version, no field of encryption, the feed or the standby was unused. Fields added later were not counted.
Of six earlier runs with two sites, four raised alarms that the checker traced to its own kit. It then stopped counting a standby's refusals against the 60 s, and stopped reading expiring keys after a promotion.
Before this, the checker had found three wrong answers of the standby, which are mended: two false lags, and [lost files that were named as deletes](../decisions/the-workers-of-a-standby.md#what-was-wrong).
