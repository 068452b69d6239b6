# A late removal destroyed a file in a bucket that had been made again

**Found by** a tester (a model): `calls/09`.

**How it showed.** The network held one attempt at `DELETE ?versionId=null`. It arrived after the bucket had been deleted and made again, and removed the new file.

**Cause.** A reserved removal spared only versions above its ballot, and a new bucket numbers its windows afresh.

**Fix.** It also spares every version in another bucket than its reservation's. That costs nothing.

**Test.** `TestARepeatedCallGetsItsFirstAnswer`, the case `remade`.
