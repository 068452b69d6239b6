# A repeated call got another answer than its first attempt

**Found by** testers (models).

| Script | How it showed | Cause |
|---|---|---|
| `design/02`, `sequences/07` | A repeated Complete named a version that no read shows, or got 404 | It took the head's origin for the file's id, and looked only in the lineage |
| `versions/09` | It gave a null version an id | It ignored the origin's null mark |
| `sequences/04` | A copy's retry named no version, and a wrong source | Its own search set neither |
| `calls/04` | A copy's second attempt gave the ETag of a later save | It described the source that it had read afresh |
| `writes/04` | A copy's retry had no ETag if its key had been saved since | The first fix here looked only at the key's present value |
| `sequences/03` | A retry got 403 from the quota that it had filled | Room was taken before the call was looked for |
| `sequences/08` | The retry of a conditional removal got 412, or removed a later save | A removal did not have its call's id |

**Fix.** `coord.FindWork` looks for a write's id in the head, the lineage and the newest rows, and names the version. Each of those paths asks it.
A copy's retry asks even if its source opens, since that may be another version by now. It leaves the source's version out.
Its ETag comes from the copy's own record or row, or else from a source that a token, a version id or an ETag pins.
A retry with no such pin asks again after its commit, since the first attempt may have overtaken it.

In `sequences/06`, a second attempt at removing a delete marker did not say that it was one. No record keeps that, so the token now does.

In `sequences/05`, a noncurrent null version that a save had replaced counted for another second. The save now buries its row before it answers.

**Cost.** One read for such a retry, one for the reservation of a removal, and one round for such a save.

**Left.**
- `writes/04` without versions: the copy may be gone, with nothing to pin its source. Its origin outlasts it in the lineage, so the origin's counter now ends in 16 bits of the ETag's digest. A retry gives the source's ETag if that fits, and the source is dated before the copy (`TestTheRepeatOfACopyThatIsGoneHasItsETag`).
  The date alone was rejected: a save during the first attempt's copy is older than that copy too. Such a save still passes once in 65,536 times, where 0.5.0 passed every one. If the source has changed as well, or is of parts, the retry has no ETag.
- A hedged DeleteObjects that removes a null marker can still leave out that it was one.
- `sequences/01`: a retry gets 500 if versioning was enabled after its first attempt. No record shows whether that value was decided before, which rule V2 needs to know.
- `sequences/10`: two attempts at one part can both be stored, and both count until the upload ends. Under one name, a late attempt could replace the blobs of a completed file's part.

**Test.** `TestARepeatedCallGetsItsFirstAnswer`. `TestARetrySucceedsThoughVersioningHasBeenEnabledSince` and `TestTwoAttemptsAtAPartStoreItOnce` are expected to fail.
