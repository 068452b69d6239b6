# One crash in an upgrade from 0.4.0 refused every team's key

**Found by** a tester (a model).

**How it showed.** A redeploy had stopped one of four servers, and another crashed. The other two refused the teams' keys for 71 s.

**Cause.** Too few servers noted the next version. In format 4 every question to the controller waited for that version, since a member of 0.4.0 shows one without announcing it. From format 5 on, and so in an upgrade from 0.5.0, none waits.

**Fix.** Once all members have been upgraded, questions pass a waiting version whatever the format is.

**Cost.** None. They still wait while a member of 0.4.0 runs, or while one is absent.

**Test.** `TestUpgradedMembersAnswerBesideAVersionThatWaitsInFormat4`.
