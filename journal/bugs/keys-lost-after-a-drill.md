# After a drill, no lost key could be restored

**Found by** a tester (a model).

**How it showed.** A primary that had switched away and back went back to older disks. `restore --teams` then refused to bring back a lost key from its own backup.

**Cause.** A site that has been a standby may not know all that the other has removed, so it refused every import.

**Fix.** A snapshot's export names its cluster and that cluster's last promotion. If both are still the site's, all later removals were made there, and the import goes ahead.

**Cost.** Format 6. A file of `baton export`, and a snapshot from before the last promotion, are still refused.

**Test.** `TestAPromotedSiteImportsOnlyItsOwnExportsSinceThen`.
