# Unreadable blobs held up coding and repair

**Found by** a fixer (a model), by reading, and shown in the holders' rig.

**How it showed.** After a blob that no holder could read, a group's later blobs stayed in three copies. After 512 such blobs, later ones were not repaired either.

**Cause.** A coder's cursor passed a page only once all of it was coded. Repair gave up on a page once its list of pieces to ask for again was full.

**Fix.** A coder passes over a copy that it cannot read. It saves the cursor from before that copy, and goes back there when fewer of the group's pieces are unreadable, or after a restart. Repair goes on with a full list, and starts from its cursor again once the list is empty.

**Cost.** Going back lists the group's later arrivals once more. Pieces beyond the 512 are not asked for again until those have been supplied or deleted.

**Tests.** `TestABlobThatNoHolderCanReadHoldsUpNoCoding`, `TestVeryManyBlobsThatNoHolderCanReadHoldUpNoOther`.
