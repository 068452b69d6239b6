# A write that was held up briefly undid a later one

**Found by** a review of the tests (a model). They had held writes for 300, 400 and 800 ms, until [the bound became 1 s](../decisions/late-writes-without-dates.md).

**Cause.** A call was in time for 1 s, so one whose client had left unseen within that second could replace a later write.

**Fix.** The bound at a server is 300 ms. Changing only the number refused calls that had worked:

| Call | Why it was refused | Now |
|---|---|---|
| A save of a versioned key, on slow disks | Its first bid waited for a sync, and it was then too late for a ticket. | It announces its ballot first. |
| A change of tags with no rival | Any late read refused it. | It goes by its look, as other writes do. |
| One key of a DeleteObjects (`late/02`) | A save that was under way at its look could be neither replaced nor hidden beneath. | The look announces a ballot above that save. |
| A new file that waited for its quota (`TestTeams`, seed 345) | The owners' marks had passed its look. | It has a pulse. |
| A large PUT, a copy or a Complete beside plain saves of a versioned key, on slow disks (`fresh/01`, `fresh/04`, from a tester) | Its own syncs made it late before it had a ticket. | Its pulse holds the turn, so those saves wait for it. |
| A change of tags there | It met the save that had been under way at its look. | Its look announces a ballot above that. |
| One in eight racing creates on slow disks | It waited in line, and a later delete left its condition true. It must not undo that. | It waits for the rival that is under way, and gets 412. As many writes succeed either way. |
| The first save in a new bucket, on slow disks (`TestTheFirstSaveInABucketIsNotLateOnSlowDisks`) | Its owners learnt of the bucket after it had arrived. | It keeps 1 s, as calls on buckets do. |
| A write with a date, from a gateway or the Go client (`gateway/05`) | Its sender had already spent part of the time. | It keeps 1 s, as its sender does. |
| A call on a bucket, an Abort, a new reservation for a stream | They cannot tell whether they have a rival. | They keep 1 s. The controller orders calls on buckets by date within it. |

**Cost.** One more round trip for a plain save of a versioned key, and for a change of tags by id. A long call queries its key every 75 ms, and not 250.
A write that has a rival, or whose route is renewed, gets 503 after a shorter stall.

**Tests.** `briefholdup_test.go`, `slowsaves_test.go`, `TestConditionalWritersTakeTurnsOnSlowDisks`, `TestALateRetagSucceedsOnlyIfItHasNoRival`, `TestAVersionedKeyKeepsUpOnSlowDisks` and `TestACallOnABucketThatIsHeldUpBrieflySucceedsOnlyIfItHasNoRival`.
The older tests hold writes for the bound, so for 300 ms again.

## What is left

**No store that takes both of two overlapping saves can have a bound of zero.** Say that servers X and Y are joined by links that take between 0 and d, and that their clocks' offset is unknown.

1. A reaches X at time 0, and its client gives up unseen. It sends B, which reaches Y at time e. A stays in X until B is acknowledged. Each message takes d/2.
2. Shift all of Y's events, and its clock, earlier by 2e, where 2e < d/2. Messages now take d/2 − 2e one way and d/2 + 2e the other, which the links allow. B arrives at −e, and A at 0.

No server can tell the runs apart, so both end with the same value. In the first run that must be B. The second is also the run in which B's client gave up unseen and then sent A, so there A must stay if it is acknowledged.
So the store must refuse A, which in the second run is a plain save whose client is waiting. With Y's and X's roles swapped the same holds for B. A store thus either leaves a span of d/4 uncovered, or refuses saves only because they overlap.

**That proves no particular number.** On a quiet network d is a millisecond. On a busy cluster a message can wait for hundreds of them, and the p99.9 of a PUT in a storm was 411 ms.
A shorter bound is possible, and each step down turns more overlapping saves into 503s. So the span below 300 ms is a choice and stays a known issue.
A gateway keeps 1 s, because it must get a new reservation after it has gone round a paused server. With 300 ms there too, a reviewer's trial of a paused line had 220 refusals in place of 12.
