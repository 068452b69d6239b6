# The main job at full size, with pushes: where the time goes

**The questions.** At Lanternly's sixty servers, what have pushes, early passes and the gateway's grace gained against a6fdd5b9, and where does the time go now? Is a dead server rebuilt at 1 GB/s?
Twelve servers cannot say: their links are faster, and only three of them receive a rebuild.

## The method

Sixty servers in three zones, one machine for the control members, and 48 that each ran a gateway and load. All were AMD EPYC VMs of 8 vCPUs on shared hosts, with round trips of about 2 ms through tunnels on their own cores.
"old" is a6fdd5b9, and ran first. "new" is 76464d96. **Each ran once.** [The manual](../../docs/reference/fleet.md) explains the rows, and how the limit is counted.

    baton-lab fleet init plan --controls c,c,c --servers SERVERS --gateways LOADS --cache 256MiB
    baton-lab fleet load plan HOST --at TIME --flat-out 15s --sized-for 1000 --workers 96 --rate 456 --paced 75s --cold-files 7000
    baton-lab fleet operate plan c --at TIME --move-at 55s --drain-at 81s --duration 112s

"old" had the default number of cold files, 52 s at the fixed rate, and no drain. 5,000 routes replaced all three owners, and a server lost power 3 s after the boundary.

**The run of "old" is half void.** With 96 clients on each load machine it answered `SlowDown` to the writing of the files, until 25 of the 48 gave up. [With 72](sixty-servers-with-direct-reads.md), one had.
(The number of clients was [not the cause](the-last-runs-at-full-size.md#the-method).) The other 23 still filled its links, so its rate flat out and its bytes stand. Its main job had half the load, and says nothing about the goals. For that, the table below takes the earlier run, on other machines.

## The goals

| | a6fdd5b9 | Now | Goal |
|---|---|---|---|
| Calls a second, flat out | 30,900 | 49,800: 1.61 times, and 1.38 from the links' limit | twice: missed |
| Bytes that servers then send, for each of the clients' | 2.07 | 1.08 | 1.1: met |
| The same in the main job, while coding catches up | 2.18 (earlier run) | 1.21 | |
| The main job's p99.9 at 21,900 a second, ms, from all load machines | 533 (earlier run); 723 (the first) | 255 | half: met, across runs |
| Without those that lost over a fifth of their CPU | 493; 317 | 228 | half: met against one run, missed against the other |
| A typical PUT; cold GET in the calm, ms | 56; 34 (earlier run's main job) | 25.2; 12.7 | 25; 15: nearly; met |
| The same in the main job | | 27.3; 13.8 | |
| CPU for each call of the main job, with the gateway's, µs | 5,924 (earlier run) | 4,861: 0.82 | 0.5: missed |
| A dead server's rebuild, MB/s | 250 | 590, for 6 s | 1,000 over minutes: missed |

No call failed, and all 3,970,646 answers were right. The main job was not run at 70% of the new capacity.

## Where the time goes

- **Flat out, machines wait for their tunnels, which carry both directions.** Servers sent 16.1 GB/s, where the bare links took 18.3. The median one now receives as much as it sends, since each upload still arrives three times. A third of its cores was idle, and a seventh stolen.
- **Flat out is nearly a steady state.** What was overdue for coding grew by 120 MB/s, against 460 before the pacer's fix.
- **In the main job, calls wait for round trips.** No resource is full. A PUT spends 11 ms outside its server, which includes its reservation, 7 on its body's way, and 8 on its record.
- **The move has no long tail.** It settled within 1 s, and was complete after 2.2. The dead server's routes could bear another fault 3.8 s after it lost power.
- **The rebuild** had 3,630 MB to do, which is too little to judge: half was done in 2.4 s, and the best second had 823 MB. The servers' own counters give a mean of 369 MB/s over 7 s. Only the 19 others of its zone receive. The p99.9 meanwhile was 237 ms.

## Why the last were last

The slowest 1% are mostly PUTs, with 100 of their 163 ms outside the server that answers. That is the gateway, its tunnel and the reservation, on hosts that take vCPUs away. It is not traced further.
Nine load machines lost over a fifth of their CPU, one of them 4.6 vCPUs in the calm. They no longer decide the figure: the worst one's p99.9 was 861 ms in the calm and 615 in the main job, where the earlier run had 12 s. Gateways failed over in under one call of 10,000.

## The tables

### The runs

| | old | new |
|---|---|---|
| Machines recorded: servers; gateways | 60; 48 | 60; 48 |
| What servers can send each other, MB/s: in all; the median | 18,325; 315 | 18,325; 315 |
| Answers checked; problems | 1,710,782; **25 load machines gave no verdict** | 3,970,646; none |

### Flat out

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 30,921; 0; 14 | 49,840; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 54.5; 294; 563; 2,725 | 66.7; 386; 628; 2,072 |
| Load machines; those that lost over a fifth of their CPU | 23; 8 | 48; 15 |
| Without those | 49.2; 232; 372; 993 | 61.8; 367; 601; 2,072 |
| Of all machines' cold get | 50.5; 258; 552; 1,604 | 62.4; 277; 430; 1,562 |
| Of all machines' get | 38.8; 243; 525; 2,725 | 47.4; 247; 403; 1,808 |
| Of all machines' put | 99.4; 358; 601; 1,607 | 152; 530; 835; 2,072 |
| The worst load machine's p99.9, ms; its cores stolen | 1,413; 4.82 | 1,216; 4.84 |
| The links' limit, in calls a second; times from it | 69,103; 2.23 | 68,879; 1.38 |
| Bytes that servers sent for each of the clients'; MB/s | 2.07; 19,096 | 1.08; 16,118 |
| CPU for each call in servers; gateways; control members, µs | 3,732; 696; 16.5 | 2,833; 814; 8.67 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 148; 4.16; 0.01 | 145; 3.15; 0.01 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.96; 1.29; 0.47; 0.21; 0.83; 3.21 | 2.38; 1.12; 0.46; 0.31; 1.16; 2.5 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 330; 228; 102; 134; 40.1 | 266; 263; 157; 223; 54.6 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.01; 0.1; 0.02; 0; 0.2; 7.63 | 0.85; 1.42; 0.46; 0; 1.16; 4.1 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 0; 0; 1.07; 0; 0.23 | 234; 263; 0.06; 0; 0.06 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.29; 3.79; 415 | 2.68; 4.66; 410 |
| MB overdue for coding: at the start; at the end | 2,938; 2,851 | 6,813; 8,447 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received |  | 7.51; 8.46; 24.1; 9 |

### Flat out: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, old | 500; 0 | 35.6 | 0 | 21.7 | 0.05 | 0.01 | 0 | 3.82 | 9.98 | 0.1 |
| A typical cold get, old | 497; 0 | 45.4 | 0 | 20.8 | 0.06 | 0.01 | 0 | 14.8 | 9.58 | 0.17 |
| A typical put, old | 296; 100 | 91 | 0 | 40.1 | 0.08 | 0 | 24.8 | 0.66 | 25.3 | 0.01 |
| The slowest 1%, old | 65; 66.2 | 289 | 0 | 103 | 0.07 | 0.04 | 58.4 | 16.2 | 48.7 | 62.5 |
| A typical get, new | 801; 0 | 43.6 | 0 | 19.8 | 0.05 | 0.04 | 0 | 1.1 | 22.2 | 0.34 |
| A typical cold get, new | 783; 0 | 57.9 | 0 | 29.1 | 0.05 | 0.05 | 0 | 4.57 | 24.1 | 0.09 |
| A typical put, new | 452; 100 | 146 | 0 | 58.5 | 0.1 | 0.03 | 38.1 | 1.29 | 48.2 | 0.01 |
| The slowest 1%, new | 102; 92.2 | 504 | 0 | 255 | 0.08 | 0.56 | 92.1 | 21.2 | 129 | 5.48 |

### Calm, at the fixed rate

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 10,480; 0; 14 | 21,851; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 14; 86.4; 189; 579 | 15.2; 136; 403; 1,214 |
| Load machines; those that lost over a fifth of their CPU | 23; 4 | 48; 6 |
| Without those | 12.9; 63.7; 111; 235 | 14; 104; 196; 1,108 |
| Of all machines' cold get | 12.8; 66.9; 158; 443 | 13.9; 99.3; 461; 1,214 |
| Of all machines' get | 9.88; 65.1; 157; 537 | 10.5; 87.3; 337; 1,108 |
| Of all machines' put | 25.4; 122; 222; 579 | 26.9; 187; 433; 985 |
| The worst load machine's p99.9, ms; its cores stolen | 323; 2.15 | 861; 4.6 |
| The links' limit, in calls a second; times from it | 69,288; 6.61 | 69,314; 3.17 |
| Bytes that servers sent for each of the clients'; MB/s | 2.22; 6,920 | 1.27; 8,273 |
| CPU for each call in servers; gateways; control members, µs | 6,005; 915; 50.2 | 4,061; 845; 19.4 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 148; 3.69; 0 | 147; 3.1; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.07; 0.76; 0.33; 0.12; 0.35; 5.26 | 1.5; 1.02; 0.38; 0.21; 0.51; 4.31 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 115; 82.9; 44.5; 57.8; 21 | 144; 132; 87.1; 120; 33.1 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.01; 0.09; 0.02; 0; 0.12; 7.59 | 0.39; 0.84; 0.32; 0; 0.31; 6.14 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 0; 0; 0; 0; 0 | 95.3; 109; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 1.31; 2.64; 154 | 1.8; 4.87; 176 |
| MB overdue for coding: at the start; at the end | 1,727; 1,177 | 3,511; 2,736 |

### Calm, at the fixed rate: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, old | 191; 0 | 9.27 | 0.55 | 4.89 | 0.07 | 0.01 | 0 | 0.95 | 2.72 | 0.08 |
| A typical cold get, old | 193; 0 | 12.1 | 0.54 | 5.38 | 0.06 | 0.01 | 0 | 3.68 | 2.39 | 0.07 |
| A typical put, old | 108; 100 | 23.9 | 0.6 | 8.51 | 0.09 | 0 | 5.46 | 0.49 | 8.74 | 0.01 |
| The slowest 1%, old | 25; 72 | 85.9 | 0.74 | 31.7 | 0.08 | 0.01 | 27.7 | 6.45 | 12.1 | 7.16 |
| A typical get, new | 420; 0 | 9.75 | 0.59 | 5.57 | 0.05 | 0 | 0 | 0.23 | 3.23 | 0.07 |
| A typical cold get, new | 422; 0 | 12.7 | 0.6 | 7.14 | 0.06 | 0 | 0 | 1.41 | 3.45 | 0.1 |
| A typical put, new | 229; 100 | 25.2 | 0.59 | 10.5 | 0.08 | 0.01 | 6.64 | 0.47 | 6.97 | 0.01 |
| The slowest 1%, new | 54; 81.5 | 140 | 0.85 | 80.6 | 0.07 | 0.01 | 24.1 | 2.85 | 27.7 | 3.73 |

### The main job: from 5 s before the move to 25 s after

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 10,475; 0; 30 | 21,850; 0; 30 |
| Median; p99; **p99.9**; longest, ms | 16.5; 91.9; 226; 1,350 | 16; 117; 255; 1,142 |
| Load machines; those that lost over a fifth of their CPU | 23; 4 | 48; 9 |
| Without those | 15.6; 85.1; 240; 1,350 | 14.6; 96.5; 228; 1,142 |
| Of all machines' cold get | 15.5; 72; 204; 1,350 | 15; 89; 247; 733 |
| Of all machines' get | 11.4; 66; 183; 811 | 11.3; 76.7; 215; 1,142 |
| Of all machines' put | 28.7; 127; 297; 876 | 29.2; 160; 298; 985 |
| The worst load machine's p99.9, ms; its cores stolen | 772; 0.9 | 615; 1.59 |
| The links' limit, in calls a second; times from it | 69,408; 6.63 | 69,185; 3.17 |
| Bytes that servers sent for each of the clients'; MB/s | 2.23; 6,914 | 1.21; 7,865 |
| CPU for each call in servers; gateways; control members, µs | 5,998; 944; 54.3 | 3,948; 913; 24.7 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 157; 4.07; 0 | 157; 3.31; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.06; 0.76; 0.33; 0.12; 0.7; 4.98 | 1.47; 0.98; 0.38; 0.21; 0.68; 4.2 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 116; 84.7; 44.8; 54.7; 23.1 | 137; 125; 85.9; 116; 34.1 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.01; 0.09; 0.02; 0; 0.14; 7.79 | 0.41; 0.84; 0.33; 0; 0.67; 5.9 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 0; 0; 0; 0; 0 | 96.4; 109; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 1.36; 4.33; 157 | 1.69; 4.29; 167 |
| MB overdue for coding: at the start; at the end | 1,177; 2,108 | 2,736; 4,521 |

### The main job: from 5 s before the move to 25 s after: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, old | 387; 0 | 11.2 | 0.56 | 5.64 | 0.06 | 0.01 | 0 | 1.77 | 3.03 | 0.1 |
| A typical cold get, old | 404; 0 | 14.9 | 0.56 | 5.85 | 0.06 | 0.01 | 0 | 5.18 | 3.1 | 0.13 |
| A typical put, old | 235; 100 | 27.8 | 0.57 | 9.78 | 0.09 | 0 | 6.58 | 0.5 | 10.3 | 0.01 |
| The slowest 1%, old | 52; 75 | 139 | 1.19 | 79 | 0.09 | 0.01 | 27.4 | 7.43 | 18.8 | 4.87 |
| A typical get, new | 821; 0 | 10.5 | 0.58 | 5.93 | 0.05 | 0.01 | 0 | 0.33 | 3.48 | 0.09 |
| A typical cold get, new | 835; 0 | 13.8 | 0.57 | 8.21 | 0.06 | 0.01 | 0 | 1.13 | 3.74 | 0.09 |
| A typical put, new | 480; 100 | 27.3 | 0.59 | 11.3 | 0.09 | 0.01 | 7.05 | 0.48 | 7.75 | 0.01 |
| The slowest 1%, new | 107; 70.1 | 163 | 2.35 | 99.6 | 0.09 | 0.04 | 30.9 | 1.42 | 21.3 | 7.28 |

### Phases, in seconds

| | Began | How many | Half after | 90% | The last | While the last were left |
|---|---|---|---|---|---|---|
| The record of node5 stops for 22 s, old | 3 |  |  |  |  |  |
| The move's routes settle, old | 0 | 5,000 | 0.56 | 0.56 | 1.07 |  |
| The move's routes are complete, or have a stand-in, old | 0 | 5,000 | 1.07 | 1.55 | 2.06 |  |
| Routes of servers that are down can bear another fault, old | 4.95 | 2,001 | 1.75 | 1.75 | 1.75 | servers down: [s5] |
| The record of node5 stops for 35 s, new | 3 |  |  |  |  |  |
| The move's routes settle, new | 0 | 5,000 | 0.7 | 0.7 | 0.94 |  |
| The move's routes are complete, or have a stand-in, new | 0 | 5,000 | 1.18 | 1.67 | 2.16 |  |
| Routes of servers that are down can bear another fault, new | 4.77 | 2,000 | 1.99 | 1.99 | 1.99 | servers down: [s5] |
| The drain's MB are rebuilt, new | 31.1 | 3,630 | 2.41 | 4.82 | 6.17 | servers down: [s5]; missing pieces: [s11 s32 s41]; still comparing their groups: [s44] |

### During the drain

| | new |
|---|---|
| Calls a second; calls that failed; seconds | 22,011; 0; 7 |
| Median; p99; **p99.9**; longest, ms | 17.3; 121; 237; 616 |
| Load machines; those that lost over a fifth of their CPU | 48; 7 |
| Without those | 16.2; 106; 197; 616 |
| Of all machines' cold get | 16.5; 83.9; 196; 488 |
| Of all machines' get | 11.8; 75.7; 150; 510 |
| Of all machines' put | 32; 183; 301; 616 |
| The worst load machine's p99.9, ms; its cores stolen | 488; 2.62 |
| The links' limit, in calls a second; times from it | 67,900; 3.08 |
| Bytes that servers sent for each of the clients'; MB/s | 1.52; 10,160 |
| CPU for each call in servers; gateways; control members, µs | 4,462; 862; 36.5 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 151; 3.41; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.64; 1.11; 0.41; 0.23; 0.48; 3.94 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 177; 163; 117; 130; 36.5 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.39; 0.86; 0.33; 0; 0.31; 6.08 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 101; 111; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.16; 4.63; 233 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received | 369; 372; 823; 19 |
| MB overdue for coding: at the start; at the end | 4,861; 3,553 |

### During the drain: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, new | 200; 0 | 11.2 | 0.58 | 5.87 | 0.06 | 0 | 0 | 0.27 | 4.35 | 0.1 |
| A typical cold get, new | 210; 0 | 15.7 | 0.6 | 8.95 | 0.05 | 0 | 0 | 1.44 | 4.53 | 0.08 |
| A typical put, new | 113; 100 | 29.4 | 0.53 | 11.8 | 0.08 | 0.01 | 7.37 | 0.75 | 8.82 | 0.01 |
| The slowest 1%, new | 27; 88.9 | 144 | 0.47 | 82.9 | 0.14 | 0.11 | 23.2 | 5.25 | 31.8 | 0.02 |

