# Twelve servers in turns: where the time goes

## The questions

One machine has no links between servers, and [the run at full size](where-the-time-goes-in-format-6.md) found that the links bind first. So these need separate machines:

1. Does `baton-lab fleet` repeat that run's figures on a6fdd5b9, with a fifth of the servers? It found 2.2 bytes sent for each of the clients', and about 520 calls a second for each server.
2. What have the changes since then gained, flat out and in the main job at 70%?

## The method

There were twelve servers in three zones, one machine for the three control members, and fourteen that each ran a gateway and load. All were AMD EPYC VMs of 8 vCPUs, with round trips of about 2 ms.
Their network ran through tunnels on their own cores, which are most of "other programs" below. Their hosts were shared, and took one or two vCPUs from the median server, and over four from the worst.
[The manual](../../docs/reference/fleet.md) explains the commands and the rows.

    baton-lab fleet init plan --controls c,c,c --servers SERVERS --gateways LOADS --cache 128MiB
    baton-lab fleet links plan HOST --at TIME
    baton-lab fleet up plan HOST --program PROGRAM --data DIR                                    # 65 s before TIME
    baton-lab fleet load plan HOST --at TIME --flat-out 15s --paced 70s --sized-for 550 --workers 48
    baton-lab fleet operate plan c --at TIME --move-at 55s --drain-at 75s --duration 118s
    baton-lab fleet table old=... new=...

There were 40,000 buckets, 10 GB of cold files and 1.4 GB of recent ones. The caches are a quarter of the full-size run's, so that most cold GETs miss them.
5,000 routes replaced all three owners, and the fifth server lost power about 3.3 s later. It was drained from 25 s after the move.
The fixed rate is 70% of what a6fdd5b9 served flat out, and is the same for every program. Each program ran once, on empty disks.

## A writer keeps a copy itself

"old" is a6fdd5b9. "new" is 7efeacf3, whose only change to a call's path is 201bc2ae: in wide groups too, the server that takes an upload keeps one of its copies.

- **The tools repeat the full-size run.** On a6fdd5b9, servers sent 2.1 bytes for each of the clients', served 430 calls a second each, and were 2.8 times from the limit. Sixty had 2.2, 520 and 2.3.
- **The fix saves 0.15 of a byte for each of the clients'**, calm and flat out, and the rate rises 1.08 times. In both runs the servers sent 3.3 to 3.4 GB/s, where the bare links took 4.0. So the rate follows the bytes.
- **The machines mostly wait for their links.** Baton uses a quarter of the median server's cores, and a quarter or more is idle. A GET's query, which is one round trip, takes 9 ms at 70% and 25 flat out.
- **The main job's p99.9 was 489 ms, and then 367.** The calm's was 356 and 349, and one run cannot tell such a gain from the hosts' noise. No call failed, and no answer was wrong.
  The slowest 1% are mostly PUTs, and spend 30 to 40% of their time outside the server that answers.
- **The move does not have a long tail.** It settled 1.7 s after the fastest clock reached the boundary, which is before the slowest clock did, and was complete before the server was missed. Stand-ins were in place 5 s after the power went.
- **The drain took 36 and 24 s** for 2.4 GB, and both times one server of the dead one's zone was last. Only three servers receive.
- **Flat out is a burst.** What was overdue for coding grew by 45 to 60 MB/s, while 115 came due, so a lasting rate is lower. With a server down it grew at the fixed rate too.
  At up to 3.1 GB it stayed within the 3.4 GB of cold files that GETs leave out, but with the 0.8 GB that was not yet due, some cold GETs found copies from about the drain's start.

### The runs

| | old | new |
|---|---|---|
| Machines recorded: servers; gateways | 12; 14 | 12; 14 |
| What servers can send each other, MB/s: in all; the median | 3,986; 355 | 3,986; 355 |
| Answers checked; problems | 490,612; none | 516,592; none |

### Flat out

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 5,184; 0; 14 | 5,600; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 89.1; 565; 882; 1,525 | 97.3; 422; 584; 988 |
| Load machines; those that lost over a fifth of their CPU | 14; 4 | 14; 4 |
| Without those | 86.1; 550; 882; 1,525 | 95.2; 415; 582; 975 |
| Of all machines' cold get | 94; 514; 738; 1,162 | 111; 396; 535; 765 |
| Of all machines' get | 53.1; 414; 669; 1,251 | 52.5; 302; 484; 908 |
| Of all machines' put | 156; 708; 1,047; 1,525 | 170; 504; 737; 988 |
| The worst load machine's p99.9, ms; its cores stolen | 982; 0.46 | 704; 0.29 |
| The links' limit, in calls a second; times from it | 14,301; 2.76 | 14,580; 2.6 |
| Bytes that servers sent for each of the clients'; MB/s | 2.08; 3,376 | 1.92; 3,307 |
| CPU for each call in servers; gateways; control members, µs | 4,611; 1,158; 79.4 | 4,443; 1,128; 68.8 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 146; 4.66; 0 | 146; 4.1; 0.04 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.12; 1.18; 0.38; 0.57; 1.25; 2.35 | 2.15; 1.05; 0.36; 0.56; 2.12; 1.96 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 324; 227; 130; 114; 39.6 | 289; 197; 121; 111; 40.5 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.43; 0.62; 0.25; 0; 0.82; 6.31 | 0.46; 0.68; 0.25; 0; 0.97; 5.72 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 27.5; 96.3; 0; 0; 0.03 | 27.1; 102; 0; 0; 0.03 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.5; 4.53; 391 | 2.38; 4.2; 370 |
| MB overdue for coding: at the start; at the end | 694; 1,525 | 976; 1,588 |

### Calm, at the fixed rate

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 3,592; 0; 14 | 3,617; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 33.5; 239; 356; 579 | 36.3; 216; 349; 623 |
| Load machines; those that lost over a fifth of their CPU | 14; 2 | 14; 1 |
| Without those | 32; 236; 350; 579 | 35.5; 214; 349; 623 |
| Of all machines' cold get | 33.6; 186; 258; 442 | 38.7; 167; 238; 411 |
| Of all machines' get | 21; 156; 258; 534 | 21; 140; 202; 427 |
| Of all machines' put | 59.6; 312; 427; 579 | 66; 301; 411; 623 |
| The worst load machine's p99.9, ms; its cores stolen | 398; 0 | 408; 1.46 |
| The links' limit, in calls a second; times from it | 14,745; 4.11 | 14,703; 4.06 |
| Bytes that servers sent for each of the clients'; MB/s | 2.15; 2,346 | 2; 2,206 |
| CPU for each call in servers; gateways; control members, µs | 5,602; 1,124; 123 | 5,649; 1,164; 113 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 149; 4.54; 0 | 149; 4.85; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.74; 1.04; 0.34; 0.47; 1.4; 2.98 | 1.72; 1.02; 0.33; 0.47; 1.75; 2.58 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 215; 152; 93.5; 95.3; 32.1 | 192; 137; 79.3; 88.6; 34.6 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.3; 0.47; 0.17; 0; 0.58; 6.7 | 0.3; 0.46; 0.18; 0; 0.58; 6.64 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 18.8; 64.8; 0; 0; 0 | 18.5; 64.8; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.09; 4.37; 263 | 2.04; 5.02; 246 |
| MB overdue for coding: at the start; at the end | 1,323; 1,097 | 1,384; 1,102 |

### Calm, at the fixed rate: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, old | 70; 0 | 21.3 | 0.63 | 7.84 | 0.07 | 0 | 0 | 3.63 | 8.82 | 0.29 |
| A typical cold get, old | 67; 0 | 30.4 | 0.77 | 8.28 | 0.05 | 0.01 | 0 | 13.9 | 7.24 | 0.14 |
| A typical put, old | 36; 100 | 51.4 | 0.58 | 15.4 | 0.1 | 0 | 12.9 | 0.34 | 22.1 | 0.02 |
| The slowest 1%, old | 9; 77.8 | 310 | 0.65 | 120 | 0.21 | 0 | 40.2 | 16.1 | 97.4 | 35.4 |
| A typical get, new | 70; 0 | 20.3 | 0.57 | 8.71 | 0.05 | 0 | 0 | 1.07 | 9.7 | 0.22 |
| A typical cold get, new | 70; 0 | 37.8 | 0.63 | 9.18 | 0.07 | 0.01 | 0 | 18.8 | 8.62 | 0.5 |
| A typical put, new | 41; 100 | 63.1 | 0.49 | 22.8 | 0.08 | 0 | 14.7 | 1.47 | 23.6 | 0.02 |
| The slowest 1%, new | 10; 80 | 267 | 0.43 | 111 | 0.06 | 0.01 | 39.3 | 15.4 | 85.4 | 16 |

### The main job: from 5 s before the move to 25 s after

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 3,619; 0; 30 | 3,601; 0; 30 |
| Median; p99; **p99.9**; longest, ms | 45.3; 313; 489; 1,057 | 44.7; 240; 367; 871 |
| Load machines; those that lost over a fifth of their CPU | 14; 2 | 14; 3 |
| Without those | 43.6; 306; 475; 800 | 43.5; 236; 364; 871 |
| Of all machines' cold get | 47.2; 259; 394; 1,057 | 47; 201; 282; 441 |
| Of all machines' get | 28.2; 219; 334; 524 | 27.1; 169; 252; 481 |
| Of all machines' put | 82; 410; 582; 800 | 81.5; 319; 456; 871 |
| The worst load machine's p99.9, ms; its cores stolen | 540; 0.26 | 407; 1.94 |
| The links' limit, in calls a second; times from it | 14,893; 4.12 | 14,909; 4.14 |
| Bytes that servers sent for each of the clients'; MB/s | 2.07; 2,252 | 1.95; 2,109 |
| CPU for each call in servers; gateways; control members, µs | 5,448; 1,209; 179 | 5,499; 1,210; 180 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 162; 5.6; 0.01 | 162; 5.33; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.78; 1.03; 0.33; 0.5; 1.87; 2.45 | 1.83; 0.98; 0.33; 0.5; 1.98; 2.29 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 218; 157; 93; 82.6; 36 | 197; 135; 86.1; 82.5; 36.9 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.31; 0.45; 0.17; 0; 0.48; 6.83 | 0.31; 0.49; 0.19; 0; 0.95; 6.43 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 18.6; 65.3; 0; 0; 0.01 | 18.3; 64.6; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.24; 4.1; 273 | 2.1; 4.08; 240 |
| MB overdue for coding: at the start; at the end | 1,097; 2,592 | 1,102; 2,576 |

### The main job: from 5 s before the move to 25 s after: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, old | 149; 0 | 28.6 | 0.67 | 8.98 | 0.05 | 0.01 | 0 | 6.71 | 11.6 | 0.58 |
| A typical cold get, old | 152; 0 | 46.5 | 0.63 | 9.54 | 0.06 | 0 | 0 | 23 | 12.5 | 0.83 |
| A typical put, old | 82; 100 | 83.2 | 0.63 | 26 | 0.08 | 0.01 | 20.6 | 2.27 | 33.6 | 0.02 |
| The slowest 1%, old | 20; 80 | 351 | 0.54 | 99.8 | 0.13 | 0.01 | 69.7 | 39.8 | 119 | 22.1 |
| A typical get, new | 133; 0 | 26.1 | 0.54 | 10.4 | 0.06 | 0.02 | 0 | 3.64 | 11.2 | 0.15 |
| A typical cold get, new | 139; 0 | 46.5 | 0.58 | 10.5 | 0.05 | 0 | 0 | 22 | 12.9 | 0.35 |
| A typical put, new | 68; 100 | 79.9 | 0.61 | 26.6 | 0.1 | 0 | 17.6 | 1.5 | 33.6 | 0.02 |
| The slowest 1%, new | 18; 61.1 | 304 | 0.68 | 128 | 0.61 | 0 | 34.9 | 23.7 | 80 | 36.8 |

### During the drain

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 3,603; 0; 25 | 3,601; 0; 25 |
| Median; p99; **p99.9**; longest, ms | 52.5; 312; 554; 873 | 30.6; 182; 301; 694 |
| Load machines; those that lost over a fifth of their CPU | 14; 2 | 14; 0 |
| Without those | 51.1; 297; 424; 873 | the same |
| Of all machines' cold get | 56; 261; 475; 873 | 33; 147; 203; 370 |
| Of all machines' get | 31.2; 215; 509; 742 | 17.9; 128; 207; 430 |
| Of all machines' put | 95.3; 386; 638; 792 | 57.9; 252; 384; 694 |
| The worst load machine's p99.9, ms; its cores stolen | 739; 1.92 | 350; 1.15 |
| The links' limit, in calls a second; times from it | 14,565; 4.04 | 14,451; 4.01 |
| Bytes that servers sent for each of the clients'; MB/s | 2.16; 2,388 | 2.19; 2,440 |
| CPU for each call in servers; gateways; control members, µs | 5,730; 1,169; 175 | 5,845; 1,073; 187 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 154; 4.9; 0 | 155; 4.86; 0.01 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.84; 0.97; 0.33; 0.51; 1.21; 2.29 | 1.89; 1.06; 0.34; 0.51; 1.21; 2.8 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 229; 165; 93.7; 91.4; 36.5 | 233; 167; 107; 98.4; 33.6 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.31; 0.46; 0.17; 0; 0.47; 6.72 | 0.27; 0.38; 0.14; 0; 0.2; 7.22 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 19.3; 65.8; 0; 0; 0.02 | 19.3; 65.2; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.59; 4.33; 271 | 2.55; 3.33; 264 |
| MB overdue for coding: at the start; at the end | 2,592; 3,111 | 2,576; 1,983 |

### Phases, in seconds

| | Began | How many | Half after | 90% | The last | While the last were left |
|---|---|---|---|---|---|---|
| The record of a server stops for 47 s, old | 2.83 |  |  |  |  |  |
| The move's routes settle, old | 0 | 5,000 | 0.93 | 1.44 | 1.7 |  |
| The move's routes are complete, old | 0 | 5,000 | 2.49 | 3.32 | 3.57 |  |
| Routes of servers that are down can bear another fault, old | 4.76 | 10,000 | 2.41 | 3.26 | 3.52 | servers down: [s5] |
| The drain's MB are rebuilt, old | 25.2 | 2,441 | 16.6 | 33.6 | 36.3 | servers down: [s5]; missing pieces: [s2] |
| The record of a server stops for 47 s, new | 2.67 |  |  |  |  |  |
| The move's routes settle, new | 0 | 5,000 | 1.19 | 1.19 | 1.71 |  |
| The move's routes are complete, new | 0 | 5,000 | 2.5 | 2.5 | 2.99 |  |
| Routes of servers that are down can bear another fault, new | 4.68 | 10,000 | 2.41 | 3.55 | 3.84 | servers down: [s5] |
| The drain's MB are rebuilt, new | 25.2 | 2,443 | 10.1 | 20.9 | 24.4 | servers down: [s5]; missing pieces: [s2] |

## With shared connections, fewer messages and fewer threads

This pair ran on other machines. "old" is a6fdd5b9 again. "new" is 21ca2d7f, which adds the gateway's shared connections and bounded hedges, batched coding and freeing, and threads that follow the load.
It timed one call in 20.

- **The rate and the main job's p99.9 did not improve:** 6,060 and 6,034 calls a second, and 426 and 399 ms (326 and 387 without the starved load machines). None of these changes spares the links, and servers still send 1.9 to 2.0 bytes for each of the clients'.
- **CPU for each call fell by 1 to 3% in servers, and by 3 to 18% in gateways.** At 340 calls a second for each server, with round trips and tunnels, little of what one machine showed is left. Hedges fell from 5.2 to 3.3 in 100 calls.
- **Some figures are worse.** The calm median went from 36 to 50 ms. The drain's p99.9 went from 338 to 523 ms, and the drain had 191 MB left after 38 s, where a6fdd5b9 had ended after 33.
- **The pair cannot say whose fault that is.** The hosts stole 1.9 to 2.2 vCPUs from the median server under "new", and 0.7 to 1.6 under "old". The first pair leaned the same way, and "new" ran second in both.
  So the next run should put "new" first. It should also try "new" with its threads fixed, since few threads may suffer more from a vCPU that is stolen.

### The runs

| | old | new |
|---|---|---|
| Machines recorded: servers; gateways | 12; 14 | 12; 14 |
| What servers can send each other, MB/s: in all; the median | 4,040; 347 | 4,040; 347 |
| Answers checked; problems | 560,757; none | 560,441; none |

### Flat out

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 6,060; 0; 14 | 6,034; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 87.6; 424; 657; 1,635 | 86; 391; 542; 880 |
| Load machines; those that lost over a fifth of their CPU | 14; 6 | 14; 4 |
| Without those | 82; 401; 631; 1,635 | 80.7; 379; 540; 764 |
| Of all machines' cold get | 92.6; 381; 546; 1,015 | 96.5; 367; 469; 764 |
| Of all machines' get | 53.3; 329; 504; 795 | 51.3; 262; 409; 759 |
| Of all machines' put | 155; 554; 819; 1,635 | 172; 481; 653; 880 |
| The worst load machine's p99.9, ms; its cores stolen | 766; 4.81 | 609; 2.37 |
| The links' limit, in calls a second; times from it | 14,891; 2.46 | 14,920; 2.47 |
| Bytes that servers sent for each of the clients'; MB/s | 2.06; 3,812 | 1.9; 3,490 |
| CPU for each call in servers; gateways; control members, µs | 4,298; 1,074; 57.9 | 4,154; 988; 54.9 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 147; 4.68; 0 | 145; 3.29; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.28; 1.23; 0.39; 0.56; 1.14; 2.42 | 2.07; 1.14; 0.36; 0.57; 2.11; 1.83 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 339; 236; 135; 130; 36.9 | 307; 205; 114; 116; 42.6 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.48; 0.7; 0.25; 0; 1.43; 5.3 | 0.39; 0.67; 0.21; 0; 0.76; 6.37 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 30.1; 112; 0; 0; 0 | 30.5; 109; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.46; 4.67; 418 | 2.5; 4.22; 410 |
| MB overdue for coding: at the start; at the end | 810; 1,484 | 793; 1,732 |

### Calm, at the fixed rate

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 4,116; 0; 14 | 4,129; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 36.4; 253; 470; 868 | 50.2; 259; 389; 685 |
| Load machines; those that lost over a fifth of their CPU | 14; 4 | 14; 5 |
| Without those | 33.2; 203; 357; 700 | 42.7; 225; 360; 609 |
| Of all machines' cold get | 35.8; 209; 430; 845 | 53.4; 216; 314; 507 |
| Of all machines' get | 23.7; 177; 404; 718 | 31.3; 173; 268; 609 |
| Of all machines' put | 67.1; 351; 558; 868 | 97.6; 339; 470; 685 |
| The worst load machine's p99.9, ms; its cores stolen | 815; 3.91 | 507; 4.49 |
| The links' limit, in calls a second; times from it | 15,099; 3.67 | 14,905; 3.61 |
| Bytes that servers sent for each of the clients'; MB/s | 2.14; 2,645 | 1.96; 2,471 |
| CPU for each call in servers; gateways; control members, µs | 5,288; 1,127; 80.5 | 5,218; 1,092; 85.5 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 150; 5.17; 0 | 147; 3.26; 0.04 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.9; 1.15; 0.34; 0.5; 0.81; 3.09 | 1.82; 1.05; 0.33; 0.51; 2.17; 2.92 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 241; 172; 101; 102; 33.1 | 228; 153; 79.9; 93.3; 38 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.32; 0.47; 0.17; 0; 0.52; 6.9 | 0.26; 0.52; 0.18; 0; 0.83; 6.53 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 21.6; 74; 0; 0; 0 | 21.6; 72.6; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.15; 4.04; 260 | 2.24; 4.51; 254 |
| MB overdue for coding: at the start; at the end | 1,481; 1,324 | 1,679; 1,589 |

### Calm, at the fixed rate: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, old | 170; 0 | 21.7 | 0.6 | 8.3 | 0.08 | 0 | 0 | 3.84 | 8.6 | 0.24 |
| A typical cold get, old | 166; 0 | 34.1 | 0.6 | 8.21 | 0.06 | 0.01 | 0 | 16.3 | 8.45 | 0.46 |
| A typical put, old | 95; 100 | 63.5 | 0.56 | 20.7 | 0.07 | 0.02 | 14.3 | 1.96 | 25.9 | 0.02 |
| The slowest 1%, old | 22; 77.3 | 270 | 0.66 | 110 | 0.05 | 0 | 57.6 | 16.7 | 71.5 | 14.1 |
| A typical get, new | 149; 0 | 25.9 | 0.63 | 10.2 | 0.05 | 0.01 | 0 | 2.57 | 12.2 | 0.3 |
| A typical cold get, new | 150; 0 | 46.5 | 0.65 | 11.5 | 0.06 | 0.01 | 0 | 22 | 11.9 | 0.3 |
| A typical put, new | 82; 100 | 88.5 | 0.59 | 29 | 0.13 | 0.01 | 20.8 | 2.14 | 35.8 | 0.02 |
| The slowest 1%, new | 20; 100 | 274 | 0.64 | 129 | 0.1 | 0 | 47.7 | 12.4 | 83.5 | 0.02 |

### The main job: from 5 s before the move to 25 s after

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 4,132; 0; 30 | 4,132; 0; 30 |
| Median; p99; **p99.9**; longest, ms | 45; 251; 426; 900 | 44.9; 250; 399; 777 |
| Load machines; those that lost over a fifth of their CPU | 14; 5 | 14; 3 |
| Without those | 39.9; 208; 326; 523 | 41.7; 234; 387; 777 |
| Of all machines' cold get | 44.2; 207; 377; 656 | 45.9; 210; 306; 495 |
| Of all machines' get | 30.4; 184; 340; 537 | 28.2; 176; 279; 777 |
| Of all machines' put | 82.9; 331; 500; 900 | 86.7; 347; 473; 698 |
| The worst load machine's p99.9, ms; its cores stolen | 554; 4.59 | 473; 4.2 |
| The links' limit, in calls a second; times from it | 15,004; 3.63 | 14,943; 3.62 |
| Bytes that servers sent for each of the clients'; MB/s | 2.06; 2,573 | 1.92; 2,407 |
| CPU for each call in servers; gateways; control members, µs | 5,119; 1,205; 124 | 5,017; 1,050; 132 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 161; 5.44; 0 | 159; 3.73; 0.02 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.92; 1.16; 0.35; 0.51; 1.56; 2.71 | 1.86; 1.12; 0.34; 0.51; 1.91; 2.17 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 235; 163; 99.9; 93.9; 36.7 | 222; 157; 91.3; 88.9; 38.7 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.37; 0.54; 0.19; 0; 1.23; 6.16 | 0.29; 0.53; 0.17; 0; 0.69; 6.4 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 22.3; 76.4; 0; 0; 0.01 | 22; 73.7; 0; 0; 0.01 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.23; 3.98; 285 | 2.16; 4.83; 269 |
| MB overdue for coding: at the start; at the end | 1,324; 2,824 | 1,589; 3,097 |

### The main job: from 5 s before the move to 25 s after: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, old | 320; 0 | 26.2 | 0.65 | 9.61 | 0.05 | 0.01 | 0 | 5.2 | 10.5 | 0.2 |
| A typical cold get, old | 326; 0 | 40.6 | 0.58 | 10.1 | 0.06 | 0.01 | 0 | 18.4 | 11 | 0.47 |
| A typical put, old | 191; 100 | 75.6 | 0.6 | 24.6 | 0.08 | 0.01 | 18 | 0.9 | 31.4 | 0.02 |
| The slowest 1%, old | 42; 85.7 | 282 | 0.73 | 122 | 1.8 | 0 | 65.1 | 20.2 | 68.6 | 3.91 |
| A typical get, new | 389; 0 | 26.5 | 0.64 | 10.4 | 0.07 | 0.01 | 0 | 3.81 | 11.3 | 0.3 |
| A typical cold get, new | 386; 0 | 44.3 | 0.69 | 10.8 | 0.06 | 0 | 0 | 20.9 | 11.5 | 0.32 |
| A typical put, new | 220; 100 | 84.3 | 0.71 | 28.7 | 0.09 | 0.01 | 19.1 | 1.17 | 34.5 | 0.02 |
| The slowest 1%, new | 50; 74 | 302 | 0.96 | 158 | 0.16 | 0.01 | 47.3 | 17.5 | 74.8 | 3.1 |

### During the drain

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 4,133; 0; 25 | 4,116; 0; 25 |
| Median; p99; **p99.9**; longest, ms | 41.5; 220; 338; 594 | 57.9; 353; 523; 1,551 |
| Load machines; those that lost over a fifth of their CPU | 14; 5 | 14; 3 |
| Without those | 38.9; 214; 318; 577 | 53.9; 343; 507; 1,551 |
| Of all machines' cold get | 41.7; 176; 258; 577 | 60.8; 309; 436; 922 |
| Of all machines' get | 27.1; 151; 264; 572 | 35.4; 234; 371; 609 |
| Of all machines' put | 78.8; 283; 407; 594 | 115; 455; 684; 1,551 |
| The worst load machine's p99.9, ms; its cores stolen | 437; 2.07 | 607; 4.13 |
| The links' limit, in calls a second; times from it | 14,986; 3.63 | 14,973; 3.64 |
| Bytes that servers sent for each of the clients'; MB/s | 2.2; 2,750 | 1.99; 2,486 |
| CPU for each call in servers; gateways; control members, µs | 5,294; 1,190; 163 | 5,181; 972; 130 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 154; 5.07; 0 | 151; 3.64; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.89; 1.11; 0.35; 0.54; 0.67; 2.68 | 1.94; 1.11; 0.34; 0.52; 1.9; 1.74 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 258; 176; 122; 94.2; 33.7 | 225; 159; 93.2; 87.4; 38.8 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.35; 0.59; 0.21; 0; 1.15; 6.02 | 0.28; 0.59; 0.18; 0; 0.82; 6.56 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 21.4; 75.9; 0; 0; 0.02 | 21.2; 74.1; 0; 0; 0.02 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.39; 3.26; 312 | 2.27; 4.58; 304 |
| MB overdue for coding: at the start; at the end | 2,824; 2,707 | 3,097; 3,949 |

### Phases, in seconds

| | Began | How many | Half after | 90% | The last | While the last were left |
|---|---|---|---|---|---|---|
| The record of a server stops for 47 s, old | 2.45 |  |  |  |  |  |
| The move's routes settle, old | 0 | 5,000 | 0.83 | 1.07 | 1.3 |  |
| The move's routes are complete, or have a stand-in, old | 0 | 5,000 | 2.01 | 2.47 | 2.47 |  |
| Routes of servers that are down can bear another fault, old | 4.79 | 10,000 | 2.3 | 2.54 | 2.8 | servers down: [s5] |
| The drain's MB are rebuilt, old | 25.2 | 2,485 | 13.5 | 27.7 | 32.5 | servers down: [s5]; missing pieces: [s8 s11] |
| The record of a server stops for 47 s, new | 2.48 |  |  |  |  |  |
| The move's routes settle, new | 0 | 5,000 | 0.79 | 1.03 | 1.52 |  |
| The move's routes are complete, or have a stand-in, new | 0 | 5,000 | 2.23 | 2.94 | 2.94 |  |
| Routes of servers that are down can bear another fault, new | 4.81 | 10,002 | 2.59 | 3.39 | 3.66 | servers down: [s5] |
| The drain's MB are rebuilt, new | 25.2 | 2,620 | 20.8 | 36.9 | not yet: 191 left | plan p2 is under way; servers down: [s5]; missing pieces: [s2 s8] |

## What went wrong while the tools were built

- A plan's own count of routes left stayed above zero for 30 s after a move whose new owner died. Those routes had stand-ins within 5 s, but no window is complete while its owner is away. The phase now counts a lent route as done.
- The first pair timed one call in 50, so their slowest 1% is only 9 to 20 calls. `--time-one-in` changes that.

## The same, with "new" first

**The question.** Were the worse waits of the second pair the hosts' fault, or that of fewer threads? Only separate machines have stolen vCPUs and links.

Three programs ran on a third set of machines, once each and in this order: "new" is 384bef3c, "old" is a6fdd5b9, and "fixed" is 384bef3c with its call of `runtime.GOMAXPROCS` taken out. The fixed rate was 3,920 calls a second.

- **The main job's p99.9 was 235 ms, against 305,** and 193 against 285 without the starved load machines. No call failed, and no answer was wrong. So the second pair's worse calm did not repeat.
- **"old" was not in the same state.** It began with 7.7 GB overdue for coding, where the others had 1 GB, for a reason that was not traced. So it coded more, and more of its cold GETs found copies. Over the three sets of machines, the main job's p99.9 was 0.75, 0.94 and 0.77 of a6fdd5b9's.
- **The rate is still bound by the links:** 1.05 times a6fdd5b9's, with 1.9 bytes sent for each of the clients'.
- **Fewer threads may cost some of the tail.** "fixed" had the shorter p99.9 in all four spans, by 14 to 33%, and took 4 to 7% more CPU in servers and 12 to 16% more in gateways. [Three runs of each](../decisions/threads-that-follow-the-load.md#on-separate-machines) did not bear that out. One run says little, since a6fdd5b9's own p99.9 went from 305 to 489 ms between runs.
  The threads still follow the load. If three runs in turns repeat this, servers should keep all of theirs, since the tail is the main job's number.
- **The drain's waits were worse again,** with a p99.9 of 340 ms against 218. With fixed threads it was 228, but "new" also had twice the stolen CPU of the others in that span.

### The runs

| | new | old | fixed |
|---|---|---|---|
| Machines recorded: servers; gateways | 12; 14 | 12; 14 | 12; 14 |
| What servers can send each other, MB/s: in all; the median | 3,937; 350 | 3,937; 350 | 3,937; 350 |
| Answers checked; problems | 565,239; none | 503,652; none | 564,622; none |

### Flat out

| | new | old | fixed |
|---|---|---|---|
| Calls a second; calls that failed; seconds | 6,484; 0; 13 | 6,171; 0; 13 | 6,206; 0; 13 |
| Median; p99; **p99.9**; longest, ms | 83.6; 383; 569; 1,787 | 79; 439; 686; 1,878 | 91.1; 335; 455; 1,012 |
| Load machines; those that lost over a fifth of their CPU | 14; 5 | 14; 4 | 14; 7 |
| Without those | 79.6; 373; 567; 1,787 | 75; 429; 677; 1,331 | 85.4; 319; 433; 1,012 |
| Of all machines' cold get | 94.6; 356; 487; 794 | 66.8; 364; 540; 1,252 | 99.1; 310; 420; 683 |
| Of all machines' get | 44.3; 259; 387; 972 | 58.6; 338; 525; 858 | 51.7; 216; 327; 820 |
| Of all machines' put | 143; 507; 683; 1,787 | 163; 595; 850; 1,878 | 164; 400; 554; 1,012 |
| The worst load machine's p99.9, ms; its cores stolen | 597; 3.87 | 840; 0.37 | 601; 4.65 |
| The links' limit, in calls a second; times from it | 14,436; 2.23 | 14,529; 2.35 | 14,516; 2.34 |
| Bytes that servers sent for each of the clients'; MB/s | 1.89; 3,747 | 2; 3,765 | 1.9; 3,585 |
| CPU for each call in servers; gateways; control members, µs | 4,049; 919; 66.7 | 3,974; 1,131; 76.8 | 4,351; 1,055; 65.6 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 146; 3.21; 0 | 148; 5.39; 0 | 146; 2.87; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.21; 1.25; 0.39; 0.58; 1.18; 2.11 | 2.21; 1.26; 0.41; 0.47; 0.81; 2.82 | 2.29; 1.21; 0.38; 0.6; 1.73; 1.95 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 324; 238; 123; 149; 41.7 | 331; 234; 114; 131; 33.1 | 311; 215; 128; 125; 43.3 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.41; 0.75; 0.26; 0; 1.26; 5.67 | 0.5; 0.7; 0.26; 0; 0.9; 5.57 | 0.47; 0.65; 0.25; 0; 2; 5.8 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 33.1; 116; 0; 0; 0 | 33.1; 114; 0; 0; 0.03 | 32; 111; 0; 0; 0.03 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.61; 3.79; 424 | 2.54; 4.63; 456 | 2.78; 4.12; 359 |
| MB overdue for coding: at the start; at the end | 1,033; 1,945 | 7,691; 9,541 | 977; 1,771 |

### Flat out: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, new | 212; 0 | 40.4 | 0 | 15.7 | 0.05 | 0.04 | 0 | 3.78 | 20.7 | 0.18 |
| A typical cold get, new | 225; 0 | 94.7 | 0 | 18 | 0.05 | 0.05 | 0 | 53 | 22.4 | 1.17 |
| A typical put, new | 126; 100 | 139 | 0 | 43.8 | 0.1 | 0 | 34.5 | 2.13 | 58.4 | 0.01 |
| The slowest 1%, new | 29; 82.8 | 441 | 0 | 202 | 0.17 | 0 | 72.1 | 44.7 | 112 | 9.73 |
| A typical get, old | 225; 0 | 55.6 | 0 | 18.4 | 0.06 | 0.16 | 0 | 11.4 | 25.1 | 0.43 |
| A typical cold get, old | 238; 0 | 64.1 | 0 | 18.8 | 0.06 | 0.15 | 0 | 18.2 | 26.3 | 0.65 |
| A typical put, old | 135; 100 | 154 | 0 | 48.8 | 0.09 | 0.01 | 36.5 | 2.71 | 65.5 | 0.01 |
| The slowest 1%, old | 30; 83.3 | 556 | 0 | 217 | 0.07 | 0.48 | 94.2 | 72.6 | 148 | 23.6 |
| A typical get, fixed | 172; 0 | 45.4 | 0 | 17.5 | 0.07 | 0.04 | 0 | 3.19 | 24.4 | 0.24 |
| A typical cold get, fixed | 171; 0 | 91.3 | 0 | 16.8 | 0.06 | 0.02 | 0 | 48.7 | 24.8 | 0.97 |
| A typical put, fixed | 93; 100 | 151 | 0 | 48.6 | 0.11 | 0.02 | 36 | 3.39 | 62.6 | 0.02 |
| The slowest 1%, fixed | 22; 72.7 | 331 | 0 | 129 | 0.07 | 0.72 | 37.4 | 60.5 | 104 | 0.05 |

### Calm, at the fixed rate

| | new | old | fixed |
|---|---|---|---|
| Calls a second; calls that failed; seconds | 3,896; 0; 14 | 3,926; 0; 14 | 3,915; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 32.1; 170; 273; 429 | 38.9; 235; 347; 884 | 30.1; 141; 225; 716 |
| Load machines; those that lost over a fifth of their CPU | 14; 4 | 14; 5 | 14; 4 |
| Without those | 27.5; 142; 234; 326 | 35.5; 225; 335; 628 | 27.1; 122; 184; 261 |
| Of all machines' cold get | 33.8; 136; 205; 320 | 34.6; 186; 284; 546 | 31.8; 111; 166; 254 |
| Of all machines' get | 19; 109; 184; 318 | 27.1; 167; 302; 430 | 17.4; 89.9; 145; 281 |
| Of all machines' put | 58.6; 231; 349; 429 | 75.5; 296; 411; 884 | 55.9; 191; 263; 716 |
| The worst load machine's p99.9, ms; its cores stolen | 393; 4.54 | 419; 3.48 | 275; 2.51 |
| The links' limit, in calls a second; times from it | 14,692; 3.77 | 14,539; 3.7 | 14,608; 3.73 |
| Bytes that servers sent for each of the clients'; MB/s | 1.95; 2,288 | 2.13; 2,547 | 1.93; 2,290 |
| CPU for each call in servers; gateways; control members, µs | 5,154; 1,004; 109 | 5,271; 1,261; 117 | 5,365; 1,164; 121 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 147; 2.93; 0 | 149; 4.2; 0 | 147; 2.79; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.7; 1.05; 0.33; 0.49; 1.36; 3.14 | 1.79; 1.09; 0.35; 0.41; 1.08; 3.3 | 1.73; 1.02; 0.34; 0.5; 1.61; 3.19 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 196; 145; 77.9; 101; 34.7 | 219; 159; 76; 97.8; 32.8 | 197; 136; 81.3; 95.4; 34.7 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.26; 0.54; 0.17; 0; 0.74; 6.58 | 0.34; 0.54; 0.21; 0; 1.25; 6.24 | 0.33; 0.46; 0.17; 0; 0.71; 6.56 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 19.3; 66.4; 0; 0; 0 | 20.3; 70.1; 0; 0; 0 | 19.3; 66.2; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.15; 3.65; 244 | 2.33; 4.21; 279 | 2.17; 4.12; 225 |
| MB overdue for coding: at the start; at the end | 1,722; 1,227 | 9,317; 8,638 | 1,445; 930 |

### Calm, at the fixed rate: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, new | 157; 0 | 15.7 | 0.59 | 7.87 | 0.06 | 0 | 0 | 0.64 | 6.38 | 0.16 |
| A typical cold get, new | 152; 0 | 30.5 | 0.63 | 8.14 | 0.07 | 0.01 | 0 | 15.1 | 6.26 | 0.27 |
| A typical put, new | 88; 100 | 51.1 | 0.58 | 17.6 | 0.1 | 0 | 11 | 1.47 | 20.4 | 0.02 |
| The slowest 1%, new | 20; 75 | 172 | 0.82 | 76 | 0.07 | 0.02 | 25.4 | 14.8 | 44 | 10.9 |
| A typical get, old | 139; 0 | 23.3 | 0.7 | 9.64 | 0.07 | 0.01 | 0 | 3.56 | 8.83 | 0.49 |
| A typical cold get, old | 135; 0 | 32.3 | 0.62 | 10.4 | 0.07 | 0.01 | 0 | 11 | 9.51 | 0.69 |
| A typical put, old | 77; 100 | 70.1 | 0.71 | 22.5 | 0.1 | 0.01 | 16 | 1.06 | 29.6 | 0.02 |
| The slowest 1%, old | 18; 55.6 | 247 | 0.54 | 76.9 | 0.06 | 0 | 37.6 | 29.9 | 64.1 | 37.5 |
| A typical get, fixed | 157; 0 | 15.7 | 0.6 | 7.91 | 0.06 | 0.01 | 0 | 0.47 | 6.51 | 0.1 |
| A typical cold get, fixed | 147; 0 | 29.4 | 0.57 | 7.86 | 0.07 | 0 | 0 | 13.5 | 7.12 | 0.29 |
| A typical put, fixed | 87; 100 | 50 | 0.55 | 17.5 | 0.11 | 0 | 11.1 | 0.95 | 19.8 | 0.03 |
| The slowest 1%, fixed | 20; 90 | 146 | 0.65 | 73.3 | 0.06 | 0 | 20.8 | 3.85 | 43 | 4.24 |

### The main job: from 5 s before the move to 25 s after

| | new | old | fixed |
|---|---|---|---|
| Calls a second; calls that failed; seconds | 3,918; 0; 30 | 3,923; 0; 30 | 3,935; 0; 30 |
| Median; p99; **p99.9**; longest, ms | 31.4; 152; 235; 569 | 35.3; 190; 305; 469 | 28.2; 133; 201; 549 |
| Load machines; those that lost over a fifth of their CPU | 14; 5 | 14; 4 | 14; 3 |
| Without those | 26.3; 124; 193; 422 | 32.8; 179; 285; 469 | 25.8; 113; 177; 351 |
| Of all machines' cold get | 32.2; 121; 187; 436 | 32.7; 153; 239; 469 | 28.8; 107; 163; 549 |
| Of all machines' get | 19.6; 102; 166; 569 | 25.2; 135; 227; 360 | 17.5; 87.9; 138; 240 |
| Of all machines' put | 56.9; 200; 281; 434 | 67.3; 254; 356; 461 | 51.9; 173; 254; 398 |
| The worst load machine's p99.9, ms; its cores stolen | 294; 3.91 | 348; 3.14 | 270; 2.79 |
| The links' limit, in calls a second; times from it | 14,468; 3.69 | 14,765; 3.76 | 14,518; 3.69 |
| Bytes that servers sent for each of the clients'; MB/s | 1.88; 2,254 | 2.13; 2,502 | 1.89; 2,268 |
| CPU for each call in servers; gateways; control members, µs | 5,019; 1,024; 177 | 5,265; 1,272; 173 | 5,204; 1,166; 168 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 159; 3.35; 0 | 161; 4.51; 0 | 159; 3.26; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.74; 1.04; 0.34; 0.5; 1.35; 3.03 | 1.83; 1.08; 0.35; 0.43; 0.91; 3 | 1.78; 1.08; 0.33; 0.49; 1.07; 3.09 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 210; 142; 88; 91.3; 33.2 | 227; 160; 83.9; 93.8; 31.8 | 209; 144; 81.2; 90.5; 32.7 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.26; 0.48; 0.15; 0; 0.52; 6.94 | 0.34; 0.58; 0.2; 0; 1.29; 6.07 | 0.31; 0.47; 0.16; 0; 0.55; 6.69 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 20; 68.3; 0; 0; 0.01 | 19.5; 69.2; 0; 0; 0.01 | 20.3; 67.6; 0; 0; 0.01 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.17; 3.47; 231 | 2.36; 4.04; 303 | 2.33; 4.2; 231 |
| MB overdue for coding: at the start; at the end | 1,227; 2,536 | 8,638; 6,807 | 930; 2,164 |

### The main job: from 5 s before the move to 25 s after: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, new | 284; 0 | 15 | 0.56 | 6.94 | 0.06 | 0 | 0 | 1.36 | 5.97 | 0.13 |
| A typical cold get, new | 284; 0 | 28.3 | 0.62 | 7.09 | 0.06 | 0 | 0 | 13.6 | 6.71 | 0.16 |
| A typical put, new | 172; 100 | 49.6 | 0.56 | 16.3 | 0.1 | 0 | 11.3 | 0.69 | 20.6 | 0.02 |
| The slowest 1%, new | 38; 81.6 | 155 | 0.55 | 58.1 | 0.1 | 0 | 34.6 | 14.4 | 42.4 | 4.71 |
| A typical get, old | 320; 0 | 22.6 | 0.68 | 8.94 | 0.06 | 0.01 | 0 | 4.8 | 7.97 | 0.14 |
| A typical cold get, old | 314; 0 | 30.4 | 0.7 | 8.86 | 0.06 | 0.01 | 0 | 11.1 | 9.28 | 0.44 |
| A typical put, old | 188; 100 | 62.1 | 0.61 | 20.5 | 0.11 | 0 | 15.2 | 1.13 | 24.5 | 0.02 |
| The slowest 1%, old | 42; 85.7 | 214 | 0.82 | 83.5 | 0.07 | 0 | 46.7 | 13.1 | 65.2 | 5.05 |
| A typical get, fixed | 354; 0 | 15.6 | 0.62 | 7.18 | 0.07 | 0 | 0 | 1.44 | 6.18 | 0.14 |
| A typical cold get, fixed | 350; 0 | 27.4 | 0.65 | 7.51 | 0.07 | 0.01 | 0 | 12.1 | 6.73 | 0.31 |
| A typical put, fixed | 208; 100 | 49.4 | 0.59 | 17.5 | 0.12 | 0 | 11 | 1.03 | 19.2 | 0.02 |
| The slowest 1%, fixed | 46; 87 | 151 | 0.8 | 55.7 | 0.09 | 0 | 31.9 | 11.7 | 48.4 | 2.76 |

### During the drain

| | new | old | fixed |
|---|---|---|---|
| Calls a second; calls that failed; seconds | 3,919; 0; 22 | 3,934; 0; 17 | 3,909; 0; 17 |
| Median; p99; **p99.9**; longest, ms | 41.7; 214; 340; 690 | 30.6; 141; 218; 382 | 30.3; 148; 228; 539 |
| Load machines; those that lost over a fifth of their CPU | 14; 5 | 14; 2 | 14; 2 |
| Without those | 36.2; 188; 296; 627 | 29.2; 135; 211; 360 | 28.6; 143; 221; 411 |
| Of all machines' cold get | 44.5; 175; 314; 687 | 29.9; 119; 176; 382 | 31.1; 121; 175; 242 |
| Of all machines' get | 24.5; 137; 270; 490 | 20.5; 98.7; 181; 339 | 18.1; 97.5; 162; 295 |
| Of all machines' put | 77.5; 275; 410; 690 | 57.9; 181; 259; 360 | 56.6; 197; 281; 539 |
| The worst load machine's p99.9, ms; its cores stolen | 439; 4.09 | 289; 3.18 | 275; 2.9 |
| The links' limit, in calls a second; times from it | 14,515; 3.7 | 14,292; 3.63 | 14,365; 3.67 |
| Bytes that servers sent for each of the clients'; MB/s | 2.09; 2,495 | 2.23; 2,719 | 2.15; 2,590 |
| CPU for each call in servers; gateways; control members, µs | 5,616; 1,039; 190 | 5,587; 1,197; 197 | 5,932; 1,166; 192 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 152; 3.61; 0 | 154; 3.95; 0 | 153; 3.24; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.96; 1.08; 0.35; 0.55; 1.38; 2.43 | 1.94; 1.15; 0.37; 0.47; 0.74; 3.36 | 2.14; 1.13; 0.36; 0.54; 0.79; 2.65 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 232; 159; 116; 96.2; 38.3 | 247; 169; 106; 106; 29.3 | 241; 167; 114; 94.9; 35.1 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.26; 0.52; 0.17; 0; 0.71; 6.54 | 0.33; 0.54; 0.19; 0; 0.71; 6.5 | 0.32; 0.48; 0.17; 0; 0.52; 6.61 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 19.7; 68.2; 0; 0; 0.02 | 21; 70.9; 0; 0; 0.02 | 19.8; 68.4; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.43; 3.46; 276 | 2.33; 2.06; 309 | 2.46; 2.56; 287 |
| MB overdue for coding: at the start; at the end | 2,539; 2,242 | 6,595; 4,944 | 2,153; 1,894 |

### During the drain: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, new | 224; 0 | 20.1 | 0.61 | 8.97 | 0.08 | 0 | 0 | 1 | 9.24 | 0.19 |
| A typical cold get, new | 212; 0 | 40.6 | 0.6 | 9.64 | 0.06 | 0.01 | 0 | 20.5 | 9.56 | 0.29 |
| A typical put, new | 126; 100 | 66.8 | 0.61 | 23.2 | 0.09 | 0 | 14.6 | 0.86 | 27.5 | 0.02 |
| The slowest 1%, new | 29; 86.2 | 256 | 0.72 | 113 | 0.22 | 0 | 38.4 | 12.9 | 80.6 | 10.4 |
| A typical get, old | 227; 0 | 18.9 | 0.71 | 8.65 | 0.05 | 0.01 | 0 | 2.3 | 6.95 | 0.19 |
| A typical cold get, old | 215; 0 | 29.2 | 0.65 | 9 | 0.05 | 0.01 | 0 | 11.5 | 7.65 | 0.31 |
| A typical put, old | 136; 100 | 56.3 | 0.73 | 18.8 | 0.09 | 0 | 13.2 | 0.63 | 22.8 | 0.02 |
| The slowest 1%, old | 29; 65.5 | 182 | 1.54 | 60.2 | 0.07 | 0 | 28.9 | 31.1 | 31.7 | 28.4 |
| A typical get, fixed | 230; 0 | 16.9 | 0.57 | 7.89 | 0.08 | 0 | 0 | 0.99 | 7.12 | 0.24 |
| A typical cold get, fixed | 223; 0 | 29.6 | 0.66 | 7.7 | 0.07 | 0 | 0 | 13.2 | 7.69 | 0.31 |
| A typical put, fixed | 125; 100 | 55.8 | 0.57 | 18.2 | 0.12 | 0 | 13.2 | 1.19 | 22.5 | 0.02 |
| The slowest 1%, fixed | 29; 82.8 | 177 | 0.72 | 85.3 | 0.15 | 0 | 26.6 | 14.3 | 42.4 | 7.43 |

### Phases, in seconds

| | Began | How many | Half after | 90% | The last | While the last were left |
|---|---|---|---|---|---|---|
| The record of a machine stops for 44 s, new | 3.19 |  |  |  |  |  |
| The move's routes settle, new | 0 | 5,000 | 0.8 | 1.05 | 1.33 |  |
| The move's routes are complete, or have a stand-in, new | 0 | 5,000 | 2.08 | 2.57 | 3.08 |  |
| Routes of servers that are down can bear another fault, new | 4.86 | 10,000 | 2.28 | 3.22 | 3.55 | servers down: [s5] |
| The drain's MB are rebuilt, new | 25.2 | 1,997 | 7.01 | 18.1 | 21.1 | plan p2 is under way; servers down: [s5]; missing pieces: [s11] |
| The record of a machine stops for 39 s, old | 3.09 |  |  |  |  |  |
| The move's routes settle, old | 0 | 5,000 | 0.94 | 1.21 | 1.45 |  |
| The move's routes are complete, or have a stand-in, old | 0 | 5,000 | 2.19 | 2.67 | 2.67 |  |
| Routes of servers that are down can bear another fault, old | 4.65 | 10,001 | 2.46 | 3.08 | 3.36 | servers down: [s5] |
| The drain's MB are rebuilt, old | 25.2 | 2,310 | 4.49 | 10.3 | 16.3 | plan p2 is under way; servers down: [s5]; missing pieces: [s8 s11] |
| The record of a machine stops for 39 s, fixed | 3.03 |  |  |  |  |  |
| The move's routes settle, fixed | 0 | 5,000 | 0.76 | 1.02 | 1.28 |  |
| The move's routes are complete, or have a stand-in, fixed | 0 | 5,000 | 2.03 | 2.29 | 2.54 |  |
| Routes of servers that are down can bear another fault, fixed | 4.76 | 10,000 | 2.55 | 2.81 | 3.1 | servers down: [s5] |
| The drain's MB are rebuilt, fixed | 25.2 | 1,637 | 5.26 | 14.6 | 16.5 | servers down: [s5]; missing pieces: [s2 s8] |
