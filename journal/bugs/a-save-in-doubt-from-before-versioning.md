# A save in doubt from before versioning replaces a file

**Found by** a reader of the manual (a model), in rule V2. The simulator shows it.

**How it shows.** A plain save reaches one owner, and its server dies. Versioning is enabled while that owner is out of reach, and a listing shows the earlier file. Then the owner returns, and the save replaces that file, which is not kept.

**Cause.** Enabling waits for two owners. Both files are the null version, so nothing carries the older one into a row. A write or delete after the enabling shuts the save out (rule V4), and a read does not.

**Fix.** Until a versioned window has completed, a client's read, listing or refused condition shows an older file only if all owners of the earlier windows show it. Otherwise it first commits the file again by a round, whose ballot is above the save's. Background work shows nobody a file, and runs no such round.

**Not built.** Enabling could wait for all three owners. One dead server would then refuse it until that is replaced.

**Cost.** If versioning is enabled while an owner is down or the route is on loan, the first read of each older file takes two syncs, until the window completes. A listing runs 32 such rounds at once. With all owners up, a read asks three of them until then, and writes nothing. Servers of 0.5.0 still show such a file with no round.

**Tests.** `TestASaveInDoubtFromBeforeVersioningReplacesNoFileThatIsSeenAfterwards`, `TestAListingIsPromptAfterVersioningWasEnabledBesideADeadOwner`, `TestOlderFilesNeedNoRoundWhileAllTheirOwnersAnswer`, and the mutant `v2-show-exposed`.
