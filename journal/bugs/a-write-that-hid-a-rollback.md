# A write after a rollback replaced the standby's last copy

**Found by** a tester (a model). [An earlier fix](a-doubt-that-cost-the-last-copies.md) had left it open.

**How it showed.** The primary's disks went back by a few seconds, which shows only as a doubt. A client saved or deleted a lost file's key before the workers had compared it. They replaced the only copy, and the doubt ended with no word to the operator. So did 17 conditional writes. And soon after a switch, a conditional write made a break though nothing was lost.

**Cause.** The workers could not tell a write that had replaced the copy's original from one that had found it gone. Only conditional writes say what they replace, for 16 writes, and by the origins of their own site.

**Fix.** The source records the fact. After a doubt, a key's first write or change of tags notes a seam: the date of the state that its query found, by the name that both sites use. Later writes hand it on. A copy that is later than that state, and from before the seam's window, was lost, and makes the doubt a break. The search of the lineage is gone.

**Turned down.**
- Taking each overwrite during a doubt for a loss. Every power cut of a busy primary would need `accept`.
- Holding overwrites until the comparison ends. It misses a rollback whose every key has been written again.
- Checking that the logs continue the feed's cursors. A worker copies the newest record, which can be ahead of its cursor.
- One seam for each key. Servers that return one by one raise a doubt each, and a second power cut would erase the first one's evidence.
- Telling later writes by date. Of two concurrent saves, both find the old state, and the earlier may be copied.

**Cost.** Once a cluster has had a doubt, each record that is written has about 25 bytes more, and up to 200 if its key has been written between eight doubts. No write gains a message or sync. A key that meets eight doubts before the workers compare it needs `accept`.

**Tests.** `TestADoubtLetsNoLaterWriteHideALoss` and `TestADoubtLetsNoChangeOfTagsHideALoss` put the simulated disks back, and have four mutants. They and `TestADoubtTakesWritesThatFollowTheCopy` replace two tests that only told the workers of a doubt. `TestADoubtSoonAfterASwitchTakesConditionalWrites` now cuts the power too.

**The first fix trusted window numbers.** A tester hid a loss in two ways: a rollback across a handover gave the lost window's number out again, and after a switch a file's window was the other site's. A copy now counts as later only if its date is also within 500 ms before the seam, or after it. Two first saves that overlap and are dated further apart can so need `accept`. `TestOnlyACopyFromWithinASeamIsLost`

**A loss that outlived its doubt.** The same tester removed a version just as a doubt ended. A worker judged that by its old view, and the next power cut was a break with nothing kept. The finding now names the doubts that had ended, and is void once another has. `TestAComparisonSettlesADoubt`
