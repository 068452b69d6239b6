# An export during an upgrade took a later change for a rollback

**Found by** a tester (a model), 2 of 2.

**How it showed.** `export --to` ran during an upgrade from 0.2.0. Once a quota had changed, every later export said that the cluster may have gone back. In an upgrade from 0.3.0, it also failed through a console that still ran the old program.

**Cause.** The file held a point from before the cluster had an id, which an upgraded cluster took for one that it had lost. And the steps of an upgrade left out the consoles.

**Fix.** A point with no id says nothing. The steps restart the consoles.

**Cost.** A rollback from such a point is not noticed by its point.

**Test.** `TestAnUpgradedClusterTellsThatItHasGoneBack`. The manual's step has none.
