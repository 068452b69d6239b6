# Null, dates and origins were taken for a file's identity

**Found by** testers (models), with the scripts below.

| Script | How it showed | Fix |
|---|---|---|
| `versions/17` | A copy of `?versionId=null` onto its own key undid a save or a delete. | It is a copy onto itself, in every mode. |
| `design/03` | Pruning old versions failed a copy onto itself. | The condition and a token's pin go by `Record.Source`. |
| `versions/13` | A conditional removal of null and a conditional save both won. | Null is resolved at each try, until one is in doubt. |
| `versions/08` | A listing began a key again after a page that ended on null. | The page's marker is the real id. |
| `versions/03` | A removed version was revalidated with 304. | Dates in conditions go by `CurrentSince`. |
| `versions/19` | A retry got 412 after nine removals. | It looks at the head's version, and then at the newest rows. |

**Cause.** Null and dates are clients' names, which move. A head's origin changes with each removal.

**Not enough.** Starting again only if the head no longer covers the id: two saves later it covers it again. So the removal compares the heads' null.

**Cost.** A version that is current again fails `If-Unmodified-Since` with its own date, since a removed one may share that second. A refused retry on a busy versioned key takes one listing. During the rollout, a reserved copy of null onto itself is refused if an old and a new server share it.

**Test.** `TestACopyOfNullOntoItselfUndoesNoWrite`, and `samefile_test.go` in `s3` and in `sim`.
