# After a rollback, the export took quotas back, and dropped an upgraded cluster's keys

**Found by** a developer (a model), as what [an earlier fix](an-export-after-a-rollback.md) left open.

**How it showed.** Every machine went back to a snapshot. `export --to` wrote the older quotas and CORS rules over the newer ones, and exited 0. On a cluster that was upgraded from 0.3.0 it dropped the newer keys too.

**Cause.** The file was only searched for things that the cluster lacks and is sure not to have removed. An older value is not lacking, and an upgraded cluster is sure of nothing.

**Fix.** The export [marks the config's history](rollbacks-that-the-backup-missed.md), and the file has that point. If the cluster has not been at that point, it replaces the file only once it has all its keys, quotas and CORS rules. The error names those that differ.

**Cost.** The file has a new field, `point`, which an older `import` refuses. A file from before this fix is compared as before, once. Each export makes a version of the config. A point that is too old to recognise counts as a rollback, so a change of a rule since then needs the file to be moved away.

**Tests.** `TestAnExportKeepsTheRulesThatWentBackWithItsCluster`, `TestAnExportKeepsAKeyThatItsClusterCannotAccountForAfterARollback`, `TestAnUpgradedClusterTellsThatItHasGoneBack`.
