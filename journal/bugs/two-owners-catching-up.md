# K101: a redeploy left two owners catching up at once

**Found by** a tester (a model).

**How it showed.** With no fault, reads of one route got 503 for over 80 s.

**Cause.** A batch needed two owners with every record, and the borrower could be one. The third could be a restarted server that served nothing.

**Fix.** A batch stops only once every owner of its routes [has pulled](settled-before-the-pull.md) since its boot, and the redeploy ends only then. The [hand-back](handing-back-too-soon.md) waits too.

**Test.** `TestNoOwnerIsStoppedWhileAnotherHasYetToPull`.
