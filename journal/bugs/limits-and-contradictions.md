# The limits and contradictions of 0.3.0's manual

A tester (a model) listed 40 limits in the manual of 0.3.0, and the places where its pages disagreed. A developer (a model) then read each against today's manual, tests and code. Nothing was run for this alone.
A limit that excuses one fault, or the manual's own steps, is a bug. Where two pages disagree, the stronger promise stands. An **open** bug is in the [known issues](../../docs/reference/known-issues.md).

## Limits

| | The limit | What became of it |
|---|---|---|
| L1 | One fault for each route, and one for each group | Two faults. It narrows the brief, which counts by route: two dead servers of one group may own no route together. `TestAFileOutlastsTwoFaultsOutsideItsRoute` is expected to fail. Mending it would take a third copy before each acknowledgement, or bytes that live with their route. |
| L2 | A restarted server is a fault until `wait` returns | Two faults. `wait` itself returned too soon: [K59](a-wait-believed-a-dead-process.md), [K99](settled-before-the-pull.md). |
| L3 | The 60 s need spare capacity | No system serves more than its hardware can. Repair no longer takes the room of writes: [K17](room-for-writes.md). |
| L4 | Two disks lose a write that lacks its third copy | Two faults |
| L5 | Two zones cost every coded file | Two faults. `code=none` avoids it. |
| L6 | A shrunk cluster has several shards on a server | The operator's drain. One fault is survived, and a redeploy now allows for it: [K3](a-fault-of-two-slots.md). |
| L7 | A large file depends on many groups | Two faults, as L1 |
| L8 | A disk that goes back by very little is no fault | Narrowed to a machine that also crashes: [K31](a-disk-that-went-back-by-under-a-second.md), [K62](backups-that-passed-the-disk-check.md). That is **open**, and a loss takes a second fault. |
| L9 | One disk is lost, and another is late | Two faults. Removed where the late disk returns: [K26](a-late-disk-awaited-a-dead-one.md). Blank disks still cause a needless salvage, which is **open**. |
| L10 | A stranger's disk of 0.2.0 is emptied | Removed: [K48](a-strangers-disk-of-0.2.0.md) |
| L11 | A lost small file is not named | Removed: [K6](a-lost-small-file.md) |
| L12 | Disks must honour fsync | No system can do without it. |
| L13 | A write may land after a timeout | No system can tell a client whose answer was lost. |
| L14 | A write can land after its client gave up | Removed where a server held it up: [K33](a-write-that-was-held-up.md), [K54](a-close-that-haproxy-hid.md). **Open** where a proxy or the network did. |
| L15 | A write can end in a 500 | Narrowed: [K41](racing-completes.md), [K46](a-hedge-that-was-dropped-too-late.md). **Open** for a conditional write that stalls. A 500 is an honest doubt, and no wrong answer. |
| L16 | A listing is no snapshot | As in S3. Nothing promised one. |
| L17 | A plain client waits on a paused server | A paused process can answer nothing. HAProxy [bounds the wait](a-call-that-waited-behind-haproxy.md), but its 62 s for a write of any size, or a download that has begun, are **open**. |
| L18 | A full server falls behind | A full disk and a second fault. `status` now says so: [K43](records-turned-away.md). |
| L19 | A crash loop beside a dead owner refuses writes | Two faults. Such a server [is now replaced](a-crash-loop.md). |
| L20 | A listing reads tombstones while an owner is down | One fault: [K50](a-download-and-a-listing-beside-a-dead-server.md). **Open** |
| L21 | Some calls of the Go client go unreserved | Removed from format 4 on: [K34](writes-with-no-reservation.md), [calls on buckets](late-calls-on-buckets.md), [other late calls](late-calls-of-the-go-client.md). |
| L22 | Forked workers are taken for each other | Removed: [K35](forked-workers.md) |
| L23 | A salvage loses writes | Two faults and the operator's consent. Backups [keep](a-backup-after-a-salvage.md) and [name](a-restore-after-a-salvage.md) what it may have lost. |
| L24 | A salvage from backups brings deleted files back | Two faults and the operator's consent |
| L25 | No server starts while the control plane is down | Most control members must be down, and then a server: two faults. |
| L26 | Lost control disks lose an order, or fork the config | Narrowed: [K42](rolled-back-control-members.md), [K64](a-second-control-plane.md). One fork is **open**. It takes a partition, a dead server and old disks. |
| L27 | A move copies no blobs | The design, which loses nothing. `drain` is what frees a server. |
| L28 | Bounds on routes and groups, and no repair in a mass outage | Sizes, and many faults |
| L29 | Two full or dead owners give 507 | Two faults, or no room. Refusals with room are removed: [K89](small-files-on-the-first-disk.md), [K90](parts-deleted-in-bulk.md), [K126](a-loan-needs-room.md). |
| L30 | The upgrade from 0.1.0 stops the cluster | The operator chooses when. The program of 0.1.0 can no longer be changed. Later upgrades roll. |
| L31 | Erasing can be late with no warning | Removed: [K39](erasing-late-in-silence.md). No system erases a stopped server. |
| L32 | Revoked keys, quotas and boto3's URLs | Removed for a minority that is cut off ([K37](a-revoked-key-in-a-partition.md)), and for URLs ([K12](a-version-2-url-that-overwrote.md)). Narrowed for [quotas](racing-overwrites-and-a-quota.md). A stalled write beside two restarts or lost messages, and keys where most servers are cut off, are **open**. |
| L33 | Credentials need a controller, `teams` reaches every file, and a leaked secret yields old keys | Most members down; a role's stated rights; and keys that outlive a rotation on purpose, which `secret retire` lists |
| L34 | Most clocks are wrong | Many faults, and outside the brief's 2 s |
| L35 | No run has reached the customer's load | Still true, and no bug |
| L36 | The design would not reach 10,000 servers | A size |
| L37 | Overload and full disks fail calls | Removed for full disks: [K20](bodies-sent-to-full-disks.md). Sudden overload still fails calls, and [two stalls](stalls-under-overload.md) are **open**. |
| L38 | A backup is not of one instant | A missing feature |
| L39 | Parts of S3 are refused | Missing features, which are refused and never ignored |
| L40 | The image and the dashboard were not tried in Docker and Grafana | Still true, and no known bug |

## Contradictions

C1 to C4 compare the design with the brief, and stay.

| | The disagreement | What became of it |
|---|---|---|
| C5 | A dead server fails no request, but 11 failed | No system keeps a dead server's connections, so the promise now says that clients retry. Those 11 were downloads of replaced files: see C14. |
| C6 | A lost file fails at once, but a small one hung | The promise stands: [K6](a-lost-small-file.md). |
| C7 | Erasing is never late in silence, but could be | The promise stands: L31. |
| C8 | Lost control disks undo no config, but could | The promise now covers what has reached a server, since no system keeps what was only on lost disks. See L26. |
| C9 | Each call of the Go client takes effect once, but some were unreserved | The promise stands: L21. |
| C10 | No deleted file comes back, but a salvage can bring one | A slip. The limits now name the salvage. |
| C11 | A flood keeps others' p98 within 1.5 times, but their p99 rose up to 8.8 times | **Open.** In the model of a server that tests admission, 3,000 new clients raise it 41 times in the first second: `TestAFloodHarmsNoOtherBucketInItsFirstSecond`. No fix was tried. |
| C12 | Full disks serve reads, but a third of calls failed | The promise stands: [K20](bodies-sent-to-full-disks.md). |
| C13 | Forked workers were fixed, and were not | The promise stands: L22. |
| C14 | A moving download outlasts its file, but not if it breaks | One fault: [K50](a-download-and-a-listing-beside-a-dead-server.md). **Open** |
| C15 | One stalled server stalls no other, but plain clients wait on it | Only their calls to that server wait: L17. |
| C16 | No wait reaches 1 s through HAProxy | It holds for a read whose answer has not begun, if the next server answers at once. It is **open** for writes, small ones too, and for downloads that have begun: L17. |
| C17 | Every file has three copies, and is coded after an hour | A slip. The README now excepts small files and small clusters, and says that the third copy follows. |
| C18 | `none` outlives two zones, but the last writes are lost | Two faults, as L4. The table speaks of old files. |
| C19 | A replacement that is no larger always works, but not in parts | Both versions are stored until the Complete, so [no quota that is kept could take it](replacing-in-parts-under-a-quota.md). |
| C20 | A replaced process answers 503, or nothing | A slip in rule D1. It refuses every request. |
| C21 | A long copy gets an early 200, and a stuck one its own status | A slip, now mended: a copy is long if it is still moving after 2 s. |
| C22 | XFS is recommended, and refused | A slip, now mended: any file system that can punch holes will do. |
| C23 | Two grammars of durations | A slip, now mended: the page of commands links to that of settings. |
