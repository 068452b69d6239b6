# A split refused every DeleteObjects that was waiting

**Found by** tracing the 503s that `stress/02` still got: 54 and 52 in two runs of 100 parallel calls, on keys that nobody had written.

**Cause.** A call that has waited may go on if an owner has had the key's value and the floor since it arrived. The deletes made their route split, and each half took its floor for new. A patched build showed the age of every key falling to zero at one moment, with no change of floor or window.

**Fix.** A half inherits the time of its parent's floor, as it does the floor. In one run since, no call was refused.

**Cost.** None. The sweep's wait before it raises a mark no longer starts again at a split.

**Test.** `TestAKeyKeepsItsAgeThroughASplit`, which failed without the fix.
