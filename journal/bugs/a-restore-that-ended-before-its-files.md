# A restore's end reached the standby before its files

**Found by** a tester (a model).

**How it showed.** A standby was promoted while it caught up with a restore that had ended at the primary. It served an old version of a deleted file, and the restore could not be repeated.

**Cause.** A bucket's settings arrive at once, and its versions follow, oldest first.

**Fix.** The copy of a versioned bucket keeps the restore's mark until its partition has applied a pass from after the end. A copy that is created after the end gets the mark too. The resolved time and a switch wait for that, so a repeated restore undoes only writes that the promotion has given up.

**Turned down.** Marking a bucket that was restored before the pairing: a promotion during the first copy would shut it, perhaps with its snapshot pruned. Marking one without versions: it only lacks files, as the lag says, and a repeat could revive deleted ones.

**Cost.** About two seconds of lag at the end of such a restore. If the standby is promoted before then, teams get 409 until the restore has been repeated there.

**Tests.** `standby/restores_test.go`, with two mutants. The tester's script read with the root key, which may read a bucket that is being restored, so it was rerun with a team's key.
