# Tags whose head had lost never reached the standby

**Found by** a developer (a model), in the design of versions at a standby. The simulator excused it.

**How it showed.** A change of an old version's tags ends in doubt, and another write of the key overtakes it. The tags later show at the primary. The standby never gets them, and its lag is low.

**Cause.** The head that carries the row reaches one owner, and loses. Its row stays, and spreads by repair or by a read. Hints, resyncs and workers all go by heads.

**Fix.** Rule T6. An owner that gets new tags in a row without a head stores a note in the same step. It then confirms the row, and commits a head that changes nothing but says that versions were edited.

**Not built.** Hints for rows would need a new message and a new kind of job, and a resync would still miss the tags. Comparing a row's date with the head's `Edited` needs no note, but misses a row that has lost to a removal.

**Test.** `TestTagsWhoseHeadHasLostReachTheStandby` overtakes the change with a save, a removal and another change of tags, and has a mutant. The seeds of `TestStandby` now compare all tags.

**Cost.** One more head, and one comparison of the key's versions at a standby, for each owner that meets such a row. After a move, that can also be a row whose head won over 16 writes ago, since the last floor.
The tags can show at the primary for about a second before that head is written, and the lag does not count that second.
