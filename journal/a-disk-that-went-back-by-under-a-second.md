# A disk of pieces went back by under a second (K31)

**Found by** a tester (a model). The inventory lags by a second, so the rollback was no fault, and the controller gave up on the other holder. That one dropped the last copies when it returned.

**Cause.** That of [K32](the-last-good-copy-was-dropped.md).

**Fix.** That of [K32](the-last-good-copy-was-dropped.md): the holder hands the copies back, and until it has answered they are not called lost. The rollback itself is still not seen. That would take a second sync, of the records' disk, before each acknowledgement.

**Test.** `TestAGivenUpMemberHandsBackTheLastCopy`.
