# The manual gave the standby's commands to the role operate

**Found by** a tester (a model).

**How it showed.** The table of roles let `operate` run all but five commands. `baton standby` was not among those, and refused it.

**Cause.** The refusal is meant: whoever can make a cluster a standby can give it any keys. The table was never changed.

**Fix.** The table and the standby's page say so. `standby status` needs the secret too, since it names teams' files. The lag is in `baton status`, for every role.

**Cost.** None. Whoever promotes a standby needs its secret, as before.

**Test.** None, since only the manual has changed.
