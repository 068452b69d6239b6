# Events told of deletes that nobody had made, and came twice

**Found by** a tester (a model), on real processes.

## An upload that was given up

**How it showed.** A client hung up on a PUT to a new key. A follower that came by after the route had moved posted a delete: 20 times in 20.

**Cause.** The PUT left a promise, so the next read committed the key's absence again. That was a hint, and a hint of a key with no record passes for a forgotten delete.

**Fix.** Such an absence is no hint (rule F1).

**Left.** A save that reaches one owner and then loses still leaves a hint, which does not say what its record was. The event is true of the key, which has no file, and the manual says that it can come.

**Tests.** `TestEventsPostNoDeleteForAnUploadThatWasGivenUp`, `TestWhichChangesAreHints`, and the mutant `f1-hint-at-an-absence`. The records of the second now have an origin, as written ones do.

## Files that a salvage had lost

**How it showed.** After a salvage, the command posted a delete for each lost file, and so told the app to drop what may have been its last copy.

**Cause.** [The fix for missed deletes](deletes-that-events-missed.md) took every file that a listing lacks for deleted.

**Fix.** Passes and listings tell the cluster's mark of salvages. From its rise until every route is resolved, a listing's missing files are named in the log, and get no event.

**Cost.** A real delete that was missed just then is covered only by `Baton:Resync`.

**Tests.** `TestEventsPostNoDeleteForAFileThatASalvageHasLost` and `TestOnlyTheListingsThatFollowASalvagePostNoDeletes`.

## Events that came again

**Cause.** The last sequencers were only in memory, and only for 65,536 keys.

**Fix.** They are in the state for two to four hours.

**Cost.** One more sync in each pass with events, and 64 MiB of cache. Each event took 22 µs more on a crowded machine, with 500,000 keys in the state. Without a Bloom filter and that cache it was 80 µs.

**Not a fault.** After a switch of sites the command needs a new state, and posts the other site's recent deletes again. Leaving those out would lose the ones that the old follower had not reached. Each is read from the key as it is posted, so it hides no file: `TestADeleteThatIsPostedAgainAfterASwitchHidesNoFile`, which passed before too.

**Tests.** `TestAnEventIsNotRepeatedAfterARestart` and `TestAnEventIsRememberedForHoursAndThenForgotten`. `TestADeleteThatTheLogsHaveForgottenGetsItsEvent` demanded a repeat after a restart, and now demands none.
