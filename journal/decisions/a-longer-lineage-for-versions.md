# The outcome of a versioned write

**Problem.** `TestEverySaveIsAVersionAndNoRemovedOneReturns` failed in one of two runs of the process suite on one day. A save got 500 after 72 ms, "a later write hides the outcome", with no stall of the machine.
And in a check by a model that had not written the code, 11 of 48,131 calls through the gateway failed on busy versioned keys.

These had two causes.

## The lineage runs out

A write in doubt learns its outcome from the head's lineage, which keeps 16 origins. On a versioned key every save and removal is a link, so the test's sixteen writers make at least 22 in one burst.

| Option | Outcome |
|---|---|
| Let the test accept a 500 | Rejected: sixteen writers must end in no doubt. |
| Keep 48 origins on a versioned key | Built in `fc20bbd3`, and removed. A busy key makes 48 links in a quarter of a second, which is one stalled turn. |
| Read the write's own row | Not enough. Another attempt at the call may have used another ballot, so the row's name is unknown. |
| **Read the head, and all rows since the write's ballot** | Chosen, as rule V15. No message or format is new, and a write that the lineage covers pays nothing. |

A removed version leaves a tombstone with its id. Owners forget those, so the search runs under the write's own floor, and the write stays in doubt if an owner refuses that. A removal has no row, but can be repeated.

## No attempt spoke for the others

When a server fails, the gateway sends the write to a second one under the same reservation. On a busy key another save has passed that by then. The second attempt said only that it had stored nothing itself, so the gateway had to answer 500.
Without versions that is right, since the first attempt may still succeed unseen. With them every attempt is a round, so the lineage or the rows speak for all. The refusal is now final, and the gateway starts again.

## Results

[A test that is too long for CI](../patches/busy-versioned-keys.patch) has twelve writers save, delete and remove versions of two keys through the gateway, with no retries. In 42 s, three owners are paused, three are killed, and the routes move three times. Six servers shared three cores of a busy AMD EPYC VM.

| | Calls | Failed |
|---|---|---|
| 48 origins, one run | 12,146 | 10 |
| Both changes and 16 origins, two runs | 27,717 | 0 |
| The same, eight runs, each begun beside two other clusters on those cores | 92,900 | 14, in three runs |

The 10 were answers of 500. The 14 were 503, so none was in doubt. In every run the versions that were listed were exactly the acknowledged saves.

The two changes were not run apart on processes. In the simulator each has its own test (`outcomerows_test.go`), and the rule has five mutants.
`TestEverySaveIsAVersionAndNoRemovedOneReturns` passed 44 times of 44 on those cores, and `TestSixteenWritersOfAVersionedKeyNoticeNoHandover` 8 of 8.
To make searches common, `TestVersions` also ran with a lineage of one. Its first 150 seeds made over 100 searches, of which a third found the write's version. None of 2,272 seeds gave a wrong answer.

## What failed

- Two mutants survived the first tests. In one, a reader's write-back had let the owners accept the commit again, so no search ran. In the other, the save had run out of patience before anything was forgotten.
- Seed 2103 of `TestTraceVersions` fails at `708da80f`, with or without this change: after disk faults, a server keeps a copy of a blob that is coded. The coder had told only two other servers. That wastes space, and was not traced further.

## Not solved

The 14 calls were under way when a server paused, and were refused as late after 1.7 to 2.5 s. A gateway can start a write again only within 1 s (rule L7). [The likely cause](four-bugs-that-had-no-test.md#a-busy-versioned-key-jams-when-an-owner-pauses) was found later.

After two of its reservations have expired, a gateway sends a write to one server, so that it cannot starve. If that server fails just then, the write waits or gets 500. In one run above, 79 writes lost one reservation, and two lost a second.
