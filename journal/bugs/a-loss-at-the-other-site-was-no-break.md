# A loss at the other site was no break

**Found by** a tester (a model).

**How it showed.** After a backup at east came a switch to west, a salvage there, `standby accept`, and a switch back. The next backup at east told of no break, and a plain `prune` removed the only snapshot with the lost files.

**Cause.** A backup asks the cluster for breaks of its own. East had had none, though its workers had deleted files on the operator's word.

**Fix.** An accept since the last snapshot is a break. The config keeps the last one's version, since a new pairing begins with none.

**Turned down.** Setting `BrokenAt`: the workers take that for a loss of the standby's own disks, and compare everything again.

**Cost.** One number in the config. After any accept, `prune` needs `--accept-loss` once.

**Tests.** `TestABackupIsToldOfALossThatItsClusterAcceptedAsAStandby`, which failed without the fix, and `TestAnAcceptedLossOutlastsThePairing`. The tester's script now passes.
