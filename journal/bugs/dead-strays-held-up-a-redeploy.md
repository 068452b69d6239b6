# The pieces of replaced files held up a redeploy

**Found by** a tester (a model), in the fix that keeps a server running while it may have last copies.

**How it showed.** A salvaged server returned after its lost files had been written again. `wait --until complete` and `redeploy` timed out, though every file was whole.

**Cause.** On such a server every piece counted as a possible last copy until the sweep's test had proved it dead, since a record that names it may come back from a backup. That test needs a floor that is fixed `grace` after the write, so it waited for the hourly renewal.

**Fix.** A route takes up records from backups only until it completes after its salvage. From then on, a piece that its key's confirmed record does not name holds nothing up, as on any other server. It is still kept until it is proved dead.

**Cost.** None was measured. No byte is dropped sooner.

**Turned down.** Renewing the routes would still have waited for `grace`, and the controller does not know which routes the pieces belong to.

**Test.** `TestThePieceOfAFileThatWasWrittenAgainHoldsUpNoWait`.
