# An abandoned removal destroyed later tags

**Found by** reading the code (a model), while [other writes' guards](tags-that-no-guard-saw.md) were mended.

**How it showed.** In the simulator. A client gave up on the removal of a version, and then tagged that version. The removal landed afterwards.

**Cause.** A removal by id was taken to be safe at any time, since no id comes back.

**Fix** (rule T5). A late removal looks at the version's tags in its round, and is refused unless their ballot is below that of a head which it has seen in time.

**The first fix** went by the tags' dates, since a DeleteObjects cannot read a thousand rows in time. A jump of the cluster's time then hid the change. But one look at the head does for all its rows. A gateway that was itself held up also took a late reservation, which made the removal look new. It now adds the date.

**Cost.** A late removal reads its rows again if the key has been edited meanwhile. A DeleteObjects makes one more query for each key whose versions it names. If that is late and the key has been written, its versions whose tags were ever changed are refused.

**Test.** `lateremoval_test.go` in the simulator, and the mutant `t5-remove-later-tags`.
