// Package sim runs a whole cluster of the production servers, stores and controllers in a simulated world,
// under faults drawn from a seed, and checks every promise. doc.go describes the faults and the checks.
//
// # Suites
//
// A seed takes about 0.4 s of one core. Besides TestSeeds, each of these suites takes -seeds N. The test that is named
// last traces one seed, with -seed N.
//
//   - TestTeams: Access keys, revocations and quotas. TestTraceTeams.
//   - TestFullDisks: A full disk and one more fault. TestTraceFull.
//   - TestRedeploys: Redeploys that fail, are interrupted and resume. TestTraceRedeploy.
//   - TestStandIns: Outages that get stand-ins. Its drill takes out a server or a zone, and one more server once
//     the stand-ins are in place. No request may then take over 5 s. TestTraceStandIns.
//   - TestErasing: An erase-within of seconds, and long loans. TestTraceErasing.
//   - TestDownloads: Slow downloads of files that are replaced. TestTraceDownloads.
//   - TestPasses: A gateway that reads by passes, and pauses, dies, repeats itself and lies. TestTracePasses.
//   - TestPushes: A gateway that pushes uploads, and pauses, dies, repeats itself and lies. TestTracePushes.
//   - TestDisks: Disks that are late, missing, emptied, cut short or rolled back, and salvages while they are late.
//     TestTraceDisks.
//   - TestCoding: A code-after of seconds, coders that are raced, and in the end m holders that lose all their pieces.
//     TestTraceCoding.
//   - TestRetiring: The same, while further disks are drained and replaced. TestTraceRetiring.
//   - TestVersions: TestSeeds, TestStandIns, TestCoding and TestDisks, with versioning and lifecycle rules.
//     TestTraceVersions.
//   - TestBulkDeletes: TestSeeds and TestVersions, with deletes of several keys that share messages. TestTraceBulkDeletes.
//   - TestRiders: TestVersions, with crowds of saves that share rounds. TestTraceRiders.
//   - TestLocks: TestVersions, with clients that lock the versions which others remove. TestTraceLocks.
//   - TestFeed: TestSeeds, TestStandIns, TestRedeploys and TestVersions, with a consumer of the change feed.
//     TestTraceFeed.
//   - TestStandby: Two clusters, with workers that pause, resyncs, switches and forced promotions. No disk is lost, and no
//     file has parts. TestTraceStandby.
//   - TestLivedIn: A fleet that is 75% full and has doubled, with three unequal disks in each server. TestTraceLivedIn.
//
// In every suite, half of the seeds have a cache of blobs, and at least 8% code them (profile.varied).
//
// # A run
//
// A seed draws 5 to 7 servers with one to three disks each, a few keys, and its own mix of requests, orders and faults.
// Faults hit the network, processes, clocks, disks and the control plane. A run has three phases:
//
//   - Storm: Any number of faults strike at once. Only safety must hold.
//   - One fault stays: One server stays dead, paused, cut off or stalled. Every key is served within 15 s, and then no
//     request takes over 5 s.
//   - Recovery: Every fault ends. Each file has its copies or shards, and no server keeps anything else.
//
// One seed in 8 has a drill in place of the first two: one fault strikes a healthy cluster. Even draws almost never reach
// the states that the rules exist for, so bias.go steers each storm. TestSeeds fails if its batch misses one of the states
// in reach.go.
//
// Only one server at a time may have lost data, while any number may have late disks or be given up. Once a seed has
// salvaged a group, or done without a member beside a rollback or rot that nobody has seen, no disk is destroyed and files
// may be called lost, but all must be back at the end.
//
// # Checks
//
// A failure names its check.
//
//   - history: Each key is linearizable, and its bytes are right.
//   - synced: At each acknowledgement, two disks have the record and the bytes, with all unsynced data dropped.
//   - value, bytes: With any one more server destroyed, no quorum gives less than was acknowledged, or a record whose
//     bytes are gone.
//   - floor, fence: The floor's owners agree on all before it, and no server takes anything from a window that it has
//     fenced.
//   - uploads, abandoned: An upload has every acknowledged part, and a write whose client has gone undoes nothing.
//   - locks: No version is removed, or read without its lock, unless a client may have lifted that.
//   - versions: Each answer about versions fits the chain of decided heads at some instant of its call.
//   - feed: What a consumer has of each key was its value at some instant since the key's resolved time.
//   - standby: A standby serves no client, has each write from before its resolved time, and in the end shows the same
//     versions as its source.
//   - identity: A server that is given a wrong name or a stranger's disk refuses before it opens any.
//   - restart: An intact disk opens with all that it showed, and a lost one fails the disk check.
//   - drained, stopped: Nothing needs a server that a drain or a redeploy has cleared.
//   - access, usage, quota: Rights, passes and quotas hold.
//   - verdict: No read, and none of the audits that run during the storm, calls a file lost.
//   - stuck, untidy: The limits of the phases hold.
//   - leaked: Every buffer has been released in the end. One that is used after its release causes a panic.
//
// The simulator cannot see races between two steps with no blocking call between them. Only scripts salvage a route. Other
// packages' tests can use its runtime and network, in internal/check/world.
//
// # Reading a trace
//
//	1.779193      s5 -> s3  commit r2 w2 floor 1 a/2 <tombstone v1.3.ed67.14 stamp 2>  RESET
//	1.917368      s2 => s4  query r2 w4 floor 1 a/2: below the mark
//	2.147632  config 30: r2 (bucket 2) settled 4, all pulled 4: w4[3 2 4]@25 w5[6 5 4]@30; the last starts in -53ms
//
// The first column is fake seconds. -> is a request, and => an answer. w4[3 2 4]@25 is window 4, owned by s3, s2 and s4
// and fixed by config 25. A version is window, counter, write and attempt. Start by searching for the key in the failure.
// SIM_TRACE=1 traces a scripted test.
package sim
