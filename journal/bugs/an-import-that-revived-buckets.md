# An import brought back buckets, quotas and CORS rules that had been removed

**Found by** a tester (a model), who imported an export after each had been removed.

**Cause.** An import could not tell what was removed from what was never there.

**Fix.** The config remembers a hash of the bucket's name for each deleted bucket, removed quota and removed set of CORS rules, as it does for [revoked keys](an-import-that-revived-keys.md).
An import leaves those out, and names them. A bucket that has taken a deleted one's name gets no setting from it, and no imported key gets a right to it. A bucket that a restore creates is the export's own again.
A cluster that may not know every removal refuses to import what it lacks: one that was upgraded from 0.3.0, or one that has had 200,000.

**Cost.** Up to 1.8 MB of config. Such clusters import nothing.

**Test.** `TestAnImportBringsBackNothingThatWasRemoved`.
