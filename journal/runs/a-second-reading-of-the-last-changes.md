# A second reading of the last changes

The reader is a model that wrote none of the changes. It read those to the product and its tests from `5ede2091` to `d40c8765`. It found no loss and no wrong answer, and mended one test.

## A reservation that is kept while an attempt is in doubt

`5e370530` does two things for a write with `Baton-In-Doubt`.

- **It skips the limit of half of `grace`.** The owners' marks still refuse the write's floor before they forget a tombstone, a row or a blob (rule 7). A write whose floor had not risen never had the limit.
- **It reads the key once the owners refuse.** That is the read which a server already made for a record that it had sent. It answers 200 only if it finds the write's id, or if a later plain write has replaced a plain one in a bucket without versions. It never shows that a write has failed.

Neither needs the header to be true, so any sender may set it. A server of 0.6.0 ignores it and refuses again, and the write stays indeterminate. A removal by id has no shared ballot, and is not touched. A Complete is conditional, so it succeeds only by its own id. Object lock needs versions, and so the same holds there.

A script in the simulator, which is not kept, tried 264 histories:

- versioning off, enabled, suspended, or enabled meanwhile;
- a PUT, a conditional PUT or a delete, whose first attempt had landed or not;
- up to two later saves, conditional saves or deletes;
- one move or two, after half of `grace`.

No second attempt changed a key that the first attempt or a later write had changed. None got a 200 that the rule does not allow, and none that had landed got a final refusal. With the read replaced by a success, 59 histories failed. Copies, Completes, DeleteObjects, locks and 0.6.0 were only read.

## The other changes to the product

| Commit | Verdict |
|---|---|
| `d312a86b`, stalled riders | It changes only what a waiter sleeps on. The waiter looks at the line again when it wakes. |
| `6f88ee5e`, a standby of 0.6.0 | A worker with a stale format leaves `Judged` out. The standby then refuses a retag, and heeds its locks. |
| `d665d492`, memory for pushes | Pushes are still bounded, by about a sixty-fourth of the gateway's memory limit. |
| `22f0c0c4`, `f61cf040`, `c3c561f8` | They change no rule of the protocol. |

## The tests

| Tests | Verdict |
|---|---|
| The simulator's five longest scripts | CI runs them whole, since its steps give `-all` or `-run`. The README's command skips three, and shortens two. |
| `TestRandomSequencesFollowTheModel` | The bound is the same, but the meters may now take 2 minutes to reach it. |
| `TestADirectDownloadOutlastsItsFile` | Every download must still be whole. The log's count is checked on one that has not moved. |
| `TestAListingThatFindsNoMemoryEndsWithItsServer` | Stricter, but it skipped time before the gateway had the answer's head, so a slow gateway could have gone to another server. **Mended.** No run showed it. |
| The other changed tests | As strict, or stricter |
| New tests in the simulator | They pass at six to eight shifts of the seed. |
| Two new tests of known issues in `test/routing` | They run in fake time. Each showed its bug in 1,020 runs of 1,020, and in 120 under the race detector. |
| The simulator's tests of known issues | 40 of 41 were run at `2d157d6c`, and all still show their bugs. The one that takes minutes was not. |

The two changed tests on processes were only read.
