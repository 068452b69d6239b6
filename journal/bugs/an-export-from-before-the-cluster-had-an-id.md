# An export during an upgrade took a later change for a rollback (partly open)

**Found by** a tester (a model), 2 of 2.

**How it showed.** `export --to` ran during an upgrade from 0.2.0. Once a quota had changed, every later export said that the cluster may have gone back. In an upgrade from 0.3.0, it also failed through a console that still ran the old program.

**Cause.** The file held a point from before the cluster had an id, which an upgraded cluster took for one that it had lost. And the steps of an upgrade left out the consoles.

**Fix.** The steps restart the consoles. A point with no id was made to say nothing, but a second tester (a model) showed that the export then dropped a key that a rollback had lost. That was worse, so it was undone.

**Test.** `TestAPointFromBeforeTheClustersIdIsNoRollback` is expected to fail. The manual's step has none.
