# A key under a delete marker was taken for empty

**Found by** a tester (a model), with the scripts `versions/01` and `versions/16`.

**How it showed.** `aws s3 rb --force` put a marker on each key, and then deleted the bucket with all its versions. And a lifecycle rule removed a marker as lone over hundreds of versions, which then showed in no listing.

**Cause.** DeleteBucket listed only live heads. The rule's read skips the middle of a long history, and saw no row once the oldest had been removed.

**Fix.** Rule V16: a key holds something if its head has a version, and DeleteBucket counts markers. A rule reads a marker's heir before it removes that. Rows that are hidden already get a new marker from the owner in charge, when it starts, takes charge, or sees the format rise. A null version among them shows its real id if the old head has been forgotten.

**Not done.** Counting rows in DeleteBucket: one that no call can name would keep its bucket for ever.

**Cost.** One listing for each lone marker. One paced read of a versioned bucket's local rows at each start and handover.

**Test.** `TestABucketWithOnlyMarkersOnTopIsNotEmpty`, `TestARuleRemovesNoMarkerOverVersionsThatItHasSkipped`, `TestVersionsUnderNoHeadComeBack`, and the mutants `v16-*`.
