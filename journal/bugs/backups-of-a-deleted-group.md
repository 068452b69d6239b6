# Restored servers destroyed the pieces of deleted groups (K63)

**Found by** a tester (a model). A third of the files that were whole in the backups were lost by the restore.

**Cause.** A deleted group was taken for proof that its blobs are dead, but restored records name them again.

**Fix.** The rule of [K32](the-last-good-copy-was-dropped.md) holds for deleted groups too. A server reports a live piece of one, and from format 4 on the controller revives the group under its old id.

**Test.** `TestRestoredServersReviveADeletedGroup`, `TestADeletedGroupIsRevivedForALivePiece`, `TestALivePieceOfADeletedGroupIsKeptAndReported`.
