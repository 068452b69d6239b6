# A drain waited for ever for a server that had died in it

**Found by** a tester and a developer (both models), in the fix of [K67](draining-a-salvaged-server.md). It was never released.

**How it showed.** A server that died during its drain was awaited until the controller changed. And a drain let go of a restored server that had live pieces of a deleted group.

**Cause.** Every server has surplus pieces for a while after a move, and its last report said so. Deleted groups were left out of that report.

**Fix.** A server that is down is awaited for such pieces only if a salvage has done without it. Pieces of deleted groups count.

**Test.** `TestADrainEndsThoughItsServerDiesWithSurplusPieces`, `TestALivePieceOfADeletedGroupIsKeptAndReported`.
