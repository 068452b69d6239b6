# Tests that could fail by chance

**Problem.** CI had [failed on tests that depend on timing](tests-that-were-changed.md). A reading of the tests found more of the kind. No such failure was reproduced.

| Test | What it rested on | Now |
|---|---|---|
| The storms | The kill and the second move had a timer each, and the first move had to be incomplete at the second | The second move waits for the fault. No route that moves to the victim completes without it. The times and checks are the same |
| `TestAnOldFleet` | A rebalance had to outlast the call that asked after it | The slow server's disk is frozen from before the order until the redeploy has begun. The check is made then, which is later |
| `TestAFixedWindowOpensWithTheWholeControlPlaneDown` | Every server heard of a config within 200 ms | It waits until each has that config |
| `TestADownloadFromAServerThatSeemsSilentEndsWhole`, `TestADownloadThatOnlyASilentServerCanEndFailsInTime`, `TestNoHedgesHoldsForServersThatLookUnhealthy`, `TestAPausedServerIsAvoidedUntilItWakes` | A probe happened during a sleep | They run in fake time, with the same pauses and checks |
| The simulator's suites, with `-all` | Their usual seeds reached every rare state. One state of `TestCoding` comes in 9 of 300 seeds, so 60 miss it after one reshuffle in six | A suite that has missed a state runs further seeds, up to five times as many. It must still reach every state, and every seed must pass. With `-seeds` it runs just those |
| The ledger's tests | Up to 32 clusters of etcd ran at once, under the race detector | One runs for every two cores |
| The tests on sockets, under `go test ./...` | They ran beside the simulator's and the controller's | Those two packages have the lowest priority |

**Fake time made one test weaker.** Five faults were put into the Go client to check the four tests. A client that waited 20 minutes for a silent server, in place of 30 s, passed.
In real time `go test` would have timed out, and that had been the test's only limit. It now has one of its own, and each of the five faults fails its test.

**Stalls.** A test on processes that fails now logs the longest delay of a timer and of a sync, and the kernel's pressure figures. In [a trial with 14 clusters](ci-in-half-an-hour.md#sharing-the-machine) that showed syncs of 0.7 s.

**Left as they are.**

- The matrix's holder cases must order their moves within 17 s. Choosing the victim before the order would lose the certainty that it holds a blob, and a stall of that length breaks the limit of 5 s anyway.
- The tests of `s3` and `connlimit` with short idle limits use real sockets, and several depend on the kernel's buffers. They are only kept apart from heavy work.
- Every test in which no call may fail still needs a machine that does not stall for seconds. That is the promise that it checks.

## Tests that the new rules changed

The first two whole runs failed five tests that set up a state which the new rules end on purpose. Each keeps its checks.

| Test | Why it failed | Now |
|---|---|---|
| `TestClientsLearnTheOutcomeOfAStuckCopy`, `TestTheLogNamesTheServersThatHeldARequestUp` | They hold a call by pausing two owners, which is now refused promptly | The control plane is down, so nobody is known to be down |
| `TestTheControlPlaneStopsDuringADeleteBucket` | It closed a bucket while two of three servers were paused, and the config now needs half | Two owners of six servers are paused |
| `TestABrowserUsesPresignedURLs` | It revokes a key beside a dead server, which now exits with 2 | It expects that server to be named |
| `TestCommandsSayWhatTheyWaitForAndFinishedPlansSaySo` | A redeploy now begins with the dead server's zone, so it waited at once only if placement had chosen the lone server of a zone | That server is the one that dies |

Three tests of HAProxy beside a frozen server had lost their limits of 2 and 5 s, in favour of a test that reads the configured waits. A review found that weaker, so they have their limits again.

## The linter and npm

`lint` failed once with `open test/clients/node_modules/bowser: no such file or directory`. It runs beside `tools`, whose `npm ci` rewrites that folder while `./...` walks it. `go.mod` and `gofmt`'s list now leave the folder out.

## The fault matrix on a crowded machine

Six cases of the matrix failed within eleven seconds when other work took the load to 280. In the two that were read, plain buckets waited up to 1 s, and a busy versioned key 5 to 13 s.
Such a key takes one save at a time, in two round trips, so slow trips let its queue grow. That is a known issue of the product, and no test was changed.

## A pause that had not begun

`TestAGatewayThatPausesInMidBodyUndoesNoConditionalWrite` got 200 for the PUT that should be refused. With 30 copies at once, 28 of 720 runs failed so, and in none was the later save undone.

**Wrong guess:** the body's end was stuck in the client's socket. Its queue was empty in all twelve failures that were probed.

`Pause` only sends the signal, so a gateway could pass the end on before it stopped, and the PUT rightly succeeded. Both tests of a paused gateway now wait until each of its threads has stopped, and assert what they did before. None of 360 runs then failed.
Another test then failed CI by the same race, so [the wait is now in `Pause` itself](a-pause-that-had-not-begun.md).

## A load that could not open a connection

`TestOneDiskIsFilledFromOutside` once found a key with no answer for 6.1 s, after the disk had room again. No server had logged a slow request, and no timer had stalled.
The calls had outlasted their own deadline of 2 s, and all went on at one instant. So did eight writers of another test, on another cluster. The tests' own process had been held in a system call.

**The likely cause** is the growth of its table of descriptors: at each doubling, every new connection waits for an RCU grace period. A probe beside CI measured 33 ms for that, and 50 at worst, so the 6 s were not reproduced.
The tests now grow the table before they begin. No limit has changed. Servers have the same wait at each doubling of their connections, and that has not been measured or changed.

## A whole disk that was blamed for an earlier loss

Seed 3388 of `TestSeeds` said that the controller had vouched for a disk that had gone back, at e1ff9f8b. The server had got an empty disk, booted as lost, and was killed before it sent any request. It then got a backup of the new disk, which had all that it had shown.
The simulator compared that backup with the last position that the server had sent, which was from its first disk. It now starts from the boot's position once a loss that took that position is registered. The first version did so after every restore, and a second reader showed that it could hide a later rollback.

**Wrong guess:** the position was one that an interim owner had sent after the restore.

## A hunt with hedges and stalls

Three runs of CI in a row each failed one or two of 740 tests on processes, a different one each time. So the tests that are new since 0.6.0 were read, and those with no checked load were run under four conditions, on a crowded machine.

| Condition | Tests | Failed |
|---|---|---|
| Every call is hedged within 2.4 ms | The new ones, and about 30 with a gateway or the Go client | One, which counts the servers' bytes and so must |
| Every download moves to a second server | Those of downloads, limits and meters | One |
| Every process stops for 2.6 s, about every 8 s | The new ones, and 251 short ones | Ten, five of them for one cause |
| The test and two in five of its processes stop for 0.4 s, about every 1.4 s | The same, and 29 longer ones | Five |

| Test | What it rested on | Now |
|---|---|---|
| Any that calls `locate`, `usage`, `top` or `trace` | A controller that has stalled for 1.5 s shows every server as down, and those commands then asked none | The product is fixed: if all are shown down, they ask anyway |
| `TestMoreClients` | No server stepped aside. `s3cmd modify` sends back the headers of a HEAD, and `X-Baton-Aside` got 501 | The product is fixed: it ignores that header |
| `TestADirectDownloadOutlastsItsFile` | The download never waited 100 ms before its file was replaced. If it moves, two servers each log a part | Such a download must still be whole, and the log is checked on one that has not moved |
| `TestRandomSequencesFollowTheModel` | One reading of the meters had every server's counts, though it leaves out a server that takes a second. Found by reading | It awaits the same total |
| `TestADownloadGoesOnFromAnotherServer` | The next request was the download, and no probe | The fault is for the download alone |
| `TestAListingThatFindsNoMemoryEndsWithItsServer` | The answer's head came within 50 ms, before a probe failed | Probes fail once the client has the head |

**Left as they are.**

- `TestSixteenWritersOfAVersionedKeyNoticeNoHandover`, `TestPlainAndConditionalWritersShareAKey` and `TestEverySaveIsAVersionAndNoRemovedOneReturns` fail if a save lies unread for 300 ms while a rival overtakes it. Rule P2 must refuse that save, and to excuse it would be a wider limit.
- Just after the controller's own stall, status shows live servers as down, which failed two tests. It could leave that time out of their silence. That changes how failures are detected, and was not tried.
- `TestTheGoClientTakesEveryWriteToAnotherServer` and `TestStockClientsNoticeNoFaultBehindAGateway` each failed a call beside a stall of 1.2 s.
- `TestOverwritesOnCrowdedDisksAreNeverRefused` got 507 with stalls of 2.6 s.
- `TestTheAllocationsOfEachCall` takes 15 objects and 2,000 bytes off for each millisecond. Idle servers were measured at 7 to 20 objects and 740 to 2,185 bytes, so that is about what they use.

`TestAnOwnerThatHasMissedDeletesEndsNoPageEarly` could hardly fail with its 20 deletes. It now has 1,000, and fails if a page ends after 128 rounds.
