# An old tombstone was taken for a newer write

**Found by** the simulator (`TestTeams`, seed 7), in the rule for late writes. No release had it.

**How it showed.** A PUT that had been held up for three seconds was acknowledged, and the next GET found no file.

**Cause.** A late write may succeed without being stored if a concurrent write has replaced it. It took for concurrent any value above the one
that its first query had found. That query had heard two owners that had forgotten an old tombstone, and the later read heard the third, which had not.

**Fix.** If the query finds nothing, only a value from the query's own window or a later one counts as concurrent.
Whether a later delete may have been forgotten is now judged by that window too, since the server's own idea of the floor may be old.

**Cost.** A write that has waited for longer than grace, across the opening of a window, gets 503 if its key has no record.

**Test.** `TestAWriteThatWasHeldUpTakesNoOldDeleteForItsReplacement`.
