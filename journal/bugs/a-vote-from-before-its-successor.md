# A replaced process counted its own earlier vote

**Found by** seed 170 of `TestEncrypted`, after other changes had reshuffled it.

**How it showed.** A frozen server's name was given to a new machine, and the old process woke. It stored a delete on its own disk, and then heard of its successor.
A paused owner answered 300 ms later. The old process acknowledged the delete, which one disk in use had.

**Cause.** A replaced process refuses requests, its own included. Nothing withdrew a vote that it had given before.

**Fix.** A write that ends in a replaced process has an unknown outcome. That covers its own copies of the bytes too.

**Turned down.** Sending the commit again without its own vote. A blob's copies would have needed the same.

**Cost.** Writes that are under way in such a process get 500, even if two other servers have them.

**Tests.** `TestAReplacedProcessAcknowledgesNoWriteThatItHadBegun`, and the mutant `deposed-acknowledges`. The mutant `deposed-counts-itself` now breaks both guards.

A tester (a model) then read that a change of tags lacked the check. It has it now. `TestAReplacedProcessAcknowledgesNoTagsThatItHadBegun`
