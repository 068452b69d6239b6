# Decisions

Why each part is as it is: the problem, the options with their numbers, and the choice.

## Handovers and the record protocol

- [Why the look-back pull alone is not enough](why-the-pull-is-not-enough.md)
- [Two protocol choices, measured: consulting both windows, and renewing at every restart](waiting-and-renewing.md)
- [No file's order rests on a date](late-writes-without-dates.md)
- [One place for each write](one-place-for-each-write.md)
- [A trail that proved too much](a-trail-that-proved-too-much.md)
- [A conditional write in two round trips](a-conditional-write-in-two-trips.md)
- [Versions](versions.md)
- [A write's decisions are one pure function](a-writes-decisions-as-one-function.md)
- [Other keys' writes shared a file's second](a-second-shared-with-other-keys.md)
- [An upload's state has a type, and Complete takes the sending that it names](an-uploads-state-and-its-parts.md)
- [Renewals, vouches and clocks](renewals-and-vouches.md)
- [One scan mechanism, with digests first and cursors that survive restarts](scans-and-cursors.md)
- [Background work takes idle cores, and records are copied in runs](background-work-on-idle-cores.md)
- [Moving millions of records](moving-millions-of-records.md)
- [Work that grew with what is stored: markers, expiry, absences and redeploys](work-that-grew-with-the-store.md)
- [Repair's cost follows the changes](repair-follows-the-changes.md)
- [Forgetting costs in proportion to garbage, and marks cost nothing](forgetting-in-proportion-to-garbage.md)
- [One cluster time](one-cluster-time.md)
- [An abandoned write must lose](abandoned-writes.md)
- [Conditional writes on a hot key](fair-conditional-writes.md)
- [Plain and conditional writers on one key](rounds-take-turns.md)
- [Conditional writers on slow disks](turns-on-slow-disks.md)
- [Conditional writes that lost their outcome with no stall](outcomes-lost-with-no-stall.md)
- [A write in doubt when its bucket goes](a-doubt-outlasts-its-bucket.md)
- [A full disk in a quorum](a-full-disk-in-a-quorum.md)
- [A lone damaged write stopped its route](a-lone-damaged-write.md)
- [Stand-ins: serving through a second fault](stand-ins.md)
- [Resuming after a power cut that one server does not survive](resuming-after-a-power-cut.md)
- [A change feed from the logs that exist](a-change-feed.md)
- [A site's role, and how its teams are copied](roles-and-teams-of-a-standby.md)
- [Copying one key to a standby](copying-one-key-to-a-standby.md)
- [The workers of a standby](the-workers-of-a-standby.md)
- [Versions at a standby, and two sites in the simulator](versions-at-a-standby.md)
- [Proving a standby: a judge of its lag, and its goals over an 80 ms link](proving-a-standby.md)
- [Kinds of message, one meaning for a word, and generated code that merges](kinds-names-and-generated-code.md)

## Bytes and groups

- [Taking files' bytes off the routes](bytes-off-the-routes.md)
- [A redeploy behind a whole repair](a-redeploy-behind-a-repair.md)
- [Who waits for garbage on full disks](who-waits-for-garbage.md)
- [Cuts that a start overlooked](cuts-that-a-start-overlooked.md)
- [A boot that died unheard](a-boot-that-died-unheard.md)
- [Three seeds beyond those of CI](three-seeds-beyond-ci.md)
- [Four failures on a crowded machine](four-failures-on-a-crowded-machine.md)
- [Four mutants that got away](four-mutants-that-got-away.md)
- [Four bugs that had no test](four-bugs-that-had-no-test.md)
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

- [Encryption at rest](encryption-at-rest.md)
- [A review of the keys and nonces, and what a cluster may claim](encryption-review.md)
- [The segments are the only write-ahead log](one-write-ahead-log.md)
- [A piece store that overwrites in place](pieces-in-place.md)
- [Free space that does not grow in memory](bounded-free-space.md)
- [Several disks as one room](one-room.md)
- [Noticing that an idle disk has lost its pieces](an-idle-disk.md)
- [A disk that is full in any way](full-in-any-way.md)
- [Compaction: space against rewriting](compaction.md)
- [Large chunks go through the page cache](page-cache-or-direct.md)
- [Only reads that miss pass the page cache by](cold-reads-and-the-page-cache.md)
- [No work twice in the stores](no-work-twice-in-the-stores.md)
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
- [The config rests on most servers](the-config-rests-on-most-servers.md)
- [A drain that ended twice, and an order that failed and took effect](drained-and-frozen.md)
- [What a version of the config costs the fleet (open)](what-a-version-costs-the-fleet.md)
- [Any member passes a call on](any-member-passes-a-call-on.md)
- [Ready means ready](ready-means-ready.md)
- [An owner that cannot boot](an-owner-that-cannot-boot.md)
- [A revocation says who has confirmed it](who-has-confirmed-a-revocation.md)

## Operating and upgrading

- [Redeploy: what makes a server safe to stop, and what a loan costs](redeploy-by-loans.md)
- [Redeploy: stopping a server that holds pieces](redeploy-and-groups.md)
- [Stopping](stopping.md)
- [Moving in is exact, or fails](moving-in-exactly.md)
- [HAProxy 3.2, so that no upload ends in a broken pipe](haproxy-3.md)
- [A backup that only adds](a-backup-that-only-adds.md)
- [Whose files are these? Two guesses that reviews found](whose-files-are-these.md)
- [The cost of a copied file](the-cost-of-a-copied-file.md)
- [The console](console.md)
- [What the console may call healthy](what-healthy-means.md)
- [What the console got wrong](what-the-console-got-wrong.md)
- [Saying why a request was slow](logging-slow-requests.md)
- [Formats that can change](formats-that-can-change.md)
- [Leaving format 1](leaving-format-1.md)
- [Running beside one release, and opening the data of all](one-release-back.md)
- [A piece of the config in one place](config-in-one-place.md)
- [One rule for hosts, without an outage at the upgrade](one-rule-for-hosts.md)
- [A crash in Go's collector](a-crash-in-the-collector.md)
- [A crash in the race detector](a-crash-in-the-race-detector.md)
- [Tests that were changed after they had failed](tests-that-were-changed.md)

## S3, teams and the Go client

- [The access log](access-log.md)
- [Keys with a prefix and an expiry](narrow-keys.md)
- [Tags and public files](tags-and-public-files.md)
- [Trying to get past a prefix, an expiry and a public prefix](trying-the-guards.md)
- [The outcome of a versioned write](a-longer-lineage-for-versions.md)
- [A review of outcomes by rows, and of turns at a boundary](a-review-of-outcomes-and-turns.md)
- [The S3 front end](s3-front-end.md)
- [The front end's packages](the-front-ends-packages.md)
- [The version of a long copy](the-version-of-a-long-copy.md)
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
- [The rule of quotas: durable holds and proven counts](the-rule-of-quotas.md)
- [Splitting `server/object`](splitting-server-object.md)
- [The routing client](routing-client.md)
- [Failing over conditional writes, copies and parts](failing-over-every-write.md)
- [A module for the client](a-module-for-the-client.md)
- [A gateway for stock clients](a-gateway-for-stock-clients.md)
- [A gateway that pauses in mid-body](a-pause-in-mid-body.md)
- [What a gateway costs](what-a-gateway-costs.md)
- [The longest waits behind a gateway](the-longest-waits-behind-a-gateway.md)

## Speed and overload

- [Queues behind the front door](queues-behind-the-front-door.md)
- [Framed TLS between processes](rpc-transport.md)
- [Connections that follow use, and outlast an overload](connections-that-follow-use.md)
- [An overload must not feed itself](an-overload-must-not-feed-itself.md)
- [Sealing a frame once, and why it was removed](sealed-frames.md)
- [Threads that follow the load](threads-that-follow-the-load.md)
- [A slow monitor thread](a-slow-monitor-thread.md)
- [Memory and CPU against 0.4.0, and what is left](what-is-left-of-the-hot-path.md)
- [What a call between servers costs, and what did not lower it](what-a-call-costs.md)
- [Where a small request's CPU goes, and three cheap things to try](cheap-cpu-gains.md)
- [What a request's CPU goes to: three caches kept, one shortcut dropped](caches-and-wake-ups.md)
- [What an operation on 300 KB costs, against what it must](what-an-operation-costs.md)
- [Every payload has an owner](every-payload-has-an-owner.md)
- [Getting the handover out of the tail](the-tail-of-a-storm.md)
- [Pacing background copies by the waits that requests see](pacing-background-copies.md)
- [Why coding stalled](why-coding-stalled.md)
- [One way to repair, and batches for repair and coding](one-way-to-repair.md)
- [A member that answers, and is of little use](a-member-that-is-of-little-use.md)
- [The slow sweep kept in step with the renewals](a-sweep-in-step-with-renewals.md)
- [Repair fills the round trip, and the sweep takes a week](repair-fills-the-round-trip.md)
- [Repair under load: bound what is under way, and watch no waits](repair-under-load.md)
- [A sick server that clients are using](a-sick-server-that-clients-use.md)
- [A server steps aside](a-server-steps-aside.md)
- [The tail of a calm cluster](a-calm-tail.md)
- [Shedding load when a refusal is not cheap](shedding-load.md)
- [One control of load, which sees the disks](one-control-of-load.md)
- [Refusals for the longest queue](refusals-for-the-longest-queue.md)
- [Five failures of load and scale, in small](five-failures-in-small.md)
- [A busy bucket that moved was taken for a flood](a-busy-bucket-that-moved.md)
- [Nine faults at 70% of capacity](nine-faults-at-seventy-percent.md)
- [An overload that fed itself](resending-to-a-full-disk.md)
- [Slow clients wait on disk, and one figure sizes the memory](slow-clients-and-memory.md)
- [What 60 servers and 100 million records showed](sixty-servers.md)
- [Splitting by what the owners can carry](splitting-by-strain.md)
- [300 KB files on 60 and 190 servers](lanternlys-whole-load.md)
- [What an idle server spends](an-idle-server.md)

## Testing

- [Testing on a fleet that has been lived in](a-lived-in-fleet.md)
- [A pause that had not begun, and a clock that it put back](a-pause-that-had-not-begun.md)
- [Protocol code blocks, on a runtime that it is given](blocking-code-on-a-simulated-runtime.md)
- [Steering the simulation](steering-the-simulation.md)
- [Mutants that seeds do not catch](scripts-for-rare-states.md)
- [Redeploys and resumed downloads in the simulator](simulating-redeploys.md)
- [What the simulator found](what-the-simulator-found.md)
- [Checking histories with hot keys](history-checker.md)
- [A load generator that checks every answer and stays cheap](load-generator.md)
- [Faults on real processes](fault-tests.md)
- [CI in half an hour](ci-in-half-an-hour.md)
- [All mutants in one program](mutants-in-one-program.md)
- [Seeds in processes of their own](seeds-in-processes.md)
- [Tests that could fail by chance](failures-by-chance.md)

## Reading and arranging the code

- [What a close reading found after thousands of clean seeds](what-reading-found.md)
- [Reading the store and its checkers](reading-the-store.md)
- [What a close reading of the control plane and the client found](reading-the-control-plane.md)
- [What the code assumes of etcd, Pebble and net/http](assumptions-about-libraries.md)
- [Laying out the code](laying-out-the-code.md)
- [Making the paths plain](making-the-paths-plain.md)
- [Arranging the manual by reader](arranging-the-manual.md)
- [What each release changed](what-each-release-changed.md)
- [Carrying out the manual as a new operator](carrying-out-the-manual.md)

## Format 7

- [Coding across blobs](coding-across-blobs.md)
- [Small blobs keep their copies](small-blobs-keep-their-copies.md)
- [Shared syncs, a slower scrubber, and what is left of a call's CPU](syncs-scrubbing-and-what-is-left.md)
- [What is left of a call's CPU](what-is-left-of-a-calls-cpu.md)
- [Two ways to take bytes past the coordinator that lost](a-diskless-coordinator-and-receipts.md)
- [A writer keeps a copy itself](a-writer-keeps-a-copy.md)
- [A gateway's reads share connections](shared-connections.md)
- [A gateway reads from the holders](direct-reads.md)
- [Gateways push uploads to their holders](pushes.md)
- [A gateway that falls behind](a-gateway-that-falls-behind.md)
- [A gateway whose own link stalls](a-gateway-whose-link-stalls.md)
- [A gateway fetches a blob while its record is confirmed](early-passes.md)
- [Refused events, and the mirror after the cutover](refused-events-and-the-cutover.md)
- [A bound on a versioned key's line](a-bound-on-a-keys-line.md)
- [Talking only to the last release](talking-only-to-the-last-release.md)
- [Keeping zones apart](keeping-zones-apart.md)
- [Pushes under overload, and two other slow recoveries](pushes-under-overload.md)
- [A door that goes by the load, and by the others' waits](a-door-that-goes-by-the-load.md)
- [A door that follows the cores](a-door-that-follows-the-cores.md)
- [How long a blob has two copies](how-long-a-blob-has-two-copies.md)
- [Seeing why a call is slow](seeing-why-a-call-is-slow.md)
- [Messages that serve no call](messages-that-serve-no-call.md)
- [Sessions that are stored nowhere](sessions.md)
- [Limits and meters](limits-and-meters.md)
- [Many writes in one round](many-writes-in-one-round.md)
- [Object lock](object-lock.md)
