# Five failures of load and scale, in small

**Problem.** Five known issues had no test, since each was seen only on many or full cores. Each now has one in fake time.
**Each test shows a real defect, and none shows that this defect caused the failure that was seen.**

| Issue | What its test shows | What to try |
|---|---|---|
| [Failed calls at 70%](nine-faults-at-seventy-percent.md#the-pause-again) | At 93% of its cores, a server refuses 907 requests after a stall of 2 s. Above 85%, a queue that drains passes for a standing one. | Go by the queue's length. Waits would then stay long for longer. |
| [Slow clients get 503](../runs/the-goals-of-waits-and-cpu.md#10000-slow-clients) | An upload that was held up is refused for the save of another key, with which it shares one of an owner's 131,072 change times. | Give each key two slots, and take the older time. |
| [Three starved servers of sixty](../runs/the-target-on-sixty-machines.md#what-the-code-suggests) | A server at 30% of its capacity refuses 31% of its requests, once a third of them wait 0.5 s for a peer. | A limit that grows while cores and disks are idle |
| [A lost zone beside starved hosts](../runs/the-target-on-sixty-machines.md#1020-servers) | Behind 20 silent sources, a page from one that answers in 0.5 s takes 18.5 s. | Give a source that is known to be down the least turn. |
| [A restart with 200,000 routes](an-overload-must-not-feed-itself.md#founders-that-fenced-each-other) | A status that takes 4 s never arrives. Each report from a disk in doubt walks all routes. | Both have been [fixed since](../bugs/a-slow-status.md). |

## Guesses that were partly wrong

**Admission bears slow peers better than its arithmetic suggested.** The guess was that a lane fills once an eighth of its calls are equally slow. But a call that has lost its place does not count in the mean, so the mean stays low.
The model ran with usual waits of 5 and 35 ms, slow ones of 0.5 to 4 s, and 5 to 33% of the calls slow. Only one of those 40 cases refused calls: 35 ms, 0.5 s and 33%. That is the test's.

Real processes did not show it either. Twelve servers shared four cores of a busy machine, and three were stopped for 250 ms in every 290. Of 600 calls a second through a gateway, none failed, and the p99 was 1.4 s.

**Slow clients are also shed.** 5,000 of them on two cores of a busy machine failed 380 transfers of 10,167. The three errors that were printed were all `SlowDown` on downloads, which the shared slots do not explain.
