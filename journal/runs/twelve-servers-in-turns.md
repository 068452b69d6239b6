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
