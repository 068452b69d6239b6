# A revocation fails needlessly beside a drained server

**Found by** a tester (a model). One of six servers was drained and stopped, another died, the ledger took a snapshot, and the members restarted. `baton key revoke` failed and named both. The key was revoked.

**Cause.** Other servers remember both, at versions from before the members' history begins. Any two may be most of an electorate that is unknown.

**Not fixed.** To leave the drained one out would confirm a revocation when it was drained behind a cut and still runs beside the other. Telling the two cases apart needs the history, or the version at which a drain ended, in the config. Draining the dead server mends it.

**Test.** `TestARevocationIsConfirmedWithOneServerDownBesideADrainedOneAfterASnapshot` shows it.
