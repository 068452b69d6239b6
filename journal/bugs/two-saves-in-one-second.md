# Two saves in one second passed for one (K104 and K53)

**Found by** a tester (a model). A file was saved, read and saved again at once. `If-Modified-Since` then got 304, and a download that was resumed by date spliced two versions. The same happened for any two saves after a file had had a future date.

**Cause.** HTTP dates are in whole seconds, and a record did not say that an earlier value shared its second.

**Fix.** A write's queries return the dates of the key's stored value and of the other writes under way. If one is in the write's own second or later, the record is marked `SharedSecond`, and a date equal to its own counts as changed. Showing such a file with the next second's date was rejected: a third save that commits across the boundary would share that one. Files that were saved before format 4 have no mark.

**Cost.** One byte in each record. A marked file is sent again to a client that asks by its date alone.

**Test.** `TestAFileSaysWhetherItsSecondIsShared`, `TestADateThatTwoVersionsShareVouchesForNeither`.
