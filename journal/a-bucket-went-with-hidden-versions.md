# A bucket went with its hidden versions

**Found by** a review (a model) of [the fix for hidden versions](markers-taken-for-nothing.md). The simulator shows it.

**How it showed.** A rule of 0.5.0 had removed a marker over other versions. DeleteBucket then succeeded, and destroyed those versions.

**Cause.** DeleteBucket lists heads. Only an owner's search gave such a key a head again, and that runs when the owner starts or takes charge.

**Fix.** Once it has found no head, DeleteBucket lists the bucket's rows. It puts a marker on the first key that has one, as the search would, and answers `BucketNotEmpty`. The versions then show in a listing, and can be removed. A row that only awaits its burial is buried, and keeps no bucket.

**Cost.** One more listing in the deletion of an empty bucket with versions.

**Tests.** `TestABucketWithOnlyHiddenVersionsIsNotEmpty`, `TestARowThatIsAboutToBeBuriedKeepsNoBucket`, and the mutant `v16-delete-unsearched`.
