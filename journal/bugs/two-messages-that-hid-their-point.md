# B97: two messages hid their point

**Found by** a tester (a model) who carried out the manual.

**How it showed.** With no controller, `baton status` ran two messages together. `baton salvage` buried the groups at stake among those of 0 B.

**Fix.** The member's own reason stands alone. The largest groups come first; none is left out, since a lost disk takes the measure of its groups with it.

**Cost.** None.

**Test.** `TestASalvageShowsItsLargestGroupsFirst`. The first message has none.
