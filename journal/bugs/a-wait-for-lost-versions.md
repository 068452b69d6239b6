# A wait for lost versions never ended (open)

**Found by** a tester (a model), who followed the steps after two lost zones in a bucket with versions.

**Cause.** The restore writes a new version, and the lost one goes on counting. `wait`, `status` and `audit` said to write the file again, which does not help, or to delete it, which hides the sound version.

**What changed.** All three now say to remove the version by its id, as the manual does. A tester then found that the audit gives no id for a lost version that is current, so the advice now says which version that is.

**Cost.** None: only the wording has changed.

**Why it is open.** A restore that removed the lost version would destroy one whose bytes come back if a lost disk turns up. A wait that passed over it would call a cluster complete in which a listed version cannot be read. A restore would have to put the bytes back under the old id, as only a standby's worker can.

**Test.** `TestAWaitEndsOnceAVersionedBucketsLostFilesAreRestored` is expected to fail. It also shows that the manual's step ends the wait.
