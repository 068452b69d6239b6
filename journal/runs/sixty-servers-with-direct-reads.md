# The main job at full size, with direct reads: where the time goes

**The question.** At Lanternly's sixty servers, what have direct reads, the new queues and the rest of format 7 gained against a6fdd5b9, and where does the time go now?
Twelve servers cannot say: there each gateway talks to a fifth as many holders, and a coordinator often holds a piece itself.

## The method

Sixty servers in three zones, one machine for the control members, and 48 that each ran a gateway and load. All were AMD EPYC VMs of 8 vCPUs on shared hosts, with round trips of about 2 ms, and a network through tunnels on their own cores.
"new" is 9e310295, and ran first. "old" is a6fdd5b9. **Each ran once.** [The manual](../../docs/reference/fleet.md) explains the rows, and how the limit is counted.

    baton-lab fleet init plan --controls c,c,c --servers SERVERS --gateways LOADS --cache 256MiB
    baton-lab fleet load plan HOST --at TIME --flat-out 15s --paced 55s --sized-for 900 --workers 72 --rate 456
    baton-lab fleet operate plan c --at TIME --move-at 55s --duration 92s

5,000 routes replaced all three owners, and a server lost power 2.4 s after the boundary. The fixed rate is the 21,900 a second of [the first run at this size](where-the-time-goes-in-format-6.md).
Under "old", one load machine got `SlowDown` until it gave up writing its files, so 47 sent load, and 2% less of it.

## The goals

| | a6fdd5b9 | Now | Goal |
|---|---|---|---|
| Calls a second, flat out | 28,000 | 38,600: 1.38 times, and 1.83 from the links' limit | twice |
| Bytes that servers send, for each of the clients' | 2.11 | 1.57 | 1.1 |
| The main job's p99.9, ms, from all load machines | 533 | **1,503** | half |
| Without those that lost over a fifth of their CPU (4; 2) | 493 | 200 | half |
| A typical PUT; cold GET, ms | 56; 34 | 40; 19 | 25; 15 |
| CPU for each call of the main job, with the gateway's, µs | 5,924 | 5,094: 0.86 | 0.5 |

No call of the load failed, and no answer was wrong.

## Where the time goes

- **Flat out, machines still wait for their links.** Servers sent 18.6 GB/s, where the bare links took 19.3. A third of the median server's cores was idle. The rate rose as the bytes fell.
- **Flat out is a burst.** What was overdue for coding grew by 460 MB/s, against 230.
- **In the main job, calls wait for round trips.** No resource is full, and a turn takes 0.03 ms. A PUT spends 14 ms outside its server, which includes its reservation, 9 on its body's way, and 15 on its record.
- **The slowest 1% are PUTs,** with half of their time outside the server that answers.
- **The move has no long tail.** It settled within 1.3 s, and was complete after 3.4. The dead server's routes could bear another fault 4.2 s after it lost power.

## Why the last were last

**Two starved load machines made the p99.9 of all.** The host took five of one's eight vCPUs for the whole minute that was looked at. Over the 55 s at the fixed rate its p99.9 was 15 s, the second's 1.4 s, and the third worst machine's 359 ms. The median machine had 196 ms, against 476.
The same happened to a6fdd5b9 in the calm before its move, whose p99.9 was 2,466 ms against 782. So the hosts decide that figure, and the two programs met different ones.

That gateway kept serving, where one of a6fdd5b9 had [collapsed for good](where-the-time-goes-in-format-6.md). But for 15 s its failovers rose to 900 a second, twice its rate of calls, and its longest call took 19 s.
It uses only 0.6 to 1 core, so the cause may be that stolen vCPUs hold up its threads and its tunnel, and it then blames its servers. [That has since been repeated on one machine, and mended.](../decisions/a-gateway-whose-link-stalls.md)

## The tables

### The runs

| | old | new |
|---|---|---|
| Machines recorded: servers; gateways | 60; 48 | 60; 48 |
| What servers can send each other, MB/s: in all; the median | 19,263; 327 | 19,263; 327 |
| Answers checked; problems | 2,518,343; **node84: no verdict** | 2,925,154; none |

### Flat out

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 28,004; 0; 14 | 38,595; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 91.7; 488; 766; 1,776 | 68.1; 361; 584; 1,720 |
| Load machines; those that lost over a fifth of their CPU | 47; 11 | 48; 11 |
| Without those | 87.9; 478; 739; 1,776 | 65.1; 351; 569; 1,720 |
| Of all machines' cold get | 94.8; 441; 719; 1,679 | 67.2; 265; 392; 936 |
| Of all machines' get | 58.5; 393; 654; 1,222 | 45.4; 225; 337; 842 |
| Of all machines' put | 166; 616; 913; 1,776 | 142; 506; 750; 1,720 |
| The worst load machine's p99.9, ms; its cores stolen | 979; 4.3 | 780; 4.88 |
| The links' limit, in calls a second; times from it | 71,348; 2.55 | 70,618; 1.83 |
| Bytes that servers sent for each of the clients'; MB/s | 2.11; 17,884 | 1.57; 18,553 |
| CPU for each call in servers; gateways; control members, µs | 4,240; 1,001; 24.1 | 3,317; 923; 16.5 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 147; 4.82; 0.02 | 146; 3.28; 0.01 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2; 1.39; 0.44; 0.5; 0.46; 2.92 | 2.13; 1.38; 0.44; 0.56; 0.6; 2.65 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 314; 223; 104; 124; 31.2 | 303; 205; 124; 167; 35.8 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.59; 1; 0.32; 0; 0.66; 5.52 | 0.73; 1.26; 0.35; 0; 0.79; 4.75 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 43.1; 152; 0; 0; 0 | 60.6; 203; 0; 0; 0.03 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.28; 4.34; 443 | 2.42; 4.58; 398 |
| MB overdue for coding: at the start; at the end | 3,906; 7,195 | 5,567; 12,074 |

### Calm, at the fixed rate

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 21,443; 0; 14 | 21,757; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 37.5; 668; 2,466; 10,692 | 22; 221; 782; 2,820 |
| Load machines; those that lost over a fifth of their CPU | 47; 10 | 48; 10 |
| Without those | 34.3; 225; 364; 974 | 20.1; 113; 196; 442 |
| Of all machines' cold get | 37.6; 605; 2,265; 9,037 | 21.4; 202; 888; 2,820 |
| Of all machines' get | 23.9; 567; 2,324; 10,692 | 14.2; 161; 682; 2,245 |
| Of all machines' put | 65.9; 936; 2,832; 6,308 | 42.8; 281; 769; 2,595 |
| The worst load machine's p99.9, ms; its cores stolen | 6,617; 4.24 | 1,733; 3.23 |
| The links' limit, in calls a second; times from it | 71,303; 3.33 | 73,209; 3.36 |
| Bytes that servers sent for each of the clients'; MB/s | 2.17; 14,151 | 1.73; 11,106 |
| CPU for each call in servers; gateways; control members, µs | 4,975; 1,042; 36.6 | 4,309; 909; 27.5 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 149; 5.38; 0.09 | 147; 3.26; 0.05 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.79; 1.31; 0.42; 0.45; 0.44; 3.4 | 1.53; 1.11; 0.39; 0.44; 0.6; 3.78 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 243; 171; 94.9; 104; 27.8 | 186; 123; 76.1; 107; 28.2 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.45; 0.79; 0.28; 0; 0.46; 6 | 0.39; 0.79; 0.28; 0; 0.4; 6.15 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 32.2; 115; 0; 0; 0 | 30.4; 108; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.14; 4.33; 314 | 2.11; 4.04; 245 |
| MB overdue for coding: at the start; at the end | 6,267; 4,481 | 10,364; 5,917 |

### The main job: from 5 s before the move to 25 s after

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 21,381; 0; 30 | 21,880; 0; 30 |
| Median; p99; **p99.9**; longest, ms | 34.1; 301; 533; 2,683 | 20.5; 430; 1,503; 18,836 |
| Load machines; those that lost over a fifth of their CPU | 47; 4 | 48; 2 |
| Without those | 32.6; 285; 493; 1,301 | 19.9; 113; 200; 616 |
| Of all machines' cold get | 34.2; 260; 489; 1,497 | 19.9; 565; 1,645; 18,836 |
| Of all machines' get | 21.8; 242; 479; 2,683 | 13.5; 340; 1,343; 16,805 |
| Of all machines' put | 58.1; 371; 618; 1,380 | 40.2; 409; 1,312; 4,943 |
| The worst load machine's p99.9, ms; its cores stolen | 886; 3.94 | 12,328; 5.07 |
| The links' limit, in calls a second; times from it | 72,658; 3.4 | 72,521; 3.31 |
| Bytes that servers sent for each of the clients'; MB/s | 2.18; 13,863 | 1.65; 10,771 |
| CPU for each call in servers; gateways; control members, µs | 4,903; 1,021; 39.1 | 4,170; 924; 33.7 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 157; 5.05; 0.05 | 155; 3.55; 0.02 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.76; 1.33; 0.42; 0.43; 0.43; 3.4 | 1.5; 1.15; 0.39; 0.43; 0.52; 3.79 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 240; 171; 95; 99.2; 27.6 | 185; 120; 81.8; 105; 27.6 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.44; 0.76; 0.27; 0; 0.26; 6.34 | 0.39; 0.78; 0.28; 0; 0.33; 6.19 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 31.6; 110; 0; 0; 0.01 | 31.3; 110; 0; 0; 0.01 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.19; 4.13; 306 | 1.96; 4.22; 248 |
| MB overdue for coding: at the start; at the end | 4,481; 4,805 | 5,917; 4,724 |

### The main job: from 5 s before the move to 25 s after: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, old | 901; 0 | 20.8 | 0.52 | 8.75 | 0.05 | 0.01 | 0 | 3.51 | 7.75 | 0.21 |
| A typical cold get, old | 931; 0 | 33.5 | 0.52 | 9.05 | 0.06 | 0.01 | 0 | 15.3 | 8.19 | 0.36 |
| A typical put, old | 529; 100 | 55.8 | 0.54 | 18.4 | 0.08 | 0 | 12.8 | 1.03 | 22.9 | 0.01 |
| The slowest 1%, old | 118; 54.2 | 358 | 0.49 | 141 | 0.08 | 37.7 | 48 | 36.1 | 70 | 24.2 |
| A typical get, new | 966; 0 | 13.1 | 0.56 | 7.36 | 0.06 | 0.01 | 0 | 0.34 | 4.67 | 0.11 |
| A typical cold get, new | 1,004; 0 | 19.3 | 0.58 | 12.1 | 0.05 | 0.01 | 0 | 1.47 | 5.03 | 0.14 |
| A typical put, new | 564; 100 | 39.8 | 0.59 | 14.2 | 0.08 | 0.03 | 9.05 | 0.67 | 15.1 | 0.01 |
| The slowest 1%, new | 127; 85 | 161 | 0.65 | 80.9 | 0.13 | 0.04 | 28.5 | 7.82 | 39 | 3.71 |

### Phases, in seconds

| | Began | How many | Half after | 90% | The last | While the last were left |
|---|---|---|---|---|---|---|
| The record of node5 stops for 22 s, old | 2.48 |  |  |  |  |  |
| The move's routes settle, old | 0 | 5,000 | 1.09 | 1.09 | 1.67 |  |
| The move's routes are complete, or have a stand-in, old | 0 | 5,000 | 1.96 | 2.85 | 5.71 | servers down: [s5] |
| Routes of servers that are down can bear another fault, old | 4.58 | 1,999 | 2.16 | 2.16 | 2.44 | servers down: [s5] |
| The record of node5 stops for 22 s, new | 2.39 |  |  |  |  |  |
| The move's routes settle, new | 0 | 5,000 | 0.67 | 0.96 | 1.24 |  |
| The move's routes are complete, or have a stand-in, new | 0 | 5,000 | 1.52 | 2.86 | 3.4 |  |
| Routes of servers that are down can bear another fault, new | 4.68 | 2,000 | 1.87 | 1.87 | 1.87 | servers down: [s5] |

