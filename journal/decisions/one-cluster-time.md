# One cluster time

**Problem.** The design said that a wrong clock costs time and never an answer, and the fault tests agreed, because the history checker looks at versions and not at dates.
But every date and age came from whichever process was asked. These tests failed before the change:

| Test | What happened |
|---|---|
| `TestOneWrongClockEndsNoUploadAndDatesNothing` in `test` | One of three servers restarted 192 h ahead, and aborted 6 of 15 uploads. 192 h behind, it refused every signature. |
| `TestAnUploadThatIsStillSendingDoesNotExpire` in `test` | An upload that sent a part every 200 ms expired, since its age was counted from its creation. |
| `TestALoanMadeUnderAWrongClockIsHandedBack` in `internal/check/sim` | The controller's clock was 2 h ahead during a redeploy and was then put right. `--abort` handed nothing back. |
| `TestRenewalsAndSweepsGoOnUnderAWrongClockAndAfterIt`, there too | Whenever the controller's clock had gone back, no route was renewed and so nothing was swept. |

The simulator had made clocks jump by hours, but only those of servers: the controller's moved by 8 s at most. Its check of uploads asked that they expire, and not that they last.

## Whose time

Each row but the last two was tried as a small change to the chosen code, against `go test ./internal/check/sim -run 'ClusterTime|EachOthers'`.
That has 3, 4 and 9 servers with 2 s of skew, and one clock 192 h off.

| Option | Result |
|---|---|
| The controller's own clock | The servers agree, but all follow it 192 h ahead. It often shares a machine, and so a clock, with a server. |
| The highest clock | One fast clock takes everyone 192 h ahead. Since a key's date never goes back, the damage would stay after the clock was mended. |
| The median, as it stands | One wrong clock moves it only within the range of the others, but at once: by 1.0 s with three servers and 0.33 s with four. Dates of different keys then go back. |
| **The median, approached at 1 ms a second (chosen)** | The servers stay within the test's 10 ms of each other throughout, and never jump. |
| Each server takes the median of the peers that it talks to | Not built. Servers that see different peers differ by a share of the skew, and one that has just booted has seen none. |
| All servers poll a fixed panel of five | Not built. It needs 5,000 more connections for 1,000 servers, and those that remember a dead member disagree with those that do not. |

The chosen design adds no message. Servers already sent their wall clock in each report, and the answer now carries the time. A boot needs the controller anyway,
so a server knows the time before it serves. Reading it takes 47 ns and allocates nothing
(`go test -run '^$' -bench ClusterTime ./internal/server/peers`, on a 32-vCPU AMD EPYC VM shared with other work).

**No estimate of the delay.** An answer only proves that the controller read its clock between the question and the answer. A server moves its clock only if that is
outside this interval. So slow answers and pauses change nothing, and there is no filter to tune.

**What each further part is for**, found by taking it out:

| Without | Result |
|---|---|
| Asking other servers while there is no controller | A server that lost a minute on its monotonic clock stayed a minute behind. |
| The limit on how far one answer puts a clock back | That server took a second one back with it. |
| Asking other servers at a boot under a new controller | The booting server started 192 h ahead, since the controller had heard nobody yet. |
| Waiting 2 s before a jump | Nothing in the simulator, where a paused controller gets fresh reports before it steers twice. It stays for large clusters, where it may not, and has a test of its own. |

**Windows still open by each server's own clock.** The cluster's time would make boundaries sharper, but the fences must be right under any skew,
and the tests of that would stop testing it.

## Wrong guesses

- "Steering by 4 ms a second is too slow to matter." A paused server misses the steering, and was more than 5 ms from the others within a pause of 5 s. It is now 1 ms a second.
- "After a start of the whole cluster, take the median of those heard so far." That moves as each server comes up, by a share of the skew,
  just when the first files are written. The controller's clock now stands unless the median is over 3 s from it.
- "With the controller on the cluster's time, the stranded loan is mended." It was, for one wrong clock. On one machine all clocks are the same one, and the same tests failed with every clock wrong.
  So a redeploy's hand-back is now due from the beginning of time, and a renewal also falls due by the monotonic clock.

Starts still never fall along a chain. After the time has been put back, new windows inherit a start in the future, and the controller opens them after 6 s.
Letting starts fall would save 3 s in a rare case, and would change what old config changes mean when they are replayed.

## Uploads

An upload now expires when it has been sent nothing for `upload-expiry`. The dates of its parts could not show that: a part has no record until its last byte has come.
So a server that is receiving a part dates the upload's own record afresh, once that is older than an eighth of the expiry. By default that is 21 hours, and nearly all uploads never pay for it.
Renewal and expiry are both conditional writes of that record, so a stale decision to expire fails.

The new messages shifted one simulated run into 493 listings at once, and the history checker gave up, since it holds 256 undecided operations of a key.
Its limit stayed. It now skips a read that spans another read of the same value, which adds no constraint.

## Restarts

**Probation** counted every renewal since the last complete window. A loan never completes, so on a long one the seventeenth restart had to wait, however far apart they were, and each later one twice as long
(`TestOrdinaryRestartsOnALongLoanEarnNoProbation`). A window that has lasted 10 minutes now starts the count afresh. The price is that a server which crashes every 11 minutes adds a window each time,
for as long as the chain cannot complete.

**When a restart stops being a fault.** The guarantees said: once the server has pulled. `TestARestartIsAFaultUntilItsWindowHasSettled` shows a route that refuses when a second owner goes down just then,
because requests consult the old window until the new one has settled. Making the sentence true would take a new rule, that one owner's pull stands in for a quorum, to gain the moment between two pulls. The sentence was changed instead.
