# The old door's tests on the new door

A model that wrote neither compared the tests before and after `89455907` and `38c20246`, by what they assert. It carried the old bounds over to the new model of the door, in `internal/s3/admission/bounds_test.go`.
The figures are from one seed in fake time. The new model has one core and a fifth of the old one's capacity, so its milliseconds are no server's.

## The front door

| The old tests asserted | Today | Verdict |
|---|---|---|
| Beside a crowd of small calls from 1 to 12 buckets, the others' p99 stays within twice its level | The p98 is 1.2 times, after the first second | Eased to the p90 without need. Restored, as the p98 within 1.5 times. |
| So it does from the flood's start; the first second was a known issue for 3,000 clients | 5 times in the first second | **Not met.** Known issue. |
| So it does beside an open loop, 3,000 clients or costly calls, and bursts are restrained | 5 times for good, and 25 beside downloads | **Not met.** Known issue. |
| At 70%, a stall of 1 s or half speed for 2 s refuses nothing. Nor does a stall of 5 s at a light load. | 685, 358 and 230 are refused | **Not met, and it had been dropped unsaid.** Known issue. Only a pause, in which nothing arrives, was still tested. |
| At twice the capacity, refusals begin in the first second, and the p99 is then under 110 ms | None in that second, and 1.6 s over the next five. It settles at 0.2 to 0.3 s. | **Not met.** Known issue. The 200 ms are the design's. |
| Overloads of 1.1 and 3 times are shed, with 99% of capacity served | Met | Restored |
| A stuck server's queue is bounded | Met, at 16,384 calls | Restored |
| Buckets share bytes equally | Met, by work | Restored |
| Overloaded disks shed writes, and let reads pass | The door no longer sees disks | Moved to `TestSlowHoldersRefuseWholeBlobsOfTheBucketThatFloodsThem`. That bounds another bucket's writes. A new test beside it has the reads and the recovery. **None asks that 99% of the disks' rate is served.** |
| Closed loops, calls that hang, reservations, a bucket within its share or alone, a load that comes with its routes | Met | The new tests cover them |
| Refusals keep to a budget | Met for clients that retry at once | Looser: no lower bound on their rate |
| Who counts as a flood, lanes and seats | Deleted | Rightly gone. Nothing tests that two buckets which share a slot are told apart, and now they are not. |
| Nothing is refused once an overload has ended | Not tried | No test at the door |

## The disks' queues

| Test | Verdict |
|---|---|
| `TestPutsShareSyncsAndTheQueueIsBounded` | The design's. It lets only 20 puts be under way, so 60 take three batches of three syncs. The old bound, 50 puts in three syncs, holds and is back. |
| `TestADiskThatHangsKeepsOnlyAFewReaders` | The design's: the bound is now in bytes. A hung disk keeps 128 readers of a byte, 23 of 300 KB or 8 of 1 MiB, where it kept 16 of any size. The test had derived its number from the code's constants, and now names all three. |

## The new known issues' tests

- The copies onto itself run against a stand-in for the store, which follows the store's rule for a write that goes beneath a later one. Real processes had [shown the bug](an-outside-check-of-sessions-limits-and-places.md).
- The tests of repair and of moves show only that the pacer's floors hold with no core to spare: 94% of a modelled core, and half of the time. Their bound of a quarter is our choice. No test has a move's rate.
- Twin conditional Completes that get 500 fall under the issue of twin Completes. Its test now also sends them with a condition, and gets that answer with no stall.
