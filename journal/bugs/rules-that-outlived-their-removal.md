# Lifecycle rules deleted after their removal, after a jump of the clocks, and too late

**Found by** a tester (a model), as `versions/14`, `versions/06` and `versions/07`. The fixer (a model) found the cases of uploads and of `NewerNoncurrentVersions` by reading.

**How it showed.** A paused server went on deleting files seconds after their rule was gone. Clocks that jumped soon after a cluster's first rule had it delete new files, and any jump ended open uploads. An undeleted file expired a whole period late, and so did an old version that a save had pushed past those that a rule keeps.

**Causes.** A pass asked for the latest config once, and its writes checked nothing. The calendar began a tick after the first rule, and believed whatever time it was then. Uploads did not use it. The schedule took every change of a key for a new file.

**Fixes.**
- Rule V18. The fence and the check of the rules were not enough: a server that is paused just before its commit stores the tombstone on its own disk when it wakes, and a later read takes that for the winner. So a rule's write goes to another owner first.
- The calendar begins with the first bucket, and uploads expire by the cluster's time less its jumps.
- A changed key is judged by its own records. That also covers those which a server pulls onto an empty disk.
- A schedule is made anew when its server takes over the keys of one that is away, though the floor stays (`TestFilesExpireWhileTheServerInChargeIsAway`).

**Cost.** A rule's write takes one more round trip. Withdrawing a rule renews the bucket's routes, so it needs two owners of each. The config of an idle cluster changes every ten minutes, so two tests of an idle config now allow the calendar's steps, and still nothing else. In a bucket with rules, the owner in charge reads each changed key once.

**A regression.** The first fix renewed at every edit, and refused at 64 windows. No window completes while an owner is down, so a tester (a model) filled the chain with edits, and could then remove neither the rule nor the bucket. Edits now renew only up to 16 windows. Past that they wait 2 s in place of the fence, so a write that is held up after its last check can still land. No client can tell it from one that landed before the removal: it had its promise before that check, so a read or listing that shows the file runs a round, which shuts it out. An attempt to show otherwise became `TestARemovedRuleDeletesNoFileThatIsSeenAfterManyEdits`. `TestRulesCanBeEditedWithoutEndWhileAnOwnerIsDown` failed before that.

**Left.** A rule's `Date` still believes a jump after seven days. To refuse it for ever would make every outage of the controller delay that date, and a cluster that was born in 1970 never reach it. Dates from before an upgraded cluster's calendar began are believed.

**Tests.** `TestARemovedRuleDeletesNothing` and `TestARemovedRulesWriteThatWasOnItsWayIsFenced` with three mutants, `TestAJumpBeforeTheFirstRuleIsNoAge`, `TestAJumpEndsNoUpload`, `TestAnUndeletedFileExpiresByItsOwnDate`, `TestAnOldVersionGoesOnceItIsNoLongerAmongTheNewest`.
