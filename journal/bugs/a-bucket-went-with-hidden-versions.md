# A bucket went with its hidden versions

**Found by** a review (a model) of [the fix for hidden versions](markers-taken-for-nothing.md). The simulator shows it.

**How it showed.** A rule of 0.5.0 had removed a marker over other versions. DeleteBucket then succeeded, and destroyed those versions.

**Cause.** DeleteBucket lists heads. Only an owner's search gave such a key a head again, and that runs when the owner starts or takes charge.

**Fix.** Once it has found no head, DeleteBucket lists the bucket's rows. It puts a marker on the first key that has one, as the search would, and answers `BucketNotEmpty`. The versions then show in a listing, and can be removed. A row that only awaits its burial is buried, and keeps no bucket.

**Cost.** One more listing in the deletion of an empty bucket with versions.

**Tests.** `TestABucketWithOnlyHiddenVersionsIsNotEmpty`, `TestARowThatIsAboutToBeBuriedKeepsNoBucket`, and the mutant `v16-delete-unsearched`.

**Still open.** A tester (a model) removed 40,000 versions, left an upload open, and killed an owner. The first DeleteBucket got 503 in 2 of 2 runs, and its repeat succeeded. From reading, the new listing walks the rows' tombstones, which makes the call late, and a late one destroys no upload. That time cannot be discounted: the bucket is still open, so a client that had given up could begin an upload meanwhile. The search would have to follow the closing, under which it can write no marker. `TestASlowSearchForHiddenVersionsRefusesNoDeleteBucket` is expected to fail.
