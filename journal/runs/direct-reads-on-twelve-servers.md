# Direct reads on twelve servers

**The question.** One machine has no links between servers. Where links bind, what do direct reads gain by themselves, and what do they do to the tail when a holder dies?

**The method** is that of [the earlier runs](twelve-servers-in-turns.md), with `--flat-out 15s --paced 55s --sized-for 750 --workers 48 --rate 280`, and no drain.
"base" is 2d3c90d5. "reads" is 11346281, whose only change to a call's path is direct reads. It ran first. Each ran once, so small differences mean nothing.

- **The rate rose 1.21 times,** where the model had 1.4. Servers sent 1.51 bytes for each of the clients', from 1.89, and the links were full again.
- **The main job's p99.9 went from 125 to 92 ms,** and a typical cold GET from 16 to 11. The server that lost power does not show. No call failed, and no answer was wrong.
- **A call costs servers 7 to 14% less CPU, and gateways 9 to 16% more,** flat out and in the main job.
- **The slowest 1% are PUTs,** which still cross the servers' links three times.
- **The calm span is not steady.** Coding works off what flat out left overdue, and "reads" had more of that.
- These hosts stole a quarter as much as those of the earlier runs, so the waits of the two do not compare.

### The runs

| | base | reads |
|---|---|---|
| Machines recorded: servers; gateways | 12; 14 | 12; 14 |
| What servers can send each other, MB/s: in all; the median | 5,313; 464 | 5,313; 464 |
| Answers checked; problems | 626,735; none | 677,498; none |

### Flat out

| | base | reads |
|---|---|---|
| Calls a second; calls that failed; seconds | 9,523; 0; 13 | 11,566; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 56.1; 276; 415; 870 | 43.7; 220; 357; 885 |
| Load machines; those that lost over a fifth of their CPU | 14; 4 | 14; 0 |
| Without those | 54.1; 270; 409; 666 | the same |
| Of all machines' cold get | 60.8; 241; 318; 550 | 43.5; 157; 222; 365 |
| Of all machines' get | 31.6; 185; 271; 686 | 29.9; 128; 194; 362 |
| Of all machines' put | 100; 362; 516; 870 | 98.9; 312; 441; 885 |
| The worst load machine's p99.9, ms; its cores stolen | 487; 3.98 | 371; 0.09 |
| The links' limit, in calls a second; times from it | 19,449; 2.04 | 19,376; 1.68 |
| Bytes that servers sent for each of the clients'; MB/s | 1.89; 5,533 | 1.51; 5,367 |
| CPU for each call in servers; gateways; control members, µs | 3,094; 686; 35.4 | 2,673; 749; 26.9 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 146; 3.15; 0 | 147; 3.27; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.54; 1.39; 0.48; 0.55; 0.45; 2.22 | 2.69; 1.41; 0.48; 0.63; 0.78; 1.88 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 489; 347; 200; 194; 37 | 516; 294; 244; 236; 40 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.48; 0.84; 0.3; 0; 0.57; 5.77 | 0.61; 1.01; 0.35; 0; 0.57; 5.32 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 48.4; 170; 0; 0; 0 | 59.2; 206; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.78; 3.78; 590 | 2.88; 4.77; 655 |
| MB overdue for coding: at the start; at the end | 1,540; 3,120 | 1,844; 4,602 |

### The main job: from 5 s before the move to 25 s after

| | base | reads |
|---|---|---|
| Calls a second; calls that failed; seconds | 3,920; 0; 30 | 3,918; 0; 30 |
| Median; p99; **p99.9**; longest, ms | 16.5; 75.1; 125; 297 | 11.7; 51.3; 91.9; 200 |
| Load machines; those that lost over a fifth of their CPU | 14; 0 | 14; 0 |
| Without those | the same | the same |
| Of all machines' cold get | 16.7; 58.3; 88; 176 | 11.4; 38.4; 79.2; 124 |
| Of all machines' get | 10.7; 51.1; 92.3; 267 | 8.52; 34.2; 66; 169 |
| Of all machines' put | 29; 102; 172; 297 | 23; 67.8; 116; 200 |
| The worst load machine's p99.9, ms; its cores stolen | 222; 0.43 | 129; 1.1 |
| The links' limit, in calls a second; times from it | 19,820; 5.06 | 19,828; 5.06 |
| Bytes that servers sent for each of the clients'; MB/s | 2; 2,357 | 1.63; 1,926 |
| CPU for each call in servers; gateways; control members, µs | 4,281; 751; 133 | 3,980; 869; 116 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 160; 3.3; 0 | 160; 3.18; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.47; 0.99; 0.36; 0.39; 0.49; 3.88 | 1.38; 0.89; 0.34; 0.38; 0.34; 4.57 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 218; 152; 98.7; 94.6; 25.4 | 174; 114; 91.3; 103; 23.7 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.2; 0.43; 0.14; 0; 0.35; 7.16 | 0.24; 0.46; 0.14; 0; 0.24; 7 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 19.1; 67.4; 0; 0; 0.01 | 19.1; 68.7; 0; 0; 0.01 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 1.81; 2.53; 246 | 1.74; 0.82; 210 |
| MB overdue for coding: at the start; at the end | 1,860; 3,021 | 2,122; 2,673 |

### The main job: from 5 s before the move to 25 s after: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, base | 441; 0 | 10.8 | 0.59 | 5.44 | 0.05 | 0 | 0 | 1.14 | 3.49 | 0.1 |
| A typical cold get, base | 451; 0 | 16.4 | 0.59 | 5.47 | 0.05 | 0 | 0 | 6.62 | 3.57 | 0.11 |
| A typical put, base | 269; 100 | 29.1 | 0.59 | 10.2 | 0.08 | 0 | 6.49 | 0.64 | 11.1 | 0.02 |
| The slowest 1%, base | 58; 93.1 | 95.3 | 1 | 44.1 | 0.09 | 0 | 22 | 4.79 | 22.4 | 0.88 |
| A typical get, reads | 445; 0 | 8.58 | 0.62 | 5.08 | 0.05 | 0 | 0 | 0.35 | 2.42 | 0.06 |
| A typical cold get, reads | 457; 0 | 11.3 | 0.59 | 7.19 | 0.05 | 0 | 0 | 0.93 | 2.45 | 0.08 |
| A typical put, reads | 269; 100 | 22.7 | 0.57 | 8.08 | 0.07 | 0 | 4.99 | 0.41 | 8.54 | 0.02 |
| The slowest 1%, reads | 59; 72.9 | 64.6 | 1.31 | 33.5 | 0.09 | 0 | 13.6 | 4.05 | 11 | 1.15 |

### Phases, in seconds

| | Began | How many | Half after | 90% | The last | While the last were left |
|---|---|---|---|---|---|---|
| The record of node5 stops for 22 s, base | 2.26 |  |  |  |  |  |
| The move's routes settle, base | 0 | 5,000 | 0.72 | 0.95 | 1.19 |  |
| The move's routes are complete, or have a stand-in, base | 0 | 5,000 | 1.43 | 1.89 | 1.89 |  |
| Routes of servers that are down can bear another fault, base | 4.73 | 10,000 | 2.39 | 2.95 | 2.95 | servers down: [s5] |
| The record of node5 stops for 22 s, reads | 2.22 |  |  |  |  |  |
| The move's routes settle, reads | 0 | 5,000 | 0.67 | 0.9 | 0.9 |  |
| The move's routes are complete, or have a stand-in, reads | 0 | 5,000 | 1.59 | 1.82 | 1.82 |  |
| Routes of servers that are down can bear another fault, reads | 4.83 | 10,000 | 2.17 | 2.17 | 2.42 | servers down: [s5] |

## With the new queues

**The question.** Do the queues, the three rules for late writes and the stores' changes refuse anything, or cost rate or tail, where links bind and hosts steal cores?

"queues" is 2b52686e, which also has limits, meters and sessions. It ran first, on other machines than the pair above, and "reads" ran again.

- **They refuse nothing and cost no rate.** The links bind as before, and a call waits under 0.1 ms for its turn.
- **Servers' CPU for each call fell by 3 to 6%.** One machine had shown 15%, mostly from the scrubber.
- **The tail did not change,** once the starved load machines are left out. One that lost 4.6 vCPUs made the 248 ms.

### Flat out

| | reads | queues |
|---|---|---|
| Calls a second; calls that failed; seconds | 9,558; 0; 14 | 9,625; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 57; 218; 302; 535 | 55.5; 233; 328; 731 |
| Load machines; those that lost over a fifth of their CPU | 14; 5 | 14; 2 |
| Without those | 52.9; 203; 282; 491 | 54.1; 229; 323; 602 |
| Bytes that servers sent for each of the clients'; MB/s | 1.5; 4,411 | 1.49; 4,402 |
| CPU for each call in servers; gateways; control members, µs | 3,280; 972; 30.3 | 3,177; 914; 32.8 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.67; 1.44; 0.42; 0.63; 0.23; 2.26 | 2.56; 1.4; 0.42; 0.62; 0.39; 2.19 |

### The main job: from 5 s before the move to 25 s after

| | reads | queues |
|---|---|---|
| Calls a second; calls that failed; seconds | 3,911; 0; 30 | 3,929; 0; 30 |
| Median; p99; **p99.9**; longest, ms | 17.4; 123; 248; 530 | 16.2; 77; 124; 413 |
| Load machines; those that lost over a fifth of their CPU | 14; 2 | 14; 1 |
| Without those | 15.6; 66.2; 105; 238 | 15.8; 70.9; 114; 257 |
| Bytes that servers sent for each of the clients'; MB/s | 1.58; 1,856 | 1.59; 1,892 |
| CPU for each call in servers; gateways; control members, µs | 4,738; 1,070; 117 | 4,580; 1,018; 111 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.66; 0.98; 0.34; 0.44; 0.46; 4.04 | 1.65; 0.99; 0.33; 0.43; 0.39; 4.12 |

## With a prototype of pushes

**The question.** Pushes take the two further copies of an upload off the servers' links. They cost 900 lines. What do they gain where links bind?

"push" is [the prototype](../decisions/pushes.md) on 4e068004, and "nopush" is that commit. "push" ran first, on a third set of machines.

- **Servers send 1.1 bytes for each of the clients',** which is the goal. Gateways send 2.5 to 3 times as much.
- **The rate did not rise.** The servers' links were no longer full, so something else bound these 672 clients. The slowest PUTs spent 242 ms outside their server, against 88.
- **The main job's p99.9 was 130 ms against 153,** and the calm's 138 against 122. One pair cannot tell either from noise.
- **Coding fell further behind,** from the start of the run. That is not traced.

### Flat out

| | nopush | push |
|---|---|---|
| Calls a second; calls that failed; seconds | 11,038; 0; 14 | 10,184; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 47.1; 219; 305; 533 | 44.3; 308; 520; 1,473 |
| Load machines; those that lost over a fifth of their CPU | 14; 6 | 14; 3 |
| Without those | 42.1; 204; 286; 533 | 43.1; 307; 515; 1,473 |
| Of all machines' cold get | 46.4; 155; 216; 338 | 42.1; 234; 302; 431 |
| Of all machines' get | 31.6; 119; 182; 438 | 31.1; 217; 285; 503 |
| Of all machines' put | 106; 275; 361; 533 | 102; 452; 636; 1,473 |
| The worst load machine's p99.9, ms; its cores stolen | 344; 4.46 | 555; 1.9 |
| The links' limit, in calls a second; times from it | 17,628; 1.6 | 17,895; 1.76 |
| Bytes that servers sent for each of the clients'; MB/s | 1.51; 5,167 | 1.1; 3,421 |
| CPU for each call in servers; gateways; control members, µs | 2,718; 727; 33 | 2,656; 770; 34.8 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 147; 3.09; 0 | 146; 3.68; 0.07 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.56; 1.4; 0.46; 0.6; 0.98; 2 | 2.59; 1.22; 0.46; 0.61; 1.31; 1.8 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 457; 283; 227; 220; 39.7 | 364; 256; 240; 194; 41.8 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.56; 0.98; 0.33; 0; 0.61; 5.25 | 0.58; 0.95; 0.37; 0; 0.6; 5.5 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 60.5; 209; 0; 0; 0.03 | 153; 180; 0; 0; 0.03 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.85; 3.11; 547 | 2.87; 4.51; 490 |
| MB overdue for coding: at the start; at the end | 1,710; 3,694 | 2,145; 5,114 |

### Flat out: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, nopush | 370; 0 | 28.3 | 0 | 13.6 | 0.05 | 0.03 | 0 | 0.86 | 13.6 | 0.13 |
| A typical cold get, nopush | 394; 0 | 42.1 | 0 | 24.3 | 0.06 | 0.05 | 0 | 3.19 | 14.3 | 0.25 |
| A typical put, nopush | 216; 100 | 99.7 | 0 | 31.2 | 0.1 | 0.16 | 24 | 1.23 | 42.9 | 0.01 |
| The slowest 1%, nopush | 49; 93.9 | 253 | 0 | 88.4 | 0.11 | 0.46 | 60.5 | 23.7 | 78.9 | 0.53 |
| A typical get, push | 430; 0 | 30.6 | 0 | 15.3 | 0.05 | 0.05 | 0 | 1.54 | 13.5 | 0.13 |
| A typical cold get, push | 477; 0 | 41.1 | 0.01 | 24 | 0.06 | 0.06 | 0 | 3.37 | 13.5 | 0.21 |
| A typical put, push | 263; 100 | 102 | 0 | 32.7 | 0.09 | 0.07 | 23.1 | 1.02 | 44.9 | 0.02 |
| The slowest 1%, push | 59; 98.3 | 421 | 0 | 242 | 0.11 | 0.2 | 63.5 | 5.17 | 106 | 3.31 |

### The main job: from 5 s before the move to 25 s after

| | nopush | push |
|---|---|---|
| Calls a second; calls that failed; seconds | 3,912; 0; 30 | 3,924; 0; 30 |
| Median; p99; **p99.9**; longest, ms | 16.5; 92.5; 153; 272 | 14.7; 75.5; 130; 232 |
| Load machines; those that lost over a fifth of their CPU | 14; 1 | 14; 0 |
| Without those | 15.6; 85.7; 142; 272 | the same |
| Of all machines' cold get | 15.4; 65.7; 122; 231 | 14; 56.4; 91.2; 180 |
| Of all machines' get | 11.5; 58.3; 104; 241 | 10.5; 49.5; 81.4; 131 |
| Of all machines' put | 32.1; 127; 186; 272 | 26.7; 108; 169; 232 |
| The worst load machine's p99.9, ms; its cores stolen | 208; 3.5 | 146; 1.4 |
| The links' limit, in calls a second; times from it | 18,263; 4.67 | 18,085; 4.61 |
| Bytes that servers sent for each of the clients'; MB/s | 1.58; 1,848 | 1.07; 1,271 |
| CPU for each call in servers; gateways; control members, µs | 3,996; 843; 119 | 3,833; 907; 116 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 161; 3.53; 0 | 160; 3.17; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.41; 0.92; 0.33; 0.4; 0.91; 3.94 | 1.36; 0.9; 0.33; 0.4; 0.81; 4.21 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 179; 110; 89; 100; 27.3 | 123; 108; 92.5; 103; 26.4 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.22; 0.43; 0.14; 0; 0.24; 7.1 | 0.25; 0.48; 0.17; 0; 0.33; 6.86 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 19.4; 67.2; 0; 0; 0.01 | 59; 68; 0; 0; 0.01 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 1.71; 2.69; 191 | 1.73; 2.55; 159 |
| MB overdue for coding: at the start; at the end | 1,346; 2,931 | 3,721; 4,055 |

