# Going back emptied servers that had the last copies

**Found by** a tester (a model).

**How it showed.** A redeploy whose command empties each server exited 0, and files were lost: those still migrating from 0.1.0, and those of a salvaged server that had returned.

**Cause.** A redeploy proved only that others hold a server's routes and groups. `drain` also waited for its strays and its old bytes, and `wait` for the old bytes alone.

**Fix.** Redeploy and `wait --until complete` use the drain's test for strays that a salvage or a restore has left. A holder of old bytes is not stopped once a fellow holder has lost its disk, or while one is down. Stopping no such holder at all was turned down: no upgrade could be rolled out in the weeks of a migration.

**Cost.** After an old holder has lost its disk, a redeploy waits for its fellows to migrate. Going back can still leave an old file one copy until then.

**Test.** `TestGoingBackEmptiesOnlyOneHolderOfOldBytes`, `TestAPlainRedeployDoesNotWaitForTheMigration`, `TestNothingPassesOverTheStraysOfASalvagedServer`.
