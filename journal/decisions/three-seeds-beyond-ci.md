# Three seeds beyond those of CI

**Problem.** Two seeds had failed in longer runs, and nobody had traced them. Looking for the second found a third. None loses data or gives a wrong answer.

| Seed | Fails at | Check | Cause | State |
|---|---|---|---|---|
| 2103 of `TestVersions` | `708da80f` | untidy | The simulator | Fixed |
| 67 of `TestRetiring` | `2930e8d4` | stuck | [A boot that died unheard](a-boot-that-died-unheard.md) | Already fixed by `d9684bc0` |
| 777 of `TestRetiring`, one of 1,000 | `38b33c66` | untidy | A loss that awaits no disk | [Fixed later](../bugs/a-dropped-group-awaited-a-dead-disk.md) |

## 2103: a backup that nobody mounted

The check said that s5 kept a copy of a coded blob. The first guess, that a former holder had failed to drop its surplus, was wrong: s5's store had one shard and no copy.

One of s5's disks had gone for good. A later fault rolled the same bay back to a backup, which had the copy, and left the bay absent. The checks count the pieces of an absent disk, since it is expected back. So they asked s5 to drop a piece that it could never see.

| Option | Verdict |
|---|---|
| Have the checks pass over a bay that is gone | The rollback would then test nothing. |
| Mount the backup (chosen) | No check changes, and the server must really drop the copy. A rollback with no backup already mounted its disk. |

With that change alone, the seed passes at `708da80f`. `TestABackupOfADiskThatHasGoneIsMounted` scripts the two faults.

## 67: fixed, and not merely reshuffled

A read was refused for 15 s. s5 had been killed before it heard that it was registered, so its next process was in doubt. The pull then needed s4, which was the one fault that stays.

The seed passes at `38b33c66`, which alone proves little, since any change can reshuffle a seed. But the two traces agree for 5,086 lines, and first differ in s5's `disk_in_doubt`. `TestABootThatDiesUnheardLeavesNoDoubt` already scripts that.

## 777: a retired disk that is missing

1. s2 retires a disk, which stays in its list of disks.
2. s2 loses its slot in a group, drops the group, and is given a slot in it again.
3. s2 is killed 0.7 s after the drop. Its stored inventory lags by up to a second, and still shows the group.
4. s2 starts without the retired disk. The group is on no disk and a disk is missing, so `takeLossesAtStart` takes the group to have moved there.
5. A retired disk is never listed as away. So `loseUnlisted` has no disk to await, and notes a loss that no disk's return can end.

Alone, that fault heals once s2 has finished an epoch. Here s1 also lost its disk before then, so the group kept two faults after the retired disk was back, and waited for a salvage.

Two changes seemed worth trying, and neither was built then: end such a loss once no disk is missing, as `Unmarked` does, or do not count a retired disk as missing. Both make a holder count as whole sooner. The first is wrong if a blank disk has replaced one that the inventory never saw, and the second needs to know which disk is the missing one. A mistake there loses blobs, while the bug costs a needless salvage.

## Known issues that still have no test

The refusals on sixty machines and the lost zone among 1,020 servers each have [a suspect from arithmetic](../runs/the-target-on-sixty-machines.md#what-the-code-suggests), and the slow restart has [one from stack dumps](an-overload-must-not-feed-itself.md#founders-that-fenced-each-other). No run has shown that a suspect is the cause. A test of a suspect could pass while the bug stayed, so none was written.
