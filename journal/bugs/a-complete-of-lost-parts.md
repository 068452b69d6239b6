# A Complete acknowledged a file whose parts were lost

**Found by** a tester (a model).

**How it showed.** After a salvage, a Complete got 200 and replaced an intact file with one that could not be read.

**Cause.** No audit looks at the parts of open uploads, and a Complete never asked for their bytes.

**Fix.** A Complete counts the pieces of any blob whose group has been salvaged. A lost part gets 400 `InvalidPart`, and can be sent again.

**Cost.** Once a cluster has been salvaged, a Complete reads the records of its parts again.

**Test.** `TestACompleteRefusesAPartThatASalvageHasLost`.
