# The controller works in rounds

**Problem.** Every config change is a compare-and-swap, so changes are serial. 5,000 bucket creations and a boundary's 30,000
progress reports cannot each be a change, and at 200,000 routes a tick cannot look at every route.

**Design.** One task follows the ledger and, while it leads, runs rounds. A round puts the waiting requests and the dirty routes to one
draft, checks it with `Apply` and appends it. A route is dirty when it changed, a server of its booted or changed health, progress
came in, or a time it asked for has come. Requests start a round at once. Progress waits for the 50 ms tick, which batches it.

Options that were only reasoned about:
- *A task that follows beside a task that writes.* Both would call `Apply` on one config, which copy-on-write trees forbid, and each write would wait for its own echo.
- *Applying each request to a scratch config*, so that later ones see it. That copies a tree path for each request. Instead all decide on the
  config before the draft, and a second request about the same route, name or server waits one round.
- *Heartbeats through the same queue.* One slow append would make every server look dead. They go to a table under a mutex.
- *Finding out what became of a failed append.* The round answers `NotLeader` and marks its routes dirty again. Every request is harmless to repeat
  (a move has a token, a cancel keeps its outcome, a boot has its log position), and the next append settles the doubt by conflict.

An answer that writes nothing, such as "the bucket exists", costs one linearizable read for the round. Without it a deposed controller answers from an old config.

**Measured** on a 32-vCPU AMD EPYC VM shared with other work. [The past runs](../runs/runs-of-single-parts.md#the-controller) have the controller's own costs: creating a bucket took 31 µs with
10 routes and with 40,000. Single runs on real processes (`baton up --servers 9 --skew 2s` on 8 cores, no load, nearly empty buckets):

| | |
|---|---|
| 5,000 CreateBucket calls from 64 Python threads | 4.6 s, about 720 changes |
| `move --routes 5000 --replace 3`, then `wait`: from the start to settled; to complete | 0.6 s; 1.0 s |
| `kill -9` of all 12 processes: from their start to a first read; to all routes settled; to complete | 1.6 s; 2.0 s; 2.5 s |

**Still in proportion to all routes:** taking over (0.7 s at 200,000), choosing for `--routes N`, and `status` (62 ms), which `wait` calls up to ten times a second.

## A bucket's change whose answer is lost
**Problem.** CreateBucket gave a 500 once while a control member restarted, and some among 8,000 calls at once. Neither was seen again, but tests of the path found four faults:

| Fault | Now |
|---|---|
| A repeat found its own bucket, and answered 409. Six clients met that 7 times in four restarts of the controller. | Each call has a token, which its bucket keeps. A repeat answers OK. |
| A late repeat brought a deleted bucket back. | The config keeps the tokens of the last 1,024 buckets that were deleted. |
| The server gave up after 5 s, which [a new epoch](control-plane-epochs.md#a-member-that-rejoins) can outlast. It also gave up if the answer had come and the config was late. | It goes on for 20 s, and a late config changes no answer. |
| Every failure was a 500, even a full queue's refusal. | It is a 500 only if an attempt may have been written: one timed out, or the ledger did not confirm. Otherwise it is `SlowDown` or `ServiceUnavailable`. |

So "every request is harmless to repeat" was untrue of creation. Tokens need format 3.
Tokens in the controller's memory would need no format, but a change of controller is just when they are needed. Comparing the bucket's id with the last one that the sender knew cannot tell two racing calls apart.

A late repeat of a change of CORS rules overwrote a newer one, so that has a token too, which is kept among the same 1,024. The tests are `TestBucketsComeAndGoWhileControllersRestart` and those in `internal/check/sim/bucketchange_test.go`.
