# An import in format 4 dropped rules or ended the members

**Found by** a tester (a model).

**How it showed.** In the middle of an upgrade from 0.4.0, an import exited 0 without a bucket's lifecycle rules, and a restore ended each controller in turn.

**Cause.** Neither the command nor the controller counted rules and versioning as new. Format 4 took their change for the end of a restore.

**Fix.** Both refuse a bucket with any setting that format 4 cannot hold, by one test. Format 5 holds every setting of format 6, so an upgrade from 0.5.0 has no such case.

**Cost.** None.

**Test.** `TestAnImportWaitsForAFormatThatHoldsItsRules`.
