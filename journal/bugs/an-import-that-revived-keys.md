# An import revived revoked keys (K10)

**Found by** a tester (a model). `baton import` on the exporting cluster brought back a revoked key, gave it a new customer's bucket of the same name, and removed that bucket's quota. It also took CORS rules of any size, and read only the first of two appended exports.

**Cause.** A revoked key left no trace in the config, and an import replaced whatever it found.

**Fix.** From format 4 the config keeps the tokens of revoked keys, and an import leaves those out and says so. It sets only a quota or rules that a bucket lacks. One function reads every JSON file that people give, and refuses what follows the first value.

**Cost.** Eight bytes of config for each revoked key. A cluster that was upgraded from format 3, or has revoked a million keys, cannot know them all, and imports none.

**Test.** `TestAnImportUndoesNothing`, `TestKeysQuotasAndCORSRulesPassToAnotherCluster`, `TestAConfigKnowsItsRevocationsOnlyIfItHasRecordedThemAll`.
