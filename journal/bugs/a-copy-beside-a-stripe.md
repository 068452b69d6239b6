# A damaged copy beside a whole stripe was not made again

**Found by** the simulator, in seed 1428 of `TestCoding`. Its check was then eased.

**Cause.** Rule B6 took the copies of a coded blob for surplus. Coding also stops where a stripe alone would not be safe, and those copies then stay and count.

**Fix.** Where coding has stopped, repair fetches a copy that another member shows.

**What is left.** The check is still the eased one. The first form asked for all three copies if the first holder has one. That also fails if coding stops just after only two holders have been told to drop theirs, which no repair looks at again. Such a blob has its whole stripe, like any coded one.

**Cost.** A few more copies in such a group.

**Test.** `TestACopyBesideAWholeStripeIsMadeAgainWhereCodingHasStopped`.
