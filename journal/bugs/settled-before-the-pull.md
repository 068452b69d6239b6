# K99: settled was said while a restarted server served nothing

**Found by** a tester (a model).

**How it showed.** `wait --until settled` returned during a restarted server's pull. One crash then refused its routes for over 60 s, and `status` counted none as refusing.

**Cause.** The two other owners settle the renewal by themselves.

**Fix.** The controller knows which owners have pulled a window that was fixed after their boot. Until one has, its route is awaited, is short, and does not count it toward a quorum.

**Cost.** The wait lasts as long as the pull.

**Test.** `TestSettledWaitsForARestartedOwnersPull`.
