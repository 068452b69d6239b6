# A standby removed newer versions to put back an old one

**Found by** a review (a model). The manual had it as a limit.

**How it showed.** A standby lacked an old version, or the bytes of an old one in parts. A worker removed all newer versions of the key, and copied them again. If the primary was lost just then, so were they.

**Cause.** A key took new versions only on top.

**Fix.** A copy can become a row beneath the head, in two writes. The first decides a head that awaits an id between those of the hole's neighbours. The second is an ordinary copy or Complete, whose head keeps the current version and carries the copy as that row.

A head that loses leaves its row on any owner that took it, and that row could bring back a version which the source removes later. So an awaited id is hidden, and every next head but the fill puts it in gone.

**Turned down.**
- Writing the row with no round. A paused worker's row could land after the version's removal, and Tidy would not meet a Complete's promise.
- Keeping the id in gone until the fill. A finishing head that lost would leave a tombstone, which passes any row.
- Copying on top, and removing the first copies afterwards. The old version would be current meanwhile, and ids would not rise with dates.

**Cost.** Format 6 at the standby, and two writes for each hole. The old way is left for format 5, and for neighbours whose ids are a nanosecond apart.

**Tests.** `TestAHoleIsFilledBeneathTheNewerVersions`, `TestFilledHolesAreFoundByTheirIDsAndOutlastTheSweep` and `TestAFillThatHasLostBringsNoVersionBack`, with three mutants. `TestAStandbyPutsBackOldVersionsBeneathTheNewerOnes` has a file of parts.
