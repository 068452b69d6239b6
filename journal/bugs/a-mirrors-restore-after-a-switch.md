# A mirror's restore could not go on after a switch

**Found by** a tester (a model).

**How it showed.** The sites switched during the restore of a vault of 0.4.0. The new primary refused `import`, and the mirror refused each bucket that it had finished at the old one.

**Cause.** A former standby imports only for buckets that name the snapshot of their restore, and the mirror named none. Its state is by cluster, so it did not know its own buckets either.

**Fix.** The mirror marks the buckets that it creates. The mark reaches the standby as a snapshot's name does, with the bucket's removals.

**Cost.** A file that such a bucket lacks at the other site is named, since it may have been deleted or never have arrived. Buckets that 0.5.0 began have no mark.

**Test.** `TestARestoreGoesOnAtTheOtherSite`.
