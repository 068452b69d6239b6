# A lost file could not be restored under its quota

**Found by** a tester (a model). `mirror --lost` got 403 for a multipart file in a nearly full bucket.

**Cause.** The lost file and its new parts both counted. Deleting the file first would have given up the `If-Match` that keeps a user's delete from being undone.

**Fix.** The mirror marks that upload and its parts, and a server does not hold a marked write to the quota if the root sends it. The lost bytes are on no disk, so no more is stored than the quota allows.

**Cost.** Until the Complete, the bucket counts the file twice, and its team's writes may get 403.

**Test.** `TestLosingTwoZones`, whose bucket is over its quota during the restore.
