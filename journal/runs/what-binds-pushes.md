# What binds the rate with pushes

**The question.** With [the prototype of pushes](direct-reads-on-twelve-servers.md#with-a-prototype-of-pushes), servers' links were no longer full, and the rate did not rise. Were 672 clients too few, or is something else full?
One machine cannot say, since it has no links.

**The method.** Twelve servers and fourteen load machines, AMD EPYC VMs of 8 vCPUs, with round trips of 2 ms through tunnels on their own cores. "base" is 97111c8a and ran first. "push" is the prototype on that commit. Each ran once, with 1,792 clients.

    baton-lab fleet load plan HOST --at TIME --flat-out 15s --paced 3s --sized-for 1000 --workers 128 --rate 280

**The answer.** There were too few clients, and that run had starved servers. With more, pushes give **1.25 times the rate**, which is 1.24 from the links' limit.

- **The tunnels bind, in both runs.** Each machine has one thread that carries both directions, and it was 85 to 98% busy on the servers with pushes. A packet's round trip was 20 to 70 ms. So the rate rose by less than the bytes sent fell: servers still receive three copies of each upload.
- **Holders missed 0.1 to 13% of pushes** (the median one 4%), since they came over 100 ms late. Those with many misses repaired up to 680 pieces, against at most 174 without pushes.
- One load machine of "base" was stopped while it still read its files back, and gave no verdict.

## Flat out

| | base | push |
|---|---|---|
| Calls a second; calls that failed; seconds | 9,901; 0; 13 | 12,349; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 143; 528; 745; 1,836 | 121; 383; 513; 1,023 |
| Load machines; those that lost over a fifth of their CPU | 14; 0 | 14; 0 |
| Without those | the same | the same |
| Of all machines' cold get | 143; 456; 613; 843 | 124; 277; 373; 717 |
| Of all machines' get | 106; 275; 401; 635 | 85.5; 228; 320; 562 |
| Of all machines' put | 321; 665; 884; 1,836 | 254; 461; 614; 1,023 |
| The worst load machine's p99.9, ms; its cores stolen | 787; 0.1 | 530; 0.09 |
| The links' limit, in calls a second; times from it | 15,140; 1.53 | 15,342; 1.24 |
| Bytes that servers sent for each of the clients'; MB/s | 1.5; 4,579 | 0.97; 3,644 |
| CPU for each call in servers; gateways; control members, µs | 3,205; 896; 37.1 | 2,880; 994; 40 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 140; 2.99; 0 | 144; 3.64; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.66; 1.58; 0.45; 0.62; 0.11; 2.45 | 2.98; 1.65; 0.45; 0.63; 0.13; 2.03 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 398; 250; 207; 197; 39.8 | 302; 282; 237; 245; 43.7 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.62; 1.08; 0.3; 0.01; 0.09; 5.95 | 0.87; 1.36; 0.4; 0; 0.17; 5.05 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 51; 173; 1.61; 0.01; 0.92 | 190; 213; 0.65; 0; 0.34 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.9; 2.16; 465 | 3.11; 1.18; 362 |
| MB overdue for coding: at the start; at the end | 1,941; 4,886 | 2,340; 5,454 |

## Flat out: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, base | 499; 0 | 106 | 0 | 44 | 0.07 | 0.13 | 0 | 2.52 | 59.3 | 0.27 |
| A typical cold get, base | 501; 0 | 144 | 0 | 79 | 0.06 | 0.21 | 0 | 4.96 | 59 | 0.31 |
| A typical put, base | 291; 100 | 318 | 0 | 118 | 0.1 | 0.15 | 56.3 | 0.7 | 143 | 0.01 |
| The slowest 1%, base | 65; 92.3 | 637 | 0 | 211 | 0.09 | 0.04 | 80.3 | 74.6 | 264 | 5.82 |
| A typical get, push | 669; 0 | 85.9 | 0 | 38.5 | 0.07 | 0.22 | 0 | 2.31 | 44.4 | 0.41 |
| A typical cold get, push | 676; 0 | 124 | 0 | 68.6 | 0.1 | 0.27 | 0 | 11.3 | 43.7 | 0.32 |
| A typical put, push | 381; 100 | 254 | 0 | 102 | 0.1 | 0.38 | 54.9 | 0.85 | 95.4 | 0.01 |
| The slowest 1%, push | 87; 96.6 | 426 | 0 | 168 | 0.09 | 0.52 | 102 | 13.7 | 134 | 5.91 |

