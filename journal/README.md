# The journal

Each entry records one decision: the problem, the options with their numbers, and what went wrong. An entry describes the code as it was then.
The [manual](../README.md#documentation) describes it as it is now.

## Handovers and the record protocol

- [Why the look-back pull alone is not enough](why-the-pull-is-not-enough.md)
- [Two protocol choices, measured: consulting both windows, and renewing at every restart](waiting-and-renewing.md)
- [Renewals, vouches and clocks](renewals-and-vouches.md)
- [One scan mechanism, with digests first and cursors that survive restarts](scans-and-cursors.md)
- [Forgetting costs in proportion to garbage, and marks cost nothing](forgetting-in-proportion-to-garbage.md)
- [One cluster time](one-cluster-time.md)
- [An abandoned write must lose](abandoned-writes.md)
- [Conditional writes on a hot key](fair-conditional-writes.md)
- [Plain and conditional writers on one key](rounds-take-turns.md)
- [Conditional writers on slow disks](turns-on-slow-disks.md)
- [Conditional writes that lost their outcome with no stall](outcomes-lost-with-no-stall.md)
- [A full disk in a quorum](a-full-disk-in-a-quorum.md)

## Bytes and groups

- [Taking files' bytes off the routes](bytes-off-the-routes.md)
- [Placing and healing groups](placing-and-healing-groups.md)
- [Turning old copies into shards](erasure-coding.md)
- [Wide groups: the controller's part in coding](wide-groups.md)
- [Reading a blob that may be copies or shards](reading-coded-blobs.md)
- [Bounding the number of groups, and deleting them](how-many-groups.md)
- [How a holder learns what it lacks](comparing-pieces.md)
- [Freeing blobs: notes for the common case, and a sweep behind them](releasing-and-sweeping.md)
- [Sweeping a disk that comes back, and a simpler release](sweeping-again.md)
- [Every verdict on a blob in one file](one-file-of-verdicts.md)
- [No write is refused while garbage waits](garbage-and-room.md)
- [Finding lost files, and remembering them](finding-lost-files.md)
- [Fan-out or a chain, and how much to keep in a record](chain-and-inline-limit.md)
- [An upload reads, hashes and stages side by side](one-large-upload.md)

## Disks

- [The segments are the only write-ahead log](one-write-ahead-log.md)
- [A piece store that overwrites in place](pieces-in-place.md)
- [Free space that does not grow in memory](bounded-free-space.md)
- [Several disks as one room](one-room.md)
- [Noticing that an idle disk has lost its pieces](an-idle-disk.md)
- [A disk that is full in any way](full-in-any-way.md)
- [Compaction: space against rewriting](compaction.md)
- [Large chunks go through the page cache](page-cache-or-direct.md)
- [Telling a torn tail from rot](torn-tail-or-rot.md)
- [What counts as damage, and when a damaged store may go](damaged-stores.md)
- [A missing disk is a fault](a-missing-disk-is-a-fault.md)
- [Whose disk is this?](whose-disk-is-this.md)
- [Servers restored from backups](restored-from-backups.md)
- [Surplus connections, and a disk that says nothing](descriptors-and-frozen-disks.md)
- [Erasing a deleted file within a stated time](erasing.md)

## The control plane and placement

- [A control member never votes from its disk](control-plane-epochs.md)
- [The controller works in rounds](controller-rounds.md)
- [Plans are edited as steps](plans-as-steps.md)
- [Placement over copysets](placement.md)
- [Keeping to few triples as a cluster grows](few-triples.md)
- [A route needs room for its records](room-for-routes.md)
- [Rebalancing and splits](rebalancing.md)
- [Replacement and salvage](replacement-and-salvage.md)
- [The whole config on every server, at 200,000 routes](config-for-a-thousand-servers.md)

## Operating and upgrading

- [Redeploy: what makes a server safe to stop, and what a loan costs](redeploy-by-loans.md)
- [Redeploy: stopping a server that holds pieces](redeploy-and-groups.md)
- [Stopping](stopping.md)
- [The console](console.md)
- [What the console may call healthy](what-healthy-means.md)
- [Saying why a request was slow](logging-slow-requests.md)
- [Formats that can change](formats-that-can-change.md)
- [Leaving format 1](leaving-format-1.md)
- [A crash in Go's collector](a-crash-in-the-collector.md)
- [A crash in the race detector](a-crash-in-the-race-detector.md)

## S3, teams and the Go client

- [The S3 front end](s3-front-end.md)
- [Ignoring what S3 ignores](ignoring-what-s3-ignores.md)
- [Requests and answers with two meanings](requests-with-two-meanings.md)
- [Five answers that misled](answers-that-misled.md)
- [Multipart uploads: the parts stay records](multipart-uploads.md)
- [Listing: letting owners skip a folder](listing-folders.md)
- [Listing: one request for each server, and hidden tombstones](listing-past-routes-and-tombstones.md)
- [Deleting a bucket while the control plane stops](deleting-a-bucket.md)
- [Access keys](access-keys.md)
- [Named credentials, export and backups](named-credentials.md)
- [Rotating the secret](rotating-the-secret.md)
- [Quotas](quotas.md)
- [Claims: one winner for the last of a quota](claims-on-a-quota.md)
- [The routing client](routing-client.md)
- [Failing over conditional writes, copies and parts](failing-over-every-write.md)
- [A module for the client](a-module-for-the-client.md)

## Speed and overload

- [Framed TLS between processes](rpc-transport.md)
- [Where a small request's CPU goes, and three cheap things to try](cheap-cpu-gains.md)
- [What a request's CPU goes to: three caches kept, one shortcut dropped](caches-and-wake-ups.md)
- [What an operation on 300 KB costs, against what it must](what-an-operation-costs.md)
- [Getting the handover out of the tail](the-tail-of-a-storm.md)
- [Pacing background copies by the waits that requests see](pacing-background-copies.md)
- [Repair under load: bound what is under way, and watch no waits](repair-under-load.md)
- [A sick server that clients are using](a-sick-server-that-clients-use.md)
- [Shedding load when a refusal is not cheap](shedding-load.md)
- [One control of load, which sees the disks](one-control-of-load.md)
- [An overload that fed itself](resending-to-a-full-disk.md)
- [Slow clients wait on disk, and one figure sizes the memory](slow-clients-and-memory.md)
- [What 60 servers and 100 million records showed](sixty-servers.md)
- [Splitting by what the owners can carry](splitting-by-strain.md)
- [300 KB files on 60 and 190 servers](lanternlys-whole-load.md)
- [What an idle server spends](an-idle-server.md)

## Testing

- [Testing on a fleet that has been lived in](a-lived-in-fleet.md)
- [Protocol code blocks, on a runtime that it is given](blocking-code-on-a-simulated-runtime.md)
- [Steering the simulation](steering-the-simulation.md)
- [Mutants that seeds do not catch](scripts-for-rare-states.md)
- [Redeploys and resumed downloads in the simulator](simulating-redeploys.md)
- [What the simulator found](what-the-simulator-found.md)
- [Checking histories with hot keys](history-checker.md)
- [A load generator that checks every answer and stays cheap](load-generator.md)
- [Faults on real processes](fault-tests.md)
- [Power cuts, lost disks and real clocks on separate machines](separate-machines.md)

## Reading and arranging the code

- [What a close reading found after thousands of clean seeds](what-reading-found.md)
- [Reading the store and its checkers](reading-the-store.md)
- [What a close reading of the control plane and the client found](reading-the-control-plane.md)
- [What the code assumes of etcd, Pebble and net/http](assumptions-about-libraries.md)
- [Laying out the code](laying-out-the-code.md)
- [Making the paths plain](making-the-paths-plain.md)
- [Arranging the manual by reader](arranging-the-manual.md)

## Past runs

- [The baseline](baseline.md)
- [Past runs: whole clusters on one machine](runs-on-one-machine.md)
- [Past runs: 60 and 1,000 machines](runs-on-many-machines.md)
- [Past runs: single parts](runs-of-single-parts.md)
- [Past runs: soaks, power cuts and other checkers](runs-of-the-checks.md)
