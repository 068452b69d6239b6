# The whole config on every server, at 200,000 routes

**Problem.** Every server holds and syncs the whole config. It was not known whether that survives 1,000 servers and 200,000 routes, or
would have to give way to a design in which each server knows only its own routes.

The limits were sought with 300 servers as processes on 8-vCPU and 4-vCPU VMs (AMD EPYC), and then checked on 1,000 VMs. Buckets were made
with `baton bench --buckets 200000 --keys 1 --preload 0 --rate 10 --duration 1s`. "Before" is `deffa4e`, with 50 processes on each of six
8-vCPU VMs; "after" is `7bf04de`, with 5 on each of sixty 4-vCPU VMs. So the machines differ as well as the code. Each is one run.

| 300 servers | Before | After |
|---|---|---|
| Buckets created a second, by 64 clients | 1,600 | 5,800 |
| A control member's copy of the config | 32.8 MB, at about 190,000 routes | 4.8 MB |
| `baton status` | 0.30 s | 0.10 s |
| A plan for 50,000 routes reaches all | never: the VMs ran out of memory | 1.7 s |
| An idle server, share of a core | 1.8 to 2.5%, at 40,000 routes | 1.2 to 1.4%, at 200,000 and after the moves |

The VMs of the first run had 640 MB for each process, which would not have been enough for the second either. That row shows a mistake in the
set-up, and not a gain.

## What was changed

**Bytes.** Routes are very regular, and Zstandard at its fastest level takes a snapshot to a seventh. Changes and snapshots of 16 KiB or more
are compressed where they are encoded, so etcd, the archives, the network and the servers' disks all gain from one call. This replaced two plans that
were never built: cutting snapshots into pieces, and spreading changes down a tree of servers.

**Answers.** Each version cost the members one answer for each server. A server now rests 200 µs for each server in the fleet after a watch
that brought news, so the members give at most about 5,000 answers a second. A request that waits for a version ends the rest. A lone change is not delayed.

**Lockstep.** A server tried the members in turn after each empty watch. On 1,000 machines they fell into step, and during the creation of
buckets one member sent 100 MB/s while the other two sent 11 to 15. The next member is now drawn at random (`15bdd3b`, not measured again at that size).

**Snapshots.** All servers crossed the threshold for rewriting their snapshot at the same version, before they applied it. They now do so afterwards,
at thresholds that differ by up to a factor of two. A member encodes a snapshot once, however many ask for it, and a watch that times out
gets twice as long the next time. These three came from reading the code, not from a failure.

**Status** worked out quorums for every route. Routes that are complete on three sound owners now skip that. It is still one walk over all routes.

**The disk check** asked every server, so a restart of 1,000 would open a million TLS connections. Above 100 servers it asks the controller and the servers
that share a route. That narrows the check: a rollback is missed if only some unrelated coordinator saw the lost commits. The controller hears
each server's position four times a second, which bounds the gap while it is up. Relaying the question through the controller would have kept
the check whole, for a new message and a thousand more connections; it was not built.

## Idle servers

A server pinged each of its 20 peers every second, and scanned all their common routes whenever the peer's log had grown. But config changes and saved cursors
grow the log too, so saving cursors caused scans, which moved the cursors, which were saved. The answer to a ping now names the last change
to an *entry*. A pair of servers with no such change pings every 10 s, and a server that has one tells its peers with its next ping.

Cursors must still move, or the log would be trimmed past them after an hour and the next pull would read the route whole. They are refreshed every 10 minutes.

What is left is mostly waking up: timers and four reports a second.

## Was the design to be replaced?

No. On 1,000 one-core machines it met the goals in [the past runs](../runs/runs-on-many-machines.md#1000-servers). Its cost shows when a zone returns or everything restarts: every server applies the renewal of every route,
the members send 3.6 to 5.4 GB, and for a second or two 5 to 11% of the servers are too busy to report and count as down. That grows with
servers times routes.

## A load that was too skewed

The first load on 1,000 machines kept the default skew, 0.9. That sends 5% of 50,000 requests a second to one bucket of ten keys, whose owners had one core each, shared with the
tunnel that carried their traffic. It did not split, as `split-ops` is 5,000. Those servers fell silent, the clients failed over to others, which
waited for the same three, and one of those was found with 11,000 sockets open. About 4% of one generator's calls had failed when the run was ended, without a verdict. A boundary
ordered meanwhile stayed pending on 2 of its 5,000 routes. Admission control cannot help when the machine is saturated before the process sees a
request. The run was repeated with a skew of 0.5, and the limit is in the docs.
