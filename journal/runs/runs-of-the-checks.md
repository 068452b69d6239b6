# Past runs: soaks, power cuts and other checkers

These are the runs that the manual gave up to release 0.2.0, in the words that it used then. [Performance](../../docs/reference/performance.md) has the current figures.
Until commit `a88d27e`, files' bytes moved with their routes and there were no groups. Run a command at the commit that its figure is from.

## The soak

`TestSoak` for 30 minutes on an 8-vCPU AMD EPYC VM, at commit 2c1a6c5: 12 servers, 3,588 moves, two redeploys, a server added, one drained and one
lost. Every promise held in 699,308 operations, and the longest wait was 123 ms. Eighteen attempts got a 500.
Over the last 18 minutes the servers' memory and descriptors rose by 4%, and their disks by 15%, while new files added about 22% to the live bytes.

## On separate machines

Nine 2-vCPU AMD EPYC VMs ran the servers, and three more the control members, set up as in deployment with `grace=10s` and
`renew-every=30s`. Their real clocks were spread over 2 s. Another machine sent the load, and moved 40 routes every 3 s, so that a boundary was always near:

    baton bench --buckets 300 --keys 20 --size 20KB --tail 1.3 --rate 1000 --client routing --tricklers 4 --new-keys 0.1 --duration 420s
    baton move --routes 40 --replace 1|2|3 --at TIME      # every seventh with --for 6s

| Faults | Boundaries | Result |
|---|---|---|
| One at a time: five power cuts that drop unsynced writes, one followed by an empty disk and one by an old one; a machine destroyed and replaced; a pause; partitions both ways and one way; a clock jump of 45 s; the control plane cut off, and without power | about 100 | Every promise held, no call failed, and none took over 0.5 s. |
| The power of all twelve cut at once, for 2 s, five times | 56 | Every promise held. Calls failed while nothing was running. No key went unanswered for more than 3.6 s. |

Those runs used format 1. The piece store overwrites in place, so commit `7a200fc` lost power while it reused space. Four such VMs ran the servers and three the
control members, with `grace=2s` and `renew-every=10s`. The load saved about 5.9 GB over 0.5 GB of live files:

    baton bench --buckets 50 --keys 20 --size 300KB --tail 1 --puts 0.5 --new-keys 0.02 --rate 200 --timeout 5s --duration 200s

One server lost power three times, and all of them three times, once with the control members. Every promise held in 48,546 operations.
Calls failed only while nothing was running. No key went unanswered for more than 5.1 s.

## The independent check

A second recorder and checker, written by a model that did not write Baton and kept outside this repository, held commit `e7c1b23` to these promises.
Its load had copies, multipart uploads and files of up to 13 MiB. It did not cover full disks, rot, TLS or more than nine servers.

| Where | Faults | Calls | Result |
|---|---|---|---|
| One 32-vCPU AMD EPYC VM, 8 runs | Kills, pauses, cuts, slow, old and empty disks, restarts of everything, overload | 1,090,000 | Every promise held. |
| Twelve such VMs of 1 or 2 vCPUs, with a move every 3 s | Power cuts of one machine and of all, a destroyed machine, one-way partitions | 526,000 | Every promise held. |

A later round of the 8 runs found one wrong error code, for a revoked key that was refused all the same. It is fixed; only that run was repeated, at `85cda29`, and it passed.

Another such checker held format 2, at `2acb588`, to the same promises: three runs of six servers on that 32-vCPU VM, two of them on tmpfs, with 333,000 calls in all.
It killed, paused, drained, redeployed and replaced servers, and gave them old and empty disks. One run began in format 1. Every promise held.
That run ended early, because a restarted server found its port still taken. On a machine with a load average of several hundred, erasing has taken longer than `erase-within`.

## The independent check of format 3

A third recorder and checker, model-written and kept outside this repository, shares no code with Baton. It ran on a 32-vCPU AMD EPYC VM, shared with other work.
Six or nine servers had three tmpfs disks each, `--cache 0`, 2 s of skew, `grace=2s` and `renew-every=10s`. Four routes moved every few seconds.
About 200 calls a second went through every server: PUT, GET, HEAD, DELETE, listings, racing conditional writes, copies (also onto themselves) and multipart uploads.

It judged in three ways:

- **Histories.** Each key's calls must have a linearizable order, in which a 4xx, 503 or 507 changed nothing. Every body must match its ETag, and versions must not go back.
- **A census of the disks.** Each KiB of a file carries a mark. When `status`, `wait`, `audit` or `drain` said that nothing was short, the checker froze the servers and searched their data files for three copies of each file that is written once.
  It can only overcount, since freed pages keep their marks until they are punched. It counts blobs, and no records.
- **Recovery.** After each fault the cluster must be complete within 60 s, and serve within another 60 s. At the end every key is read.

| Faults | Cases |
|---|---|
| One at a time | Kills, pauses, old and empty first disks; further disks that are late, old, emptied, cut short, rotten or another cluster's; a replaced process that wakes; drains of a server and of a disk; rebalances |
| Many, with the disks kept | Half or all of the servers without their further disks, or on blank disks and then on their own; wrong names; swapped disks; all restored from backups; random overlaps of kills, pauses, late disks and orders, also with one disk destroyed, and with two thirds of the room used |
| A rolling upgrade from `2b4720e` | Faults while the builds are mixed, one server taken back, and a disk of format 2 restored after the format rose |

Eight runs, at commits from `0fc8649` to `e513794`, made 354,000 calls in 181 such cases. Every promise held, and no key that was in steady use went unanswered for over 8 s.
A last run, at `595a101`, made 63,290 calls in 43 cases, and every promise held again.
Servers that had started on blank disks, three or more at once, were not complete 4 s after they had their own disks back. They were given a `salvage`, which lost nothing.

On `2b4720e` the same checker fails. It finds histories with no order, "complete" for a disk that was cut short, and starts under a wrong name or on another cluster's disk.
It also finds a saved file that cannot be read after 11 of 12 servers had started without their further disks.
A first guess was wrong: under load, late disks lost nothing there. The loss appeared only on an idle cluster, probably because new blobs keep a group from looking empty. So the check now does both.
It did not reproduce that release's loss of pieces under wrong names: the cluster refused requests, but kept its bytes.

It did not cover power cuts, partitions, slow disks, TLS, erasing, the Go client, `redeploy` or format 1.

## With erasure coding

A model that had written none of the product wrote a new client and checker from the brief and the manual. It has 39 scenarios on real processes, on tmpfs: every fault, both upgrades, rotating the secret,
and coded files raced by overwrites, drains and the loss of servers and zones. It catches 20 of 20 doctored histories.

- **It lost files once, by trusting `wait --until coded`.** That ended while groups with too few servers still held copies, and the checker then destroyed as many servers as the code allows. The wait now names those groups.
- **A move during a zone's outage** left two owners in one zone, and `status` did not say so. It does now.
- At `c2c3312` it found no violation in 464,821 calls.
- **On twelve 4-vCPU VMs,** at that commit and with `code-after=2s`, the power was cut twice on one server and twice on all of them. It found no violation in 109,877 calls, and the longest refusal was 15 s.
  `baton audit --read` then checked 3,390 files, nearly all coded, and none was short.

The fault suite itself found that `status` could show a disk as failed and every group as complete, for one report. A server read its groups before its disks, and the disk failed in between.
Idle servers' timers had just been aligned, which probably made the probe meet the report. The disks are now read first.

Both soaks passed at `5530db8` with `-soak 30m`, each on an 8-vCPU VM. `TestSoak` made 682,070 operations and 3,570 moves, and `TestSoakWhileCoding` 673,687 and 3,561.
No call failed, the longest wait was 245 ms, and none of 161,000 conditional writes lost its outcome.

**Two failures are open.** Both came while the fault suite, the independent checker and a race build shared 32 vCPUs, at a load average over 300. Neither was run again, and no answer was wrong.

- At `e821892`, `TestOneFaultAtABoundary/pause_old-owner_at` had one conditional write of the Go client time out with an unknown outcome. Such writes had just been [hedged sooner](../decisions/failing-over-every-write.md), which may be related.
- At `79c9079`, the checker's scenario with a backlog of coding did not end within its 280 s. It had passed at `e821892`.

## Two of 100,000 seeds at `5530db8`

Replay one with `go test ./internal/check/sim -run TestReplay -seed N`.

- **1032322, a blob "synced on 1 servers": the check was wrong.** A replaced machine woke and took a write before its successor had registered. The blob was synced on its disk and on one other,
  but the check opened the successor's empty disk. [Four seeds](../decisions/what-the-simulator-found.md) showed the same for records.
- **1013441, a group that never completes: Baton is too cautious, and this is not fixed.** It counts two faults where one is real, and waits for a `salvage`.
  [A missing disk is a fault](../decisions/a-missing-disk-is-a-fault.md#what-is-left) has the cause.

## ceph/s3-tests

Of the 883 tests in `test_s3.py` and `test_headers.py` at its commit `8f0ae7b`, **260 pass**, 93 skip themselves and 530 fail.
They ran one at a time against `baton up` at commit `aa06e10`, with the cluster's key for every user, no `api_name` and `BOTO_DISABLE_CRT=true`.
The groups are model-labelled, by each test's name and error.

| Tests of | Pass | Need a refused feature too | Marked as failing on AWS | Other failures |
|---|---|---|---|---|
| Multipart uploads | 29 | 24 | | |
| Copies | 16 | 89 | | 1 |
| Conditional reads and writes | 25 | 17 | 5 | |
| Checksums, aws-chunked, `Expect` | 21 | 4 | | 2 |
| DeleteObjects | 4 | 4 | | |
| Presigned URLs, overrides, CORS | 5 | 23 | | |
| Listings | 78 | 4 | 2 | 1 |
| All else | 82 | 336 | 5 | 13 |

Most tests of presigned URLs and CORS begin by making a bucket public. With that step left out, 21 of the 28 pass. Two of the rest read
anonymously, four sign headers with version 2, and one wants 403 rather than 400 for a URL that lasts over a week.

| Other failures | Why |
|---|---|
| `object_copy_not_owned_bucket`, `bucket_create_exists_nonowner` | They need buckets that belong to the user who created them. Here only admins create buckets. |
| `*_bad_expect_mismatch` (2) | An unknown `Expect` gets 417. They want it ignored. |
| `bucket_create_exists`, `bucket_recreate_not_overriding` | Creating a bucket again is 409. They want 200. |
| `bucket_list_prefix_unreadable` | With `encoding-type=url`, ListObjects encodes the prefix that it echoes. |
| `object_write_with_chunked_transfer_encoding` | A body of unknown length gets 411. |
| `object_set_get_unicode_metadata` | Metadata comes back as the bytes that were sent. The test wants UTF-8 turned into Latin-1. |
| `object_read_unreadable` | Its key is valid UTF-8, so the answer is 404 and not 400. |
| `get_object_torrent`, `delete_marker_nonversioned` | There are no torrents, and no `x-amz-delete-marker` header. |
| `*_bad_authorization_*` (4), `object_create_bad_contentlength_none` | They expect an error, but boto3 puts back the header that they spoil. |
