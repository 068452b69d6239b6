# A rewind takes an older version for one that has gone

**Found by** a tester (a model).

**How it showed.** With versioning suspended, saves replaced the null version and the null marker that had been current at `--to`. The rewind put back a stale file and a deleted one, and exited 0.

**Cause.** It took the newest listed version that is no later than that time, and a history does not show its holes. For the same reason it deleted a key whose versions of that time had all expired.

**Fix.** From format 6, a row has the date of the version that replaced it. A version that a removal makes current again has the span in which it was away, and a head has the date since which its key has had a version. Listings show these, and the rewind names and leaves a key unless they prove what was current.

A tester (a model) then rewound a restored bucket to a time before the restore, which deleted every file: the new dates proved that no key had had one. A restore's first write of a key now notes that its past is unknown.

**Turned down,** from reading. Refusing a key whose head has a cut after that time would refuse every key of which a rule has since expired an old version. Refusing a key with a later null version would refuse a bucket that was suspended and then overwritten, though the right version is there. If each version had the date of the one before it, the removal of a later version would hide that nothing else is missing.

**Cost.** Up to 37 bytes in each head and row. A key that was first saved after `--to` and before versioning was enabled is named, and not deleted, since that save may have replaced a file. A version that has been away twice is not trusted for the time in between.

**Left open.** A row from before format 6 has no date. It is trusted if the key has lost nothing since, or if a rule would explain the loss. A standby dates its rows by the versions that it has copied.

**Tests.** `TestARewindTakesNoOlderVersionForOneThatHasGone`, `TestARewindKnowsWhichVersionsItMayMiss`, `TestARestoredKeyMayHaveHadAFileAtAnyTime` and `TestWhatIsCertainOfVersionsFromBeforeFormatSix`.
