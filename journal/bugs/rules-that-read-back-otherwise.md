# Lifecycle rules did not read back as they were put

**Found by** a tester (a model), as `users/02`.

**How it showed.** OpenTofu waited for three minutes for each rule that it had put, and failed. One rule read back in a form that was refused.

**Cause.** Only a rule's meaning was stored, and the header on the least size of transitions was dropped.

**Fix.** From format 6 a rule keeps its spelling, and that header's value, in one byte. The document may have 1 MiB, since the XML of 1,000 rules can pass half of that. What is stored stays within 512 KiB.

**Cost.** A byte for each rule. A rule with neither `Prefix` nor `Filter` stays refused, and so does a filter by size. OpenTofu itself was not run.

**Test.** `TestLifecycleRulesReadBackAsTheyWerePut`.
