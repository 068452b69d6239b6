# An upgraded cluster refused the daily export for good

**Found by** a tester (a model).

**How it showed.** With a file from 0.3.0, and a bucket with a quota deleted since, `export --to` asked for an import, which was refused too.

**Cause.** The file names no cluster, so it was compared. An upgraded cluster remembers no removal, and took each for something yet to be imported.

**Fix.** A cluster lacks only what it is sure not to have removed, which is all that an import would add.

**Cost.** An upgraded cluster replaces any file with which it shares a key. It is never the target of a restore.

**Test.** `TestAnUpgradedClusterLacksNothingThatItMayHaveRemoved`.
