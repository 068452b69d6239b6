# A slow status never arrived, and reports walked every route

**Found by** a developer (a model), after a full restart with 200,000 routes on too few cores. `baton status` timed out, and servers counted as down for half a minute. These are [the two suspected causes](../decisions/five-failures-in-small.md). That restart has not been repeated since the fixes.

**Causes.** The client gave each attempt 3 s, so it gave up every walk that took longer, and ordered another. And a server whose disk was in doubt looked through all its routes for backups before each report, until the last of them had been renewed.

**Fixes.** After an attempt with no answer, the client asks for the last change, which is cheap. The controller that answers gets 12 s for the status. A longer attempt for all would have slowed the failover from a paused controller.
A server that has found no route to be aside or a backup looks again only once the config has changed.

**Wrong guesses.** A console does not forward `Latest`, so that could not be the cheap question. One attempt at it was too few: it went to the next member, which was not the controller.

**Cost.** A slow controller still walks once in vain. A `wait` can overrun its timeout by a slow walk, or by one more attempt while no member answers.

**Tests.** `TestAStatusThatTakesTheControllerFourSecondsArrives`, `TestAPausedControllerHoldsUpAStatusForOneAttempt`, `TestAReportFromADiskInDoubtWalksNoRoutesWhileNothingChanges`.
