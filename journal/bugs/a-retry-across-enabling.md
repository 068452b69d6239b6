# A retry got 500 once versioning was enabled

**Found by** a tester (a model), with `sequences/01`.

**How it showed.** A conditional write took effect, and its answer was lost. Versioning was then enabled. Every retry got 500, though the write's own file was current.

**Cause.** Rule V2 gives no success to a value from before versioning. It may have lain on one owner, and have replaced the old file only after a reader saw that file under versioning.

**Fix.** That holds only for a plain write. A conditional one has left promises on two owners before the boundary. Any later read meets one, and runs a round that decides between the two files. So if the write has won, nobody has read the old file since, and the write can count as made before the change.

**A wrong guess.** The script asks for proof that the value was decided before the first versioned window. No record shows that, since repair keeps a stamp.

**A slip.** Once a later save had given the key versions, such a write answered with the version null. For a delete that named a marker which never was, as the simulator found. It now names no version.

**Cost.** None.

**Test.** `straddle_test.go` in the simulator.
