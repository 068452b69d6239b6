# K96: the steps for going back a release lost files

**Found by** a tester (a model).

**How it showed.** Servers were taken back "one at a time, each with an empty directory", as the manual said, and routes lost two or three owners.

**Cause.** Each step destroys a copy, and the manual named no wait between two.

**Fix.** The procedure is now a `baton redeploy` whose command empties the server. The controller then clears a server only when the others have all that it holds.

A second tester (a model) found that this resumed the upgrade's unfinished redeploy, so the steps now begin with `--abort`.

**Cost.** Every server that goes back is refilled.

**Test.** `TestARedeployThatEmptiesEachServerLosesNothing` runs the procedure, with one program. The fault was in the manual, so it passed before too.
