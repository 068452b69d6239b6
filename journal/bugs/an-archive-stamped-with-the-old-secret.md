# A member refused its own config after a rotation (K117)

**Found by** a tester (a model). The old secret's line was removed right after `secret retire`, and no member started again.

**Cause.** The archive was stamped with the oldest active secret alone.

**Fix.** It is stamped with every secret in the file, and opens with any one.

**Test.** `TestAnArchiveOpensWithTheNewSecretAlone`.
