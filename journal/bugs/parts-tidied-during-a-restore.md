# Parts of open uploads were deleted after a salvage

**Found by** a tester (a model).

**How it showed.** After a salvage from one backup, some open uploads had lost their acknowledged parts.

**Cause.** Blank owners copy a part before its upload's record, and confirmed that there was no such upload.

**Fix.** Nothing is tidied on a route that is being restored.

**Cost.** Garbage on such a route waits until it is complete.

**Test.** `TestNoPartIsTidiedAwayWhileItsRouteIsRestored`.
