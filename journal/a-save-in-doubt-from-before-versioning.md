# A save in doubt from before versioning replaces a file

**Found by** a reader of the manual (a model), in rule V2. The simulator shows it.

**How it shows.** A plain save reaches one owner, and its server dies. Versioning is enabled while that owner is out of reach, and a listing shows the earlier file. Then the owner returns, and the save replaces that file, which is not kept.

**Cause.** Enabling waits for two owners. Both files are the null version, so nothing carries the older one into a row. A write or delete after the enabling shuts the save out (rule V4), and a read does not.

**Not fixed.** Neither of these was built:
- Enabling could wait for all three owners. One dead server would then refuse it until that is replaced.
- Every read and listing of an older file could run a round until the window has completed. That turns a bucket's reads into writes while a server is down.

**Test.** `TestASaveInDoubtFromBeforeVersioningReplacesNoFileThatIsSeenAfterwards` is expected to fail.
