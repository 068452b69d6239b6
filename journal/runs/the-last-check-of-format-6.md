# The last check of format 6: the record and the cost

A model that wrote none of the product ran this check on `221e0e35`. The recorder and its checker are model-written too, in Python, and share no code with Baton but the Go client that they test.

**Result.** Ten runs made 695,749 calls under 266 faults, and lost no acknowledged write. Eight passed and **two failed**: one on a wrong answer that was not known, and one on a known issue. No run was repeated, and the checker was not changed.

## The runs

Each ran once, four at a time, on 12 vCPUs of a VM with 32. Other tests shared those vCPUs, and the VM's load was 53 to 168, so the runs say nothing about speed. The set's seed was 73.
A second counts as overloaded if a canary waited 250 ms, or the run's cores were over 95% busy.

| Run | Calls | Faults | Overloaded seconds | Result |
|---|---|---|---|---|
| Any fault | 99,049 | 28 | 1 of 278 | Passed |
| What a gateway hides, on four servers | 76,031 | 15 | 0 of 205 | Passed |
| Further faults beside stand-ins, on nine | 61,386 | 24 | 1 of 251 | **Failed:** one PUT got 500, a known issue |
| Faults of 68 s and more | 167,853 | 16 | 0 of 604 | Passed |
| The Go client, TLS, presigned URLs and forms | 76,946 | 35 | 0 of 246 | Passed |
| Hot keys, floors each second, changes of versioning, events | 62,143 | 23 | 0 of 179 | **Failed:** one key's calls have no order |
| Overlapping faults, where only safety is promised | 48,068 | 54 | 7 of 180 | Passed |
| Lifecycle rules, rewind and events | 49,959 | 23 | 0 of 237 | Passed |
| A standby, with eight switches | 40,331 | 36 | 53 of 217 | Passed |
| A standby, with two switches and a promotion | 13,983 | 12 | 0 of 81 | Passed |

The checks saw 58,939 events, 1,370 expiries, 1,013 pruned versions and 88 rewinds. Of the rewinds, 23 exited with 1, and the checker found no key wrong after any. After the promotion it checked 1,637 keys and versions.

**The checker can fail.** It caught all 73 answers that were forged into these records.

### A removal of the null version can remove nothing

Versioning is suspended, and the null version is A. A `DELETE ?versionId=null` through a gateway overlaps a PUT of B with `If-Match` on A. Both succeed, and B stays. With the removal first the PUT should get 412, and with the PUT first B should be gone. It takes no fault.

The cause, by reading, is in `RemoveVersion`. A gateway's removal has a reservation, and succeeds with no effect if the null version is from after that, as if it had come just before the save. That is right for a plain save, but not for one whose condition saw A.
A script races the two calls for 12 s, on four servers. It did not try the Go client or DeleteObjects.

| Program | The removal | Both won, and B stayed |
|---|---|---|
| `221e0e35` | Through a gateway | 740 of 1,304, and 725 of 1,278 |
| `221e0e35` | The same, with no older version beneath | 590 of 1,363 |
| `221e0e35` | Through a gateway, before or after the PUT | 0 of 1,380 |
| `221e0e35` | To a server | 0 of 1,206 |
| `12b2ab5b` | Through a gateway | 683 of 1,250 |
| `221e0e35` | To a server, with the PUT begun first | 0 of 1,766, and 0 of 1,967 with no older version |
| `12b2ab5b` | The same | 1,069 of 2,043 |

So the bug is old, and this release has mended it only for calls that go straight to a server.

### A quota's refusal became a 500

A PUT to a full bucket went through a gateway while one server was paused. Its last attempt got 403, and the client got 500 after 2 s. That is the known issue of `TestAQuotasRefusalReachesAStockClientThoughAServerHasDied`.

### What the checker noted and allowed

- Under one server's fault, six more calls through a gateway failed: two writes beside a change of versioning, one under the client's own reservation, two Completes that overlapped an equal one, and a change of tags. Under several faults at once, many failed.
- With no fault, the repeat of a reserved delete got 500, since versioning had been suspended after its first attempt. The manual names such a 500 for the enabling of versioning, and the server's log says "enabled" here too.
- A download of 9 MiB broke off, as its file was replaced and a server lost its disk. That fits a known issue.
- With two of four servers down, routes stayed exposed, as no server was left to stand in.
- Three servers exited on failing disks, and a control member on a full one, which is a known issue.
- Two redeploys timed out among faults, and one switch was refused since the standby had no whole copy yet. The checker does not judge orders that fail.
- The longest refusal was 26.5 s, under overlapping faults. In the other runs it was 16.6 s.

## What the checker covers

| Covered | Not covered |
|---|---|
| A linear order of each key's reads, listings, conditions, tags, copies, Completes and reservations; buckets that come and go | The 412 of a copy with two conditions; the tags of null versions |
| Refused writes store nothing, and abandoned ones undo no later write | Abandoned writes of over 1 MiB, or that a cut held back |
| Bytes, ranges, ETags and dates; each write is one version, and none is lost or returns | The number and place of copies, erasing, encryption, memory, metrics and logs' contents |
| Quotas, usage and revoked keys | Other rights of keys, buckets' settings and public files |
| The bounds of 60 s and 30 s; calls that fail or wait through a gateway; panics and exits | Waits under 3 s, speed and fairness; a cut between client and gateway |
| The Go client, TLS, presigned URLs, forms and chunks with a trailer, also spoilt ones | Stock SDKs and proxies, signature version 2, signed chunks, renewal of certificates; the Go client's presigner and bodies over 9 MiB |
| Lifecycle rules that race saves or are withdrawn; rewind | Rules by date, for markers or for uploads, or under wrong clocks; rewind with null versions, or killed half-way |
| Events: the last change has one, none is made up, and sequencers follow the writes | Events for narrow keys, for buckets that come and go or have rules, and of deletes around a switch |
| Switches under faults at both sites, and a promotion | `rejoin`, `accept`, a whole site's power cut or rollback, and a poor link between sites |
| | Rot, salvage, backups, the mirror and upgrades |

## What the fixes cost together

`12b2ab5b` and `221e0e35` ran in turns, three times each, on a 32-vCPU AMD EPYC VM that ran nothing else. Its host had other tenants: in runs of 70 s the vCPUs waited for 54, 19 and 88 s with `12b2ab5b`, and for 37, 13 and 12 s with `221e0e35`. Nothing was tuned.

    go build -tags inject -o . ./cmd/baton ./cmd/baton-lab
    BATON_CACHE=64MiB ./baton demo --gateways 2 --servers 12 --keys 1 --size 300KB --tail 1 --puts 0.22 --rate 3000 --set grace=2s --set code-after=5s --fault pause
    cmd/baton-lab/cpu-cost mix ./baton --seconds 10

| Each run | `12b2ab5b` | `221e0e35` |
|---|---|---|
| The main job's p99.9 around the move, ms | 178, 112, 130 | 88, 92, 100 |
| Its longest wait, ms | 284, 224, 184 | 167, 193, 189 |
| Its failed calls and retries | 0 | 0 |
| Its servers' CPU for each call, µs | 4,575, 4,314, 4,552 | 4,561, 4,475, 4,535 |
| Its gateways' CPU for each call, µs | 633, 619, 648 | **689, 674, 676** |
| Its largest server's memory, MiB | 443, 463, 439 | 451, 457, 454 |
| Servers' CPU for each call, flat out, µs | 1,550, 1,426, 1,415 | 1,412, 1,392, 1,411 |
| Memory, flat out, MiB | 220, 228, 237 | **239, 257, 244** |

**Gateways take about 7% more CPU for each call,** and the memory flat out is about 7% higher. In both rows every run of `221e0e35` is above every run of `12b2ab5b`. The causes were not traced.
The servers' CPU shows no cost. The lower p99.9 is no proven gain, since the host held up `12b2ab5b` more. No bucket had versions or a quota.

## What changed afterwards

The product differs from `221e0e35` in two places, and this check was not repeated whole: one line gives [room to write-backs](two-checks-that-fail-on-other-seeds.md), and a statement that the check of style had named has a line of its own. [A fix of the removal of null](../bugs/a-removal-of-null-and-a-swap-both-won.md) was undone.

The testers of those changes ran 49 of the scripts again, on a crowded machine. `disks/03` and `gateway/05` each failed once and then passed, and `gateway/05` failed on `221e0e35` too. `versions/16` ran out of time once.
