# The last check of the promises

A model that wrote none of the product ran this check. Its clients and checkers are model-written too, and are not in this repository.

**Result.** On `6070c00a`, no run lost an acknowledged write, served a stale or wrong byte, brought a deleted file back, removed a locked version or stored a refused write.
**Four of its 13 runs failed all the same.** They show [two bugs](#what-failed), of which one is open and listed, and some waits.

The VM had 32 vCPUs and other work. Each run had four of them, so no time here is a measurement.

## The promises

- The brief's: a write survives any one fault, also at a boundary. Reads are never stale, no deleted file returns, each key has one winner, and no key is refused for over 60 s.
- [The guarantees](../../docs/reference/guarantees.md) on writes and reads: versions, locks, conditions, abandoned writes, attempts that take effect once, uploads, buckets and dates, and what a gateway hides.
- A refused write changes nothing. A quota holds. A revoked key and its sessions stop working, and a session keeps to its policy.
- A rule expires nothing early, and nothing locked. Once `/-/complete` says yes, the next server may stop.

### What has become weaker since 0.6.0

This compares the guarantees, the changelog, the known issues, and the pages on the gateway, the client and versions. The brief's promises stand as they were.

| Promise | Now |
|---|---|
| An upload is ordered by its last byte | It points to known issues. Their bugs are not new. |
| Through a gateway, no call waits for a faulty server | A gateway that is slow itself leaves a dead server later. That grace reached 32 s here. |
| Through a gateway, a server's fault fails no call | There are further exceptions: a small download that finds no memory, and a DeleteObjects of a locked or null version. Revoking a gateway's key breaks its large downloads. |
| The Go client tries up to five servers | Attempts after two failures come out of a budget. |
| A busy key's saves wait in line | Past a burst of 1 s, the surplus gets `SlowDown`. |
| An overloaded cluster serves its capacity | It serves about 90% of that, and as little as 79%. |
| A copy answers within 2 s | With versions it can be silent for 20 s. |
| Files of over 24 KB are coded | Those of up to 64 KiB keep three copies. |
| Rules expire a file after its days | They do so up to a day later, as in S3. |
| What can lose data | Two more limits are stated: a restore revives a key that was revoked after its snapshot, and a move-in lacks a key that its source never lists. |

## What ran on 6070c00a

Six servers, three control members, two gateways and the Go client were processes with their own addresses. Each had its own ext4 disks, if any, and clocks were 2 s apart. Each attempt was recorded. At the end, every key and version was read and an audit run. Each key's record was then checked for linearizability.

| Run | Calls | Faults | Verdict |
|---|---|---|---|
| Every kind of call and fault, with versioning off, enabled and suspended | 25,236 | 17 | Passed |
| The same, another seed | 31,904 | 15 | **Failed:** a Complete waited 3.2 s |
| The same over TLS, with 1,522 pushes | 21,522 | 15 | Passed |
| Overlapping faults, where only safety is promised | 24,541 | 43 | Passed |
| Faults of over 66 s | 23,407 | 2 | Passed |
| Gateways that pause, starve or stall, beside revocations and slow uploads | 19,549 | 18 | **Failed:** six uploads out of order |
| The same over TLS | 14,735 | 18 | **Failed:** six more |
| Reads right after overwrites, with 15,166 early passes | 65,733 | 10 | Passed |
| Locks against removals, DeleteObjects and rules; saves against expiry | 25,060 | 15 | Passed |
| Completes while versioning is switched | 14,600 | 13 | Passed |
| 24 restarts in turn, each once `/-/complete` said yes, many on an empty disk | 18,689 | 28 | Passed |
| Beside a flood by `baton bench` | 17,535 | 8 | **Failed:** a panic, and calls that waited or failed |
| Beside 9,000 clients that save and delete | 908 | 3 | Passed |

| In all | Count |
|---|---|
| Calls | 303,419: 199,399 through gateways, 42,391 by the Go client, and 107,152 in sessions |
| Faults, and orders such as moves and drains | 205 and 197 |
| Acknowledged PUTs and copies | 14,923 of up to 16 KiB, 1,594 up to 32 KiB, 46,576 up to 4 MiB, and 240 larger |
| Acknowledged Completes | 3,716 |
| Coded bytes at a run's end | 71 to 96%, but for the long faults and the 9,000 clients |
| Revocations, and calls after them | 24 and 2,728 |
| Versions with a history of locks, and short retentions that ended | 3,594 and 796 |
| Saves over a file that had expired | 1,112 |
| Writes that a limit refused | 1,625 |

Of the 9,000 clients' own writes, 25,584 got 503. All 38,060 keys were read afterwards, and none of those writes had changed one.
In buckets whose mode changed, 1,834 Completes were checked. A 500 claims nothing, and no later answer contradicted the three that Completes got in all runs.

## What failed

**A gateway can order an upload before its last byte.** The upload gets 200, beneath a write that ended up to 0.7 s before that byte. The two calls overlap, so the record is still linearizable. Ten of the twelve came while their gateway was being stalled. Two came with no fault, and were not traced.
If a gateway leaves a body unread for 100 ms, it assumes that the client may have sent it all, and so takes its first reservation for fresh. A script shows this in 10 of 10 tries, and in 9 of 10 on 0.6.0. A server answers 503 instead.
Renewing the reservation would cost a round trip just when servers are slow, and would not cover a longer pause. So this is a known issue: `TestAnUploadThatAGatewayKeptWaitingIsOrderedByItsLastByte`.

**A late write into a new bucket panicked, once.** Its guard called it late before it had a route, and `withdraw` found no window. The server went on, the client got 500, and nothing was stored.
`withdraw` now returns if there is no window: `TestALateWriteIntoANewBucketIsRefusedWithoutAPanic`.

**Waits.** Beside the flood, which was far past capacity, 26 calls through gateways or the Go client failed and 152 took over 3 s, at times that the checker did not excuse as overload. One stretch of refusals lasted 43 s. The Complete that took 3.2 s was not explained.

## Again, on the final code

The product then had that fix and [one more](../bugs/a-wait-for-disks-that-kept-no-place.md). So their author ran the same 13 runs unchanged on `44d683e5`, with 407,103 calls and 222 faults.
**Again no write was lost, and every key's record was linearizable.** Nothing panicked. Five runs failed:

- Three showed 24 uploads that a gateway had ordered before their last byte. That is the known issue above.
- In two, one PUT through a gateway got 503 beside one server's fault. Neither was traced.
- One of those two also filled the control members' disks, and a member exited, which is a known issue. Later it cut all power, and paused a zone 8 s after the restart. **34 of 69 routes then refused for 30 s,** until the run gave up and woke the zone. That fits the known issue of a server that does not survive a power cut, but was not traced.

## Earlier runs

Fifteen ran on `5ede2091` and `f61cf040`, with 237,345 calls. Eight failed:

- Five showed uploads out of order. One of those also had 218 false alarms, since the checker expected tags in answer to a header that the Go client does not sign.
- In two, a Complete got 500 through a gateway beside a dead server. That fits a known issue, a refusal beside an attempt in doubt, but was not traced. In one of them the checker itself crashed, and was run again on the record.
- At 30 times its capacity, a cluster left a key of `baton bench` unanswered for 66 s. The bound of 60 s needs spare capacity.

## The checker can fail

| What was broken | What it said |
|---|---|
| 47 answers were forged, one at a time | It caught each. A 48th forgery found no call to start from. |
| A lock is judged only before its round, retentions end 5 s early, and days are an eighth as long | 14 versions with no order, 55 early ends, and 277 young files gone |
| A gateway believes early passes | Wrong bytes, 11 times. Two runs on hot keys had missed this, so the reads after overwrites were added. |
| Restarts go by `/-/ready` | Eight routes were left waiting for a salvage. The run was then stopped. |
| The 9,000 clients' answers were inverted | It caught all 36,355 that were certain. |

## Not checked

The standby, backups, the mirror, events, rewind, upgrades, rot, erasing, forms and presigned URLs. How closely a limit is kept. Jumps of clocks, real power cuts, and more than six servers or about 70 routes.
The Go client was used as an `http.RoundTripper`, without the SDK or a session. A rule removed only 29 versions whose locks were being changed, so that race is thinly covered.
