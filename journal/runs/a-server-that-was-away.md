# A server that was away: slow under overload, and no hang

In [one run](hard-cases-against-0.6.0.md#repair) of `4-records`, a server that had been away for longer than the change log was not complete after 54 s. 0.6.0 took 23 and 30 s. Does it hang, and is that new?

**It does not hang. It missed the limit only while its peers were overloaded, and so did 0.6.0.** Side by side, the new build was no slower. Whether the first run was overloaded is not known, so a regression at full cores is not ruled out.

## The method

    BATON=./baton SIZES=1000000 shared/limits/4-records.py

The script was changed to run on six vCPUs of a crowded 32-vCPU AMD EPYC VM, or on three. The load and the control members shared the servers' cores. Old is a6fdd5b9, and new is 5ede2091.
The first row is the whole script. The others repeat its last step at 70 to 98% of the capacity that it had measured, in builds whose log keeps only 40,000 changes, or 100,000 in the third and fourth rows.
That capacity changed with the machine's other work, so only the second row compares the builds. "Failed" is of the calls in the first seconds of catching up.

| Records | Build | Complete after, s | Failed, % |
|---|---|---|---|
| A million | New | 22 | 0 |
| 500,000, on three vCPUs, both at once | Old; new | 23, 16, 19, 11; 16, 14, 16, 15 | 0.5 to 61; 1.6 to 52 in its first three |
| A million | New | Over 54, in all three | 66, 33, 65 |
| A million, and the sources made to show every row, as 0.6.0 does | New | 17; over 54 in two | 0; 44, 37 |
| A million | Old | 17, 19; over 54 | 0, 0; 84 |

Each of the new build's five slow runs was complete within 3 s of the load's end, which came 56 s after the server's start.

## Where the time went

In one of them, `baton status` counted 200, 166, 133, 113, 88, 59, 33, 3 and 0 exposed routes, at steps of 5 to 6 s. So it went on at an even pace, and the next renewal had yet to complete when the wait ended.
Stacks showed the tasks reading the index, waiting for their peers and their syncs, and in the pacer's pauses, which give such work a tenth of a busy core.

## The suspects

- **4c6247e2 keeps the log for an absent owner.** The script makes more changes than there are files, so the log is trimmed all the same. The source's pause after a page that leaves rows out is not the cause either: with every row shown, it was as slow.
- **ee8c024c holds repair back on full cores.** No stack of nine samples was in that rest. It was not run apart.

## What is left

While a server catches up, its routes cannot bear another fault, and a cluster that is overloaded for want of it stays so for longer. Both sources still read every row of its routes. Hashes of ranges would spare that.
