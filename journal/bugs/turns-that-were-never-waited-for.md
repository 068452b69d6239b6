# A conditional write was excused for turns that it never waited for (open in part)

**Found by** a developer (a model), as what was left of [a pause that excused itself](a-pause-that-excused-itself.md).

**How it showed.** After two slow commits a server was paused. A create reached it, its client gave up unseen and deleted the key, and the create then landed.

**Cause.** Rounds take turns, so every conditional write could wait for six more commits before it was late. It got that time wherever it had been held up, and with no bound of its own.

**Fix.** Only the time that a write's rounds have waited for their turns and promises is excused, and at most 1 s of it. On real processes, 0 of 15 such deletes were then undone, where 14 had been.

**Cost.** On slow disks more racing conditional writes get 503. In `TestConditionalWritersTakeTurnsOnSlowDisks`, with 12 writers and syncs of up to 300 ms, 3 to 5 tries in 100 fail, where 2 did. With 3 writers and 900 ms, 2 or 3 do, where none did.

**Still open.** A hold-up inside that wait looks like the wait, so a write can land up to 1.3 s late. With no excuse at all, 28 tries in 100 failed in that test, and as many when only the waits for a rival's visible promise were excused: most waiting is done at the owners.
They could report how long they made a round wait. That would leave only real waits, which can undo a write too, and was not built.

**Test.** `TestSlowCommitsExcuseNoConditionalWriteThatWasHeldUp`. `TestAConditionalWriteThatIsHeldUpInItsTurnUndoesNoLaterOne` is expected to fail.
