# A window that opened late let a deleted file back

**Found by** a tester (a model) on real processes: 30 of 30 files came back.

**How it showed.** The control plane was cut off across a move's start. In the gap a PUT reached a paused server, and its file was deleted. After a second move, or after `grace`, the server woke and stored the file.

**Cause.** [The check for a forgotten delete](a-delete-that-two-moves-hid.md) took a window's start for the end of the one before. But the old owners serve until they are fenced, and a tombstone is dropped by its window, not by its time.

**Fix.** The controller dates each settling, by which the old owners are certainly fenced, and the check goes by that. A write that is later than `grace` and finds no record is also refused if its window has not settled, and the owners have a newer config than its server. A long copy looks at its key again after each settling.

The first fix took the later of the start and the settling. A second tester (a model) showed that with 2 s of skew a window can open early, and that a start which is still ahead switched the check off: 6 of 12 trials. The settling alone now counts.

**Cost.** Two more fields in a route and one in a change, from format 4 on. Before that the bug stays, since older programs drop those fields. More writes to new keys that were held up across two moves get 503. Over a congested link, with moves 0.3 to 2.5 s apart, 12 of 12 long copies to new keys were refused, where 3 of 6 had been.

**Test.** `TestAWindowThatOpensLateLetsNoFileBackAfterASecondMove`, `TestAWindowThatOpensLateLetsNoFileBackAfterGrace`, `TestAFloorThatOpenedEarlyCountsFromItsSettling`. `TestAWindowThatOpensLateLetsNoFileBackDuringAnUpgrade` is expected to fail.
