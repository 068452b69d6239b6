# A test's flipped bit was sometimes no damage

**Found by** a run of the tests, in which `TestAQueueGivesOutNoDamagedByte` failed once.

**Cause.** The test wrote the plain byte, with one bit flipped, into a spool that is encrypted under a random key. One time in 256 that equalled the stored byte. With twelve tries, about one run in twenty failed.

**Fix.** The test flips a bit of the stored byte. Its demands are the same, and the product is unchanged.

**Cost.** None.
