# Changing buckets held up a standby's lag and its switch

**Found by** a tester (a model), on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| While the primary deleted five buckets a second, or gave them versions, `resolved` stood still and `switch` refused | It rose only at a look that found no bucket to delete or to settle, and each takes a few looks | Each such bucket holds it only at the last look that found nothing to do about that bucket | `TestTheTeamsAdvanceWhileBucketsKeepBeingDeleted` |
| While buckets were being made, `switch` said that the primary's history had a break | It read the primary's config first. A worker noted a later point in between, which that config did not continue | Commands read the standby first, as workers do | `TestACommandTakesNoWorkersLaterPointForABreak` |

**Cost.** None. A switch still waits until the teams are whole.
