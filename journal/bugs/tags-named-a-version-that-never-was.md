# A change of tags named a version that never was

**Found by** a tester (a model), with `rollout/04`. No release had the bug.

**How it showed.** With versioning suspended, PutObjectTagging beside a save answered with a long id, where every version is null.

**Cause.** The call named its version by the last head that it had seen. After a save had overtaken it, that head's null version was another.

**Fix.** It keeps the name from the head under which it has read the version.

**Cost.** None: it asks nobody anything more.

**Test.** `TestARetagOfANullVersionThatASaveOvertakesNamesNull`.
