# Pushes, early passes and repair on twelve servers

**The questions.** Each needs round trips and links, which one machine lacks. Does the main job fail or slow any call with pushes as they have landed? What do early passes take off a cold GET, and storing a blob during the reservation's renewal off a PUT? How fast is a dead server rebuilt?

**The method.** Twelve servers and fourteen load machines, AMD EPYC VMs of 8 vCPUs, with round trips of 2 ms through tunnels on their own cores. **The hosts stole one to two vCPUs from the median machine throughout.**
"main" is 9ca9090e, with pushes, early passes, the overlapped store and the new pacing of repair. It ran first. "base" is 97111c8a. Each ran once.

    baton-lab fleet load plan HOST --at TIME --flat-out 12s --paced 70s --sized-for 1000 --cold-files 4000 --workers 96 --rate 330
    baton-lab fleet operate plan c --at TIME --move-at 54s --drain-at 80s --duration 105s

**The answers.**

- **No call failed, and no answer was wrong.** Servers sent 1.05 bytes for each of the clients' in the main job, against 1.53.
- **The rate rose by only 5%,** where [hosts that stole little](what-binds-pushes.md) gave 25%. With two vCPUs stolen, the bytes sent are not what binds.
- **Early passes** took about 3 ms off a cold GET's time outside its server in the calm. **The overlapped store** and pushes took 7 ms off a PUT's record. The two were not run apart.
- **The rebuild** went at 102 MB/s against 52, to three servers, and the clients' p99.9 meanwhile was 343 ms against 499.
- **Coding does not catch up under load** in either build. That led to a fix of the pacer, which this run lacks.

**A run that went wrong.** An earlier try wrote 7,000 cold files from each gateway onto disks of 8 GiB. The copies filled them before they were coded. Coding then made no headway for 140 s, PUTs waited for up to 40 s, and 14,144 calls failed in the main job's 30 s.
It gave no figure for the questions, but showed that a server among full holders coded one blob at a time. 0e139226 makes it code whole batches.

## Flat out

| | base | main |
|---|---|---|
| Calls a second; calls that failed; seconds | 8,336; 0; 11 | 8,717; 0; 11 |
| Median; p99; **p99.9**; longest, ms | 126; 549; 799; 1,487 | 117; 582; 884; 1,996 |
| Load machines; those that lost over a fifth of their CPU | 14; 9 | 14; 9 |
| Without those | 112; 526; 774; 1,158 | 106; 580; 884; 1,959 |
| Of all machines' cold get | 124; 427; 603; 1,153 | 110; 433; 629; 1,133 |
| Of all machines' get | 86.7; 315; 444; 938 | 81.1; 376; 548; 929 |
| Of all machines' put | 277; 710; 948; 1,487 | 257; 781; 1,188; 1,996 |
| The worst load machine's p99.9, ms; its cores stolen | 902; 3.43 | 1,067; 2.22 |
| The links' limit, in calls a second; times from it | 13,274; 1.59 | 13,177; 1.51 |
| Bytes that servers sent for each of the clients'; MB/s | 1.48; 3,769 | 1.01; 2,723 |
| CPU for each call in servers; gateways; control members, µs | 3,723; 1,148; 38.2 | 3,533; 1,290; 33.4 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 143; 3.25; 0 | 141; 2.83; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.74; 0.98; 0.39; 0.36; 2.14; 2.02 | 2.82; 0.95; 0.36; 0.41; 2.05; 1.7 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 329; 190; 168; 157; 60.1 | 220; 207; 160; 170; 62 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.69; 0.98; 0.3; 0; 2.61; 3.32 | 0.82; 1.1; 0.36; 0; 2.22; 3.74 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 43.8; 148; 0.02; 0; 0 | 141; 153; 1.38; 0; 0.4 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 3.01; 3.21; 423 | 3.06; 4.18; 352 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received | 5.51; 5.17; 12.9; 9 | 16.2; 19; 28.5; 4 |
| MB overdue for coding: at the start; at the end | 5,702; 7,150 | 1,937; 4,278 |

## Flat out: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, base | 286; 0 | 77 | 0 | 35.5 | 0.07 | 0.17 | 0 | 1.64 | 39.2 | 0.46 |
| A typical cold get, base | 273; 0 | 109 | 0.01 | 62.6 | 0.07 | 0.16 | 0 | 5.7 | 39.6 | 0.39 |
| A typical put, base | 172; 100 | 256 | 0 | 87.4 | 0.11 | 0.1 | 53.4 | 1.29 | 114 | 0.02 |
| The slowest 1%, base | 37; 86.5 | 632 | 0 | 225 | 0.12 | 0.05 | 77.1 | 59.6 | 263 | 6.95 |
| A typical get, main | 284; 0 | 71 | 0 | 29.2 | 0.1 | 0.19 | 0 | 1.94 | 39.3 | 0.3 |
| A typical cold get, main | 287; 0 | 98.3 | 0 | 48 | 0.05 | 0.28 | 0 | 9.75 | 39.9 | 0.3 |
| A typical put, main | 166; 100 | 239 | 0 | 90.6 | 0.09 | 0.37 | 55.4 | 1.14 | 91.7 | 0.02 |
| The slowest 1%, main | 37; 89.2 | 720 | 0.01 | 376 | 0.07 | 0.28 | 86.2 | 33.2 | 223 | 1.16 |

## Calm, at the fixed rate

| | base | main |
|---|---|---|
| Calls a second; calls that failed; seconds | 4,600; 0; 16 | 4,629; 0; 16 |
| Median; p99; **p99.9**; longest, ms | 36.5; 185; 285; 806 | 28.9; 159; 236; 437 |
| Load machines; those that lost over a fifth of their CPU | 14; 7 | 14; 3 |
| Without those | 27.8; 150; 233; 358 | 26.2; 151; 219; 437 |
| Of all machines' cold get | 34.9; 142; 221; 469 | 26.4; 106; 160; 372 |
| Of all machines' get | 24.9; 122; 201; 668 | 20.9; 99.8; 155; 302 |
| Of all machines' put | 71.8; 243; 336; 806 | 58.9; 207; 290; 437 |
| The worst load machine's p99.9, ms; its cores stolen | 383; 3.49 | 292; 3.35 |
| The links' limit, in calls a second; times from it | 13,168; 2.86 | 13,330; 2.88 |
| Bytes that servers sent for each of the clients'; MB/s | 1.61; 2,279 | 1.13; 1,586 |
| CPU for each call in servers; gateways; control members, µs | 5,052; 1,230; 79.2 | 4,786; 1,322; 67.6 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 147; 3.22; 0 | 147; 3.09; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.99; 0.91; 0.37; 0.31; 1.09; 3.26 | 1.98; 0.89; 0.34; 0.34; 1.7; 3.2 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 205; 124; 106; 111; 45.6 | 145; 125; 104; 113; 48.7 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.39; 0.73; 0.23; 0; 2.2; 5.65 | 0.43; 0.79; 0.27; 0; 1.16; 5.36 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 23.1; 81; 0; 0; 0.02 | 70.1; 81.1; 0; 0; 0.03 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.19; 3.31; 241 | 2.31; 4.09; 186 |
| MB overdue for coding: at the start; at the end | 6,878; 6,234 | 4,039; 4,019 |

## Calm, at the fixed rate: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, base | 279; 0 | 19.1 | 0.65 | 9.64 | 0.07 | 0.01 | 0 | 0.74 | 7.86 | 0.13 |
| A typical cold get, base | 287; 0 | 27.4 | 0.63 | 15.8 | 0.06 | 0.02 | 0 | 2.48 | 8.3 | 0.18 |
| A typical put, base | 164; 100 | 59.5 | 0.55 | 20.7 | 0.1 | 0.01 | 13.7 | 1.6 | 22.7 | 0.01 |
| The slowest 1%, base | 37; 94.6 | 191 | 0.44 | 76 | 0.09 | 0.67 | 36.6 | 11.6 | 65.1 | 0.02 |
| A typical get, main | 447; 0 | 18.7 | 0.63 | 9.66 | 0.07 | 0.01 | 0 | 0.86 | 7.27 | 0.17 |
| A typical cold get, main | 456; 0 | 23.9 | 0.66 | 12.6 | 0.07 | 0.02 | 0 | 2.5 | 7.85 | 0.2 |
| A typical put, main | 266; 100 | 53.9 | 0.68 | 21.9 | 0.09 | 0.01 | 14.6 | 1.03 | 15.6 | 0.02 |
| The slowest 1%, main | 59; 93.2 | 180 | 0.67 | 80.7 | 0.15 | 0.02 | 38.9 | 7.01 | 47.7 | 4.49 |

## The main job: from 5 s before the move to 25 s after

| | base | main |
|---|---|---|
| Calls a second; calls that failed; seconds | 4,618; 0; 30 | 4,612; 0; 30 |
| Median; p99; **p99.9**; longest, ms | 40.6; 198; 305; 867 | 31.9; 190; 282; 570 |
| Load machines; those that lost over a fifth of their CPU | 14; 8 | 14; 5 |
| Without those | 34.8; 180; 282; 429 | 27.9; 177; 261; 400 |
| Of all machines' cold get | 39.1; 143; 223; 390 | 29.4; 136; 210; 337 |
| Of all machines' get | 28.5; 120; 182; 472 | 22.3; 119; 179; 355 |
| Of all machines' put | 81.4; 266; 370; 867 | 64.4; 246; 334; 570 |
| The worst load machine's p99.9, ms; its cores stolen | 383; 4.38 | 355; 2.62 |
| The links' limit, in calls a second; times from it | 13,615; 2.95 | 13,718; 2.97 |
| Bytes that servers sent for each of the clients'; MB/s | 1.53; 2,111 | 1.05; 1,426 |
| CPU for each call in servers; gateways; control members, µs | 4,769; 1,276; 101 | 4,614; 1,354; 95.6 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 160; 3.8; 0 | 160; 3.71; 0.03 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2; 0.93; 0.34; 0.29; 1.64; 3.06 | 1.91; 0.82; 0.31; 0.31; 1.88; 3 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 204; 119; 113; 104; 49 | 129; 118; 96.2; 102; 53.7 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.44; 0.78; 0.25; 0; 1.84; 4.71 | 0.45; 0.82; 0.26; 0; 0.68; 5.91 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 22.4; 79.3; 0.01; 0; 0.03 | 69.8; 78.7; 0; 0; 0.01 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.24; 3.45; 246 | 2.45; 4.12; 190 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received | 0.14; 0; 1.12; 5 |  |
| MB overdue for coding: at the start; at the end | 6,234; 7,268 | 4,019; 5,535 |

## The main job: from 5 s before the move to 25 s after: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, base | 451; 0 | 24.6 | 0.64 | 12.8 | 0.06 | 0.03 | 0 | 1.01 | 9.93 | 0.19 |
| A typical cold get, base | 475; 0 | 34.3 | 0.67 | 20.8 | 0.06 | 0.02 | 0 | 2.27 | 10.2 | 0.32 |
| A typical put, base | 252; 100 | 72.5 | 0.66 | 25.9 | 0.12 | 0.01 | 16.4 | 1.26 | 28.1 | 0.02 |
| The slowest 1%, base | 59; 94.9 | 232 | 0.59 | 94.5 | 0.19 | 0.01 | 46.9 | 15.5 | 68.7 | 5.54 |
| A typical get, main | 677; 0 | 19.4 | 0.62 | 9.18 | 0.06 | 0.02 | 0 | 0.9 | 8.34 | 0.23 |
| A typical cold get, main | 675; 0 | 25.9 | 0.6 | 13.7 | 0.08 | 0.03 | 0 | 2.04 | 9.33 | 0.18 |
| A typical put, main | 388; 100 | 59 | 0.61 | 22.6 | 0.1 | 0.01 | 15.2 | 0.97 | 19.5 | 0.02 |
| The slowest 1%, main | 87; 97.7 | 212 | 0.62 | 95.7 | 0.53 | 0.22 | 41.4 | 7.82 | 65.7 | 0.02 |

## During the drain

| | base | main |
|---|---|---|
| Calls a second; calls that failed; seconds | 4,644; 0; 16 | 4,650; 0; 16 |
| Median; p99; **p99.9**; longest, ms | 55.1; 334; 499; 1,058 | 43.2; 231; 343; 743 |
| Load machines; those that lost over a fifth of their CPU | 14; 6 | 14; 6 |
| Without those | 49.3; 321; 474; 666 | 36; 199; 294; 594 |
| Of all machines' cold get | 54.5; 219; 325; 502 | 41.2; 166; 255; 383 |
| Of all machines' get | 37.2; 185; 291; 727 | 29.9; 150; 236; 476 |
| Of all machines' put | 119; 435; 613; 1,058 | 86.9; 304; 422; 743 |
| The worst load machine's p99.9, ms; its cores stolen | 539; 1.95 | 472; 4.45 |
| The links' limit, in calls a second; times from it | 13,444; 2.89 | 13,552; 2.91 |
| Bytes that servers sent for each of the clients'; MB/s | 1.59; 2,232 | 1.25; 1,743 |
| CPU for each call in servers; gateways; control members, µs | 4,983; 1,263; 114 | 5,091; 1,400; 114 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 153; 3.73; 0 | 154; 3.67; 0.01 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.17; 0.86; 0.34; 0.3; 1.8; 2.41 | 2.08; 0.89; 0.33; 0.3; 1.06; 2.72 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 231; 128; 123; 97.9; 54.3 | 160; 134; 120; 106; 53.1 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.43; 0.77; 0.24; 0; 1.33; 5.32 | 0.46; 0.76; 0.26; 0; 1.47; 5.45 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 22.9; 81; 0; 0; 0 | 68.9; 80.4; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.45; 4.73; 304 | 2.89; 4.08; 235 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received | 52.5; 47.4; 98.2; 3 | 102; 114; 149; 3 |
| MB overdue for coding: at the start; at the end | 7,436; 7,742 | 5,807; 5,758 |

## During the drain: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, base | 344; 0 | 33 | 0.63 | 15.3 | 0.08 | 0.03 | 0 | 1.28 | 15.4 | 0.33 |
| A typical cold get, base | 329; 0 | 48.9 | 0.56 | 29.1 | 0.09 | 0.02 | 0 | 2.86 | 16 | 0.33 |
| A typical put, base | 190; 100 | 111 | 0.62 | 38.9 | 0.11 | 0.01 | 25.2 | 2.49 | 43.5 | 0.02 |
| The slowest 1%, base | 44; 95.5 | 395 | 0.73 | 161 | 0.1 | 0.95 | 62.9 | 19.3 | 142 | 8.57 |
| A typical get, main | 329; 0 | 25.1 | 0.71 | 11.9 | 0.07 | 0.03 | 0 | 1.24 | 10.8 | 0.33 |
| A typical cold get, main | 339; 0 | 35.6 | 0.62 | 19.8 | 0.07 | 0.02 | 0 | 2.55 | 12.3 | 0.2 |
| A typical put, main | 185; 100 | 71.7 | 0.7 | 27.8 | 0.1 | 0.02 | 18.8 | 0.6 | 23.6 | 0.02 |
| The slowest 1%, main | 43; 90.7 | 245 | 0.59 | 112 | 0.38 | 0.01 | 46.9 | 5.72 | 74.6 | 4.28 |

## Phases, in seconds

| | Began | How many | Half after | 90% | The last | While the last were left |
|---|---|---|---|---|---|---|
| The record of node5 stops for 45 s, base | 2 |  |  |  |  |  |
| The move's routes settle, base | 0 | 5,000 | 0.77 | 1.01 | 1.24 |  |
| The move's routes are complete, or have a stand-in, base | 0 | 5,000 | 1.95 | 2.89 | 2.89 |  |
| Routes of servers that are down can bear another fault, base | 4.75 | 10,000 | 2.51 | 3.06 | 3.32 | servers down: [s5] |
| The drain's MB are rebuilt, base | 31.2 | 4,656 | not yet: 3274 left | not yet: 3274 left | not yet: 3274 left | plan p2 is under way; servers down: [s5]; missing pieces: [s2 s8] |
| The record of node5 stops for 45 s, main | 2 |  |  |  |  |  |
| The move's routes settle, main | 0 | 5,000 | 0.83 | 0.83 | 1.07 |  |
| The move's routes are complete, or have a stand-in, main | 0 | 5,000 | 1.99 | 2.9 | 3.13 |  |
| Routes of servers that are down can bear another fault, main | 4.52 | 10,000 | 2.58 | 3.1 | 3.35 | servers down: [s5] |
| The drain's MB are rebuilt, main | 31.1 | 4,643 | 15 | not yet: 1713 left | not yet: 1713 left | plan p2 is under way; servers down: [s5]; missing pieces: [s2 s8 s11] |

