# A new disk's label was never synced

**Found by** seed 178 of `TestVersions`, after other fixes had reshuffled it.

**How it showed.** A server was killed in its first start on an empty disk. A power cut early in its next start left both copies of the label empty, and it then refused the disk. The disk held no piece.

**Cause.** The second start read the label from the page cache, took it for synced, and made the data file.

**Fix.** A label that no data file follows is written and synced again.

**Cost.** One more open at each start.

**Test.** Only that seed, which the next reshuffle will move. It needs a test of its own.
