# An abandoned save lands after a removal of the null version

**Found by** a tester (a model), on real servers. 0.5.0 has it too.

**How it showed.** In a suspended bucket, the PUT of a new key waited in a paused server, behind a proxy that hid its client's close. A `DELETE ?versionId=null` got 204 two seconds later. The PUT then landed. After a delete with no version id it is refused.

**Cause.** A removal that finds no such version writes nothing, so the late save finds its key unchanged. That is right for an id, which no later write can have. But any save in a suspended bucket becomes the null version.

**Fix.** The removal [commits the head again](../decisions/one-place-for-each-write.md) under a new origin. That was first turned down, since it changes rule V6 in three ways. A call that now only reads would need room, and a turn in the key's line. The feed would report a change of a key that has not changed. And a removal that is itself late would refuse saves that are still wanted.

**Test.** `TestAnAbandonedSaveLandsAfterNoRemovalOfTheNullVersion`.
