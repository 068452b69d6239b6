# An abandoned removal destroyed later tags

**Found by** reading the code (a model), while [other writes' guards](tags-that-no-guard-saw.md) were mended.

**How it showed.** In the simulator. A client gave up on the removal of a version, and then tagged that version. The removal landed afterwards.

**Cause.** A removal by id was taken to be safe at any time, since no id comes back.

**Fix** (rule T5). A late removal looks at the version's tags in its round, and is refused if they are dated after it came.

**Not used.** Tags that the call has seen in time, as for other late writes. A DeleteObjects cannot read a thousand rows within a second on a busy cluster, and would then be refused for every version that was ever tagged.

**Cost.** A late removal reads its rows again if the key has been edited meanwhile. A jump of the cluster's time can still hide the change.

**Test.** `TestAnAbandonedRemovalDestroysNoLaterTags`, and the mutant `t5-remove-later-tags`.
