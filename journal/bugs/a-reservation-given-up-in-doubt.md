# A reservation was given up while an attempt was in doubt (partly open)

**Found by** CI, when its machine stalled in part for 2.6 s.

**How it showed.** In `TestStormsSkewAndChurnTogether`, two plain PUTs of the Go client failed with `ErrIndeterminate` and "the last attempt got 410 Gone". Nothing was answered wrongly.
One PUT failed with the same words in `TestRedeployToAnotherBuildUnderLoad`, just after a server's restart.
The processes' logs show that no server stalled. Only some goroutines of the tests' own process did, and so a few dozen calls of each test's client.

**Reproduced** by stopping the client for 2.6 s just as a server was killed, eight times a run, at 500 calls a second with `grace=1s`. The two tests themselves never showed it under injected stalls, since few writes are in flight at any one instant.

**Cause.** The first attempt was rightly in doubt: its server had died with the whole body. Meanwhile a new window became the floor. A server gives up such a reservation once it is half of `grace` old, so that the client starts afresh before anything is in doubt. It could not know that something already was.
That rule refused every one of 25 traced attempts. In 14 of them the owners would still have taken the write. With the default `grace`, the rule needs a wait of 150 s.

**Fix.** The Go client sends such a write once more, with the same reservation and `Baton-In-Doubt`. The server then treats it like a record that it has itself sent (rule 7). It goes on until the owners refuse, and then succeeds if a read shows that the write has taken effect or been replaced.
The rule that is skipped goes by clocks, and safety never rested on it. The client sends again only where it used to fail.

| Build | Failed writes in each run |
|---|---|
| 0.6.0 | 4 |
| before the fix | 21 and 10 |
| after it | 2 and 2 |

The machine was crowded, and the runs are too few to rank the first two builds. In one more run of each, both were overloaded and failed thousands of writes, 0.6.0 the most. The rule is older than 0.6.0.

**What stays.** Once the owners' marks have passed the reservation, a write that no read shows may have been stored, deleted and forgotten. So it stays indeterminate. With the tests' settings the marks can rise 0.75 s after the floor, and a stall of seconds beside a kill can still fail a fault test.

**Not chosen.**

- Deleting the rule. After a stall many writes and sweeps wake together, and a commit that only one owner takes would put writes in doubt that now start afresh.
- Going on under the new floor if the key still has its older file. That changes rule 7, and does nothing for new keys.

**Test.** `TestAWriteInDoubt…` in the simulator, with two mutants, and `TestAnExpiredReservation`. The random simulations do not send the header. With it added to three attempts in four, and longer delays, 200 seeds each of `TestSeeds` and `TestVersions` passed, with 111 such reads.

## What else a stall of 2.6 s does

After the fix, 17 of the tests with checked load ran with their processes stopped at random times, the test's own included. No history check failed, and no test was changed for these.

| Stopped | Runs | Stalls | Failed runs |
|---|---|---|---|
| Every process | 17 | 32 | 0 |
| Each with a chance of one in four | 14 | 25 | 3 |

Each of the three failed in its own way. The causes are inferred from the errors.

- 189 calls got 503, since two owners were away at once. Calls stop waiting for an owner 1 s after the controller has declared it down (`goneAfter`). This also failed one of three earlier runs of the redeploy test, and all three runs in which servers were stopped beside a kill. A longer wait would cover such stalls, and would slow the refusals of a route that is really dead.
- A plain PUT used up its four attempts, with one server dead, a redeploy under way and others stopped.
- A PUT that is sent only once got "The request was held up", as rule P2 demands of a late write.
