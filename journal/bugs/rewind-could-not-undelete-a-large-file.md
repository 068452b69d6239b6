# A rewind could not undelete a large file

**Found by** a tester (a model). It came with the rule that a rewind writes only on the version that it has listed. No release had it.

**How it showed.** For a deleted file of over 1 MiB, every rewind failed with "it was written during the rewind".

**Cause.** A large copy tests its condition before it begins. A read gives no record for a deleted key, so the test ran on an empty one, which is not the delete marker that the rewind names. Every test of rewind had small files, or parts.

**Fix.** If the key has no file and the condition names a version, only the commit tests it. Complete's early test reads the marker itself, and no other write has one.

**Cost.** Such a copy that is refused moves its bytes first.

**Test.** `TestARewindPutsBackFilesOfEverySize`, which failed without the fix.
