# One busy key stopped listings of versions

**Found by** testers (models), with `versions/11` and `leads/20`.

**How it showed.** While one key of a suspended bucket was saved many times a second, ListObjectVersions spun for 20 s at that key and got 503. No backup got past it.

**Cause.** Each such save removes the null version, and so changes the cut. A listing read up to 1,000 keys before it checked the cut, and then started again.

**Fix** (rule V9). If a page's first key has changed, the listing takes a turn in that key's line, and reads that key alone. The check of the cut stays, so no answer rests on the turn. It serves also where a client keeps removing old versions. A key that has nothing below the page's marker needs no check, or two busy neighbours would starve each other.

**Not used.** A later head's lineage as proof. It does not say which versions the heads between have removed.

**Cost.** A busy key gets a short page of its own, and its saves wait for that one reading.

**Test.** `TestVersionsAreListedPastKeysThatKeepLosingSome`, and the mutant `v9-list-out-of-turn`.
