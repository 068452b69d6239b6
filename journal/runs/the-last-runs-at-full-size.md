# The last runs at full size

**The questions.** Each needs the links, round trips and number of peers that only separate machines have.

1. What has the main job gained against a6fdd5b9 on the same sixty machines? The last such run of a6fdd5b9 was half void.
2. Does any call fail at 70% of the new capacity, and how fast is a dead server rebuilt under that load?
3. Does the main job pass at 719 calls a second for each server, which is Lanternly's 115,000 on 160? Only then is a run on 160 worth its machines.
4. What does a small call cost among 1,020 servers and among sixty, and how long do clients wait when a zone of the 1,020 goes silent?
5. Sixty passed at that rate with no failed call. So do 160 servers carry Lanternly's 115,000 calls a second through the main job?

## The method

Questions 1 to 4 had sixty servers in three zones, one machine for the control members, and 48 that each ran a gateway and load. All were AMD EPYC VMs of 8 vCPUs on shared hosts, with round trips of about 2 ms through tunnels on their own cores.
"old" is a6fdd5b9, and all other runs there are of 5ede2091. Question 5 had 6070c00a on 160 servers of 7 vCPUs, with 184 load machines of 5 and round trips of about 4 ms. **Each ran once.** [The manual](../../docs/reference/fleet.md) explains the rows, and how the limit is counted.

    baton-lab fleet init plan --controls c,c,c --servers SERVERS --gateways LOADS --cache 256MiB

| In this order | `fleet load` | `fleet operate` |
|---|---|---|
| new | `--flat-out 15s --sized-for 900 --workers 96 --rate 456 --paced 45s` | `--move-at 55s` |
| 34,900 | `--flat-out 0 --sized-for 900 --rate 727 --paced 70s --cold-files 9000` | `--move-at 35s --drain-at 61s` |
| 43,100 | `--flat-out 0 --sized-for 900 --rate 898 --paced 40s` | `--move-at 35s` |
| small; 1,020 | `--flat-out 0 --size 4096 --sized-for 1050 --rate 1042`, with 20,000 buckets | |
| old | as "new", with `--workers 72` | `--move-at 55s` |
| 115,000 | `--flat-out 0 --sized-for 630 --rate 625 --paced 40s` | `--move-at 35s` |

5,000 routes replaced all three owners, and a server lost power 3 s after the boundary.

**Two runs were void.**

- A first run of "old" lost 8 of its 48 load machines, which gave up on `SlowDown` while they wrote their files. At 83% of the load its p99.9 was 330 ms, and flat out it served 27,200. [An earlier page](sixty-servers-with-pushes.md) blamed `--workers`, which was a wrong guess: files are always written by 64 clients. Starting the machines in eight waves cured it.
- The first try on 160 servers was stopped. Creating 40,000 buckets took 70 s there, against 10 on sixty, so the files were not written in time.

## The goals

| | a6fdd5b9 | Now | Goal |
|---|---|---|---|
| Calls a second, flat out | 26,900 | 43,900: 1.63 times, and 1.59 from the links' limit | twice: missed |
| Bytes that servers then send, for each of the clients' | 2.09 | 1.10, and 1.14 in the main job | 1.1: met flat out |
| The main job's p99.9 at 21,900 a second, without the six starved load machines, ms | 493 | 153 | half: met |
| The same from all load machines | 512 | **658** | half: missed, and worse |
| A typical PUT; cold GET meanwhile, ms | 83; 51 | 31; 15 | 25: missed; 15: met |
| CPU for each call meanwhile, with the gateway's, µs | 6,470 | 5,460: 0.84 | 0.5: missed |
| At 34,900 a second: failed calls; p99.9 without the starved; with them | | **1,236**; 331 ms; 40 s | none: missed |
| A dead server's rebuild at that load, MB/s | | 430, for 10.5 s | 1,000 over minutes: missed |
| **115,000 a second on 160 servers:** served; failed calls; p99.9 without the starved; with them | | 114,800; **1,696** of 3.3 million; 7.5 s; 28 s | none failed: missed |
| Servers' CPU for a small call among sixty; among 1,020, µs | ; 3,400 on other machines | 1,260; 3,810: 3.0 times | 2 times: missed |
| The p99.9 for 15 s after a zone of the 1,020 goes silent | 5.3 s on other machines | 3.8 s | 1 s: missed |

No answer was wrong in any run. One GET of "old" failed outside the measured spans. On two starved load machines the read-back was cut off by the run's end, and on a third one key had no answer for 65 s, which breaks the promise of 60.
34,900 was 70% of [the last run's capacity](sixty-servers-with-pushes.md), and turned out to be 80% on these machines. They were slower for both builds.

## Where the time goes

- **At 21,900 a second, calls wait for round trips.** No resource is full, and half of each server's cores are idle. The move settles in 1.3 s, against 3.3.
- **From about 720 calls a second for each server, they wait for the tunnels.** A server then sends 245 MB/s and receives 230, where one that only sends gets 320. A third of its cores is still idle. A typical GET's record takes 4 ms at the lower rate, 19 at 43,100, and 135 at 115,000.
- **160 servers are at their capacity at 115,000.** No call failed in the calm, but coding was already falling behind, by 1.7 GB/s, and the median was 142 ms. The move's pulls and the repair of missed copies then added to full links. The move took 25 s to settle, and 1,078 routes were not complete when the run ended.
  Sixty served 80% of their capacity with a p99.9 of 331 ms on sound hosts. At that share, 115,000 need about 200 such machines.
- **Among 1,020 servers, the machines compute.** Each ran 17 servers on about five busy cores. The CPU was not profiled. Fewer messages can share a frame or a sync there, which is only a guess at the cause.

## Why the last were last

**They went through a gateway whose host had taken half of its CPU.** The tunnel is then narrower too: such a gateway received 140 to 170 MB/s where its load needed 175. The load is tied to its gateway, so it backs up for as long as that lasts.
One such machine had all of the failed calls at 34,900, and one had 98% of those at 115,000. They were GETs, which wait in [the gateway's window](../decisions/a-gateway-whose-link-stalls.md#the-rule) so that writes are not late. That window refuses nothing while the link stalls, so they ran into their clients' timeouts.

Pushes make this worse than in a6fdd5b9. A gateway's tunnel carries 204 MB/s at the fixed rate, against 145, until its grace passes 1 s and it stops pushing. The worst load machine also lost more CPU under "new", 4.6 vCPUs against 2.9, so the two runs cannot say how much is due to which.
A balancer that takes load off a slow gateway would hide it. That was not tried.

Among the 1,020, the 17 servers of one host kept counting as down. Before the zone went silent the p99.9 was 285 ms, and after its first 15 s, 668. No call failed, and 65 attempts were repeated.

## The tables: old and new

### The runs

| | old | new |
|---|---|---|
| Machines recorded: servers; gateways | 60; 48 | 60; 48 |
| What servers can send each other, MB/s: in all; the median | 18,898; 327 | 18,898; 327 |
| Answers checked; problems | 2,311,364; none | 2,886,691; none |

### Flat out

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 26,945; 0; 13 | 43,858; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 94.5; 528; 778; 1,942 | 80.9; 384; 591; 2,578 |
| Load machines; those that lost over a fifth of their CPU | 48; 9 | 48; 9 |
| Without those | 92.3; 523; 766; 1,621 | 76.4; 372; 574; 2,578 |
| Of all machines' cold get | 101; 493; 724; 1,356 | 76.3; 289; 429; 1,091 |
| Of all machines' get | 59.3; 437; 684; 1,402 | 58.1; 260; 405; 1,226 |
| Of all machines' put | 165; 638; 903; 1,942 | 173; 507; 776; 2,578 |
| The worst load machine's p99.9, ms; its cores stolen | 899; 2.27 | 747; 3.9 |
| The links' limit, in calls a second; times from it | 70,106; 2.6 | 69,589; 1.59 |
| Bytes that servers sent for each of the clients'; MB/s | 2.09; 17,095 | 1.1; 14,763 |
| CPU for each call in servers; gateways; control members, µs | 4,616; 1,039; 16.8 | 3,297; 1,016; 10.9 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 147; 4.65; 0.07 | 144; 3.11; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.09; 1.27; 0.45; 0.25; 0.41; 3.38 | 2.38; 1.3; 0.43; 0.34; 0.55; 2.77 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 296; 209; 99.3; 118; 39.6 | 245; 232; 146; 194; 50.9 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.57; 0.97; 0.33; 0; 0.48; 5.67 | 0.91; 1.51; 0.42; 0; 0.54; 4.39 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 40.1; 140; 0; 0; 0 | 205; 233; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.48; 4.3; 398 | 3.14; 3.53; 354 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received | 0.56; 0; 2.61; 8 | 4.81; 3.15; 11.2; 13 |
| MB overdue for coding: at the start; at the end | 3,960; 6,327 | 5,436; 5,545 |

### Flat out: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, old | 454; 0 | 59.7 | 0 | 22.6 | 0.05 | 0.36 | 0 | 9.42 | 26.7 | 0.55 |
| A typical cold get, old | 443; 0 | 101 | 0.01 | 21.2 | 0.05 | 0.58 | 0 | 53.3 | 24.7 | 0.81 |
| A typical put, old | 252; 100 | 156 | 0 | 53.1 | 0.09 | 0.01 | 36.4 | 2.28 | 63.9 | 0.02 |
| The slowest 1%, old | 58; 58.6 | 596 | 0 | 262 | 0.07 | 28 | 66.4 | 66.7 | 131 | 40.7 |
| A typical get, new | 819; 0 | 55.5 | 0 | 27.1 | 0.07 | 0.02 | 0 | 1.08 | 27.1 | 0.2 |
| A typical cold get, new | 814; 0 | 73.2 | 0 | 38.3 | 0.07 | 0.07 | 0 | 5.62 | 29 | 0.16 |
| A typical put, new | 462; 100 | 166 | 0 | 68.3 | 0.09 | 0.04 | 44.8 | 1.23 | 51.6 | 0.01 |
| The slowest 1%, new | 105; 78.1 | 485 | 0 | 189 | 0.09 | 0.08 | 101 | 34.1 | 120 | 40.5 |

### Calm, at the fixed rate

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 21,859; 0; 14 | 21,910; 0; 14 |
| Median; p99; **p99.9**; longest, ms | 42.3; 290; 475; 1,045 | 19.7; 290; 810; 2,640 |
| Load machines; those that lost over a fifth of their CPU | 48; 6 | 48; 6 |
| Without those | 40.8; 285; 468; 1,045 | 17.7; 107; 190; 562 |
| Of all machines' cold get | 43.6; 240; 385; 1,045 | 18; 322; 938; 2,631 |
| Of all machines' get | 26.9; 215; 376; 913 | 13.7; 242; 744; 2,415 |
| Of all machines' put | 72.8; 386; 587; 1,028 | 36.5; 303; 656; 2,640 |
| The worst load machine's p99.9, ms; its cores stolen | 575; 3.64 | 2,202; 4.79 |
| The links' limit, in calls a second; times from it | 69,018; 3.16 | 70,629; 3.22 |
| Bytes that servers sent for each of the clients'; MB/s | 2.16; 14,537 | 1.2; 7,906 |
| CPU for each call in servers; gateways; control members, µs | 5,268; 1,075; 20.8 | 4,500; 1,083; 21 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 149; 5.79; 0.02 | 147; 3.01; 0.01 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.92; 1.25; 0.44; 0.23; 0.35; 3.57 | 1.63; 1.01; 0.38; 0.24; 0.55; 3.97 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 249; 176; 92.8; 104; 36.6 | 132; 123; 77.3; 107; 37.4 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.48; 0.85; 0.3; 0; 0.26; 6.05 | 0.46; 0.92; 0.33; 0; 0.4; 5.93 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 33; 115; 0; 0; 0 | 98.2; 110; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.36; 4.83; 320 | 2.5; 4.08; 172 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received | 1.22; 0; 16.4; 1 |  |
| MB overdue for coding: at the start; at the end | 4,758; 4,878 | 3,703; 2,532 |

### Calm, at the fixed rate: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, old | 423; 0 | 25.8 | 0.52 | 10.5 | 0.06 | 0.01 | 0 | 4.07 | 10.3 | 0.28 |
| A typical cold get, old | 424; 0 | 42.8 | 0.53 | 10.9 | 0.05 | 0.01 | 0 | 21.3 | 9.63 | 0.38 |
| A typical put, old | 234; 100 | 74 | 0.51 | 25.4 | 0.09 | 0 | 17.4 | 1.64 | 29 | 0.02 |
| The slowest 1%, old | 55; 63.6 | 344 | 0.52 | 163 | 0.07 | 0 | 34.4 | 34 | 72.9 | 39.1 |
| A typical get, new | 434; 0 | 12.6 | 0.56 | 6.99 | 0.06 | 0.01 | 0 | 0.28 | 4.53 | 0.14 |
| A typical cold get, new | 421; 0 | 16.5 | 0.57 | 9.1 | 0.07 | 0.01 | 0 | 1.7 | 4.93 | 0.12 |
| A typical put, new | 236; 100 | 32.9 | 0.57 | 13.1 | 0.09 | 0.01 | 8.67 | 0.56 | 9.82 | 0.02 |
| The slowest 1%, new | 55; 76.4 | 138 | 0.59 | 66.9 | 0.15 | 0.01 | 32.5 | 4.79 | 27.6 | 5.27 |

### The main job: from 5 s before the move to 25 s after

| | old | new |
|---|---|---|
| Calls a second; calls that failed; seconds | 21,914; 0; 29 | 21,928; 0; 29 |
| Median; p99; **p99.9**; longest, ms | 49.4; 305; 512; 2,130 | 17.7; 222; 658; 2,800 |
| Load machines; those that lost over a fifth of their CPU | 48; 6 | 48; 6 |
| Without those | 48.2; 298; 493; 2,130 | 16.1; 87.2; 153; 419 |
| Of all machines' cold get | 51.8; 260; 430; 1,213 | 16.2; 219; 756; 2,225 |
| Of all machines' get | 31.7; 232; 426; 2,130 | 12.6; 172; 621; 1,937 |
| Of all machines' put | 82.1; 395; 631; 1,316 | 33.2; 261; 533; 2,800 |
| The worst load machine's p99.9, ms; its cores stolen | 867; 2.85 | 1,791; 4.64 |
| The links' limit, in calls a second; times from it | 71,301; 3.25 | 71,581; 3.26 |
| Bytes that servers sent for each of the clients'; MB/s | 2.21; 14,412 | 1.14; 7,442 |
| CPU for each call in servers; gateways; control members, µs | 5,336; 1,109; 27.6 | 4,325; 1,108; 23.4 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 158; 6.15; 0.01 | 156; 3.25; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 1.94; 1.26; 0.44; 0.23; 0.42; 3.47 | 1.54; 1.01; 0.36; 0.23; 0.47; 4.12 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 254; 179; 94.8; 101; 37.5 | 128; 116; 79.6; 105; 35 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.5; 0.84; 0.3; 0; 0.31; 6.09 | 0.48; 0.9; 0.33; 0; 0.37; 5.98 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 31.9; 113; 0; 0; 0.01 | 95.4; 109; 0; 0; 0.01 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.42; 4.78; 311 | 2.49; 3.46; 159 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received | 2.69; 0; 39.6; 1 | 0.21; 0; 6.01; 1 |
| MB overdue for coding: at the start; at the end | 4,878; 5,621 | 2,532; 4,118 |

### The main job: from 5 s before the move to 25 s after: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, old | 875; 0 | 31 | 0.52 | 11.9 | 0.05 | 0.01 | 0 | 5.91 | 12.2 | 0.32 |
| A typical cold get, old | 883; 0 | 50.7 | 0.54 | 12.1 | 0.06 | 0.01 | 0 | 25.1 | 12.4 | 0.49 |
| A typical put, old | 505; 100 | 82.8 | 0.5 | 27.2 | 0.08 | 0.01 | 20 | 1.75 | 33.2 | 0.02 |
| The slowest 1%, old | 114; 68.4 | 376 | 0.58 | 161 | 0.08 | 0.01 | 49.5 | 41 | 72.5 | 51.2 |
| A typical get, new | 863; 0 | 11.7 | 0.58 | 6.53 | 0.06 | 0.01 | 0 | 0.31 | 4.04 | 0.15 |
| A typical cold get, new | 864; 0 | 15 | 0.55 | 8.58 | 0.06 | 0.01 | 0 | 1.24 | 4.44 | 0.13 |
| A typical put, new | 490; 100 | 31.2 | 0.56 | 12.9 | 0.09 | 0.01 | 8.1 | 0.49 | 9.01 | 0.01 |
| The slowest 1%, new | 111; 87.4 | 120 | 0.56 | 53.2 | 0.22 | 0.02 | 29.8 | 3.72 | 28 | 4.07 |

### Phases, in seconds

| | Began | How many | Half after | 90% | The last | While the last were left |
|---|---|---|---|---|---|---|
| The failed server's record stops for 21 s, old | 3 |  |  |  |  |  |
| The move's routes settle, old | 0 | 5,000 | 1.02 | 1.78 | 3.28 | missing pieces: [s36] |
| The move's routes are complete, or have a stand-in, old | 0 | 5,000 | 3.28 | 5.24 | 6.21 | servers down: [s13]; missing pieces: [s36] |
| Routes of servers that are down can bear another fault, old | 5 | 1,999 | 1.74 | 1.74 | 1.98 | servers down: [s13] |
| The failed server's record stops for 21 s, new | 3 |  |  |  |  |  |
| The move's routes settle, new | 0 | 5,000 | 0.59 | 0.84 | 1.34 |  |
| The move's routes are complete, or have a stand-in, new | 0 | 5,000 | 1.59 | 2.07 | 2.8 |  |
| Routes of servers that are down can bear another fault, new | 4.73 | 2,001 | 1.71 | 1.71 | 1.95 | servers down: [s13] |


## The tables: higher loads on sixty

### The runs

| | 34,900 | 43,100 |
|---|---|---|
| Machines recorded: servers; gateways | 60; 48 | 60; 48 |
| What servers can send each other, MB/s: in all; the median | 18,898; 327 | 18,898; 327 |
| Answers checked; problems | 4,055,574; **one load machine: inconclusive on the read-back**, **one load machine: long refusal** | 2,999,395; none |

### Calm, at the fixed rate

| | 34,900 | 43,100 |
|---|---|---|
| Calls a second; calls that failed; seconds | 34,920; 153; 9 | 42,983; 0; 9 |
| Median; p99; **p99.9**; longest, ms | 29.9; 1,243; 4,042; 40,493 | 64.5; 937; 11,952; 35,211 |
| Load machines; those that lost over a fifth of their CPU | 48; 7 | 48; 7 |
| Without those | 27.8; 161; 279; 1,375 | 58.2; 325; 641; 3,265 |
| Of all machines' cold get | 27.5; 1,750; 5,104; 40,493 | 60; 1,045; 12,396; 34,580 |
| Of all machines' get | 21.5; 1,421; 5,003; 40,463 | 46; 995; 14,517; 35,211 |
| Of all machines' put | 60.7; 368; 1,159; 3,513 | 133; 503; 994; 2,023 |
| The worst load machine's p99.9, ms; its cores stolen | 40,460; 4.54 | 34,523; 3.24 |
| The links' limit, in calls a second; times from it | 70,744; 2.03 | 69,182; 1.61 |
| Bytes that servers sent for each of the clients'; MB/s | 1.09; 11,372 | 1.13; 14,852 |
| CPU for each call in servers; gateways; control members, µs | 3,853; 1,038; 12.5 | 3,373; 1,023; 11.3 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 147; 3.4; 0 | 145; 3.14; 0.03 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.26; 1.25; 0.41; 0.3; 0.52; 3.14 | 2.41; 1.36; 0.44; 0.32; 0.41; 2.92 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 196; 173; 114; 152; 46 | 251; 221; 142; 188; 47.9 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.73; 1.28; 0.38; 0; 0.47; 4.9 | 0.9; 1.51; 0.41; 0; 0.5; 4.45 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 152; 176; 0; 0; 0 | 188; 220; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.78; 3.08; 249 | 2.98; 5.44; 333 |
| MB overdue for coding: at the start; at the end | 3,345; 3,508 | 4,454; 4,428 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received |  | 1.28; 0.06; 6.11; 1 |

### The main job: from 5 s before the move to 25 s after

| | 34,900 | 43,100 |
|---|---|---|
| Calls a second; calls that failed; seconds | 34,863; 1,236; 30 | 43,167; 0; 29 |
| Median; p99; **p99.9**; longest, ms | 30.9; 3,082; 40,153; 40,607 | 62.8; 1,419; 9,914; 33,144 |
| Load machines; those that lost over a fifth of their CPU | 48; 7 | 48; 9 |
| Without those | 28.2; 170; 331; 1,767 | 56.1; 330; 565; 3,134 |
| Of all machines' cold get | 28.7; 3,410; 40,226; 40,607 | 57.6; 1,620; 13,460; 33,144 |
| Of all machines' get | 21.7; 3,312; 40,218; 40,517 | 44.6; 1,560; 14,998; 32,765 |
| Of all machines' put | 60.7; 382; 779; 2,421 | 127; 549; 1,000; 2,688 |
| The worst load machine's p99.9, ms; its cores stolen | 40,492; 4.1 | 30,042; 3.23 |
| The links' limit, in calls a second; times from it | 71,487; 2.05 | 71,894; 1.67 |
| Bytes that servers sent for each of the clients'; MB/s | 1.08; 11,172 | 1.12; 14,221 |
| CPU for each call in servers; gateways; control members, µs | 3,659; 1,073; 16.3 | 3,320; 1,033; 15 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 155; 3.54; 0 | 150; 3.18; 0.02 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.12; 1.28; 0.42; 0.31; 0.52; 3.17 | 2.4; 1.37; 0.44; 0.33; 0.37; 2.95 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 195; 172; 122; 152; 46.8 | 242; 216; 145; 185; 47.3 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.75; 1.28; 0.38; 0; 0.46; 5.07 | 0.92; 1.52; 0.41; 0; 0.47; 4.52 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 151; 174; 0; 0; 0 | 188; 212; 0; 0; 0.01 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.79; 3.06; 260 | 2.87; 5.17; 349 |
| MB overdue for coding: at the start; at the end | 3,508; 7,259 | 4,428; 7,517 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received |  | 1.73; 0.57; 15.8; 6 |

### The main job: from 5 s before the move to 25 s after: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, 34,900 | 1,387; 0 | 19.7 | 0.51 | 10.2 | 0.05 | 0.01 | 0 | 0.46 | 8.25 | 0.24 |
| A typical cold get, 34,900 | 1,399; 0 | 26.7 | 0.54 | 15.3 | 0.06 | 0.02 | 0 | 1.69 | 8.93 | 0.15 |
| A typical put, 34,900 | 804; 100 | 57.5 | 0.53 | 23.4 | 0.09 | 0.02 | 15.7 | 0.72 | 17 | 0.02 |
| The slowest 1%, 34,900 | 180; 65.6 | 241 | 0.77 | 148 | 0.09 | 0.06 | 41.4 | 4.66 | 34.5 | 11.1 |
| A typical get, 43,100 | 1,590; 0 | 41 | 0.49 | 20 | 0.06 | 0.03 | 0 | 0.89 | 19.1 | 0.41 |
| A typical cold get, 43,100 | 1,598; 0 | 52.6 | 0.51 | 27.2 | 0.05 | 0.04 | 0 | 4.41 | 20.3 | 0.18 |
| A typical put, 43,100 | 899; 100 | 119 | 0.52 | 48.2 | 0.09 | 0.03 | 32.9 | 1.14 | 36.3 | 0.02 |
| The slowest 1%, 43,100 | 205; 80.5 | 423 | 0.52 | 215 | 0.1 | 0.17 | 70.6 | 16.2 | 106 | 13.7 |

### During the drain

| | 34,900 |
|---|---|
| Calls a second; calls that failed; seconds | 34,874; 0; 11 |
| Median; p99; **p99.9**; longest, ms | 50; 1,107; 18,237; 27,651 |
| Load machines; those that lost over a fifth of their CPU | 48; 7 |
| Without those | 45.8; 258; 390; 1,123 |
| Of all machines' cold get | 48; 1,268; 18,667; 27,651 |
| Of all machines' get | 34.8; 1,150; 19,491; 27,546 |
| Of all machines' put | 102; 579; 972; 2,223 |
| The worst load machine's p99.9, ms; its cores stolen | 27,111; 3.91 |
| The links' limit, in calls a second; times from it | 69,359; 1.99 |
| Bytes that servers sent for each of the clients'; MB/s | 1.25; 13,382 |
| CPU for each call in servers; gateways; control members, µs | 3,903; 1,083; 21.7 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 149; 3.61; 0 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.29; 1.39; 0.43; 0.33; 0.3; 3.01 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 242; 220; 151; 169; 46.1 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.74; 1.32; 0.39; 0; 0.33; 5.16 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 160; 178; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.74; 5.67; 326 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received | 297; 281; 630; 19 |
| MB overdue for coding: at the start; at the end | 6,416; 6,748 |

### During the drain: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get, 34,900 | 508; 0 | 32.8 | 0.55 | 16 | 0.06 | 0.04 | 0 | 0.68 | 15.1 | 0.35 |
| A typical cold get, 34,900 | 513; 0 | 44.9 | 0.53 | 23.2 | 0.05 | 0.04 | 0 | 4.65 | 16.3 | 0.13 |
| A typical put, 34,900 | 280; 100 | 96.6 | 0.52 | 38.4 | 0.08 | 0.02 | 25.6 | 0.95 | 30.9 | 0.01 |
| The slowest 1%, 34,900 | 66; 89.4 | 323 | 0.39 | 143 | 0.13 | 0.3 | 67.6 | 19.7 | 74.5 | 16.8 |

### Phases, in seconds

| | Began | How many | Half after | 90% | The last | While the last were left |
|---|---|---|---|---|---|---|
| The failed server's record stops for 39 s, 34,900 | 3.01 |  |  |  |  |  |
| The move's routes settle, 34,900 | 0 | 5,000 | 1.02 | 1.02 | 1.53 |  |
| The move's routes are complete, or have a stand-in, 34,900 | 0 | 5,000 | 2.04 | 3 | 3.49 |  |
| Routes of servers that are down can bear another fault, 34,900 | 4.94 | 2,000 | 1.8 | 1.8 | 2.1 | servers down: [s13] |
| The drain's MB are rebuilt, 34,900 | 31.1 | 4,516 | 4.54 | 8.63 | 10.5 | servers down: [s13]; missing pieces: [s22 s28 s49 s52] |
| The failed server's record stops for 21 s, 43,100 | 3 |  |  |  |  |  |
| The move's routes settle, 43,100 | 0 | 5,000 | 2.15 | 2.66 | 3.66 | missing pieces: [s14] |
| The move's routes are complete, or have a stand-in, 43,100 | 0 | 5,000 | 4.91 | 6.43 | 10.4 | servers down: [s13] |
| Routes of servers that are down can bear another fault, 43,100 | 4.91 | 2,000 | 1.76 | 2.03 | 2.03 | servers down: [s13] |


## The tables: 160 servers

### The runs

| | 115,000 |
|---|---|
| Machines recorded: servers; gateways | 160; 184 |
| What servers can send each other, MB/s: in all; the median | 49,463; 315 |
| Answers checked; problems | 7,758,953; **one load machine: inconclusive on the read-back** |

### Calm, at the fixed rate

| | 115,000 |
|---|---|
| Calls a second; calls that failed; seconds | 114,063; 0; 8 |
| Median; p99; **p99.9**; longest, ms | 142; 1,074; 2,096; 9,864 |
| Load machines; those that lost over a fifth of their CPU | 184; 18 |
| Without those | 138; 988; 1,671; 4,563 |
| Of all machines' cold get | 135; 877; 2,016; 4,838 |
| Of all machines' get | 98.7; 797; 1,960; 9,864 |
| Of all machines' put | 291; 1,406; 2,267; 4,563 |
| The worst load machine's p99.9, ms; its cores stolen | 4,670; 2.6 |
| The links' limit, in calls a second; times from it | 182,621; 1.6 |
| Bytes that servers sent for each of the clients'; MB/s | 1.09; 37,952 |
| CPU for each call in servers; gateways; control members, µs | 3,191; 1,076; 9.35 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 137; 3.98; 0.06 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.28; 1.31; 0.46; 0.24; 0.28; 2.28 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 240; 230; 147; 174; 44.3 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.65; 1.15; 0.33; 0; 0.22; 2.59 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 141; 152; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.78; 4.71; 348 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received | 98.9; 95.1; 209; 47 |
| MB overdue for coding: at the start; at the end | 21,901; 35,486 |

### Calm, at the fixed rate: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get | 1,265; 0 | 95.5 | 0.6 | 41.7 | 0.06 | 0.21 | 0 | 3.33 | 48.9 | 0.78 |
| A typical cold get | 1,294; 0 | 134 | 0.58 | 65 | 0.07 | 0.27 | 0 | 13.8 | 54 | 0.33 |
| A typical put | 748; 100 | 284 | 0.59 | 122 | 0.11 | 0.25 | 56.7 | 1.21 | 103 | 0.02 |
| The slowest 1% | 166; 74.1 | 1,255 | 0.68 | 683 | 0.1 | 8.5 | 129 | 67.9 | 359 | 6.8 |

### The main job: from 5 s before the move to 25 s after

| | 115,000 |
|---|---|
| Calls a second; calls that failed; seconds | 114,769; 1,696; 29 |
| Median; p99; **p99.9**; longest, ms | 333; 5,046; 28,014; 40,588 |
| Load machines; those that lost over a fifth of their CPU | 184; 14 |
| Without those | 323; 2,879; 7,469; 27,573 |
| Of all machines' cold get | 301; 6,053; 30,416; 40,588 |
| Of all machines' get | 244; 6,102; 29,342; 40,578 |
| Of all machines' put | 610; 3,549; 12,746; 23,688 |
| The worst load machine's p99.9, ms; its cores stolen | 40,525; 2.15 |
| The links' limit, in calls a second; times from it | 186,568; 1.63 |
| Bytes that servers sent for each of the clients'; MB/s | 1.13; 38,483 |
| CPU for each call in servers; gateways; control members, µs | 3,355; 1,164; 12.2 |
| For 100 calls: servers' requests; gateways' hedges; failovers | 135; 2.3; 0.1 |
| The median server's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 2.42; 1.29; 0.46; 0.21; 0.28; 2.2 |
| The median server's MB/s: sent; received; read; written. Its disks' % busy | 246; 241; 148; 176; 42.8 |
| The median gateway's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle | 0.71; 1.15; 0.33; 0; 0.23; 2.51 |
| The median gateway's MB/s: sent; received; read; written. Its disks' % busy | 142; 149; 0; 0; 0 |
| The most on any server: Baton's cores; cores stolen; MB/s sent | 2.94; 4.7; 394 |
| Repaired, MB/s: the mean; the median second; the best. Servers that received | 268; 293; 418; 127 |
| MB overdue for coding: at the start; at the end | 37,048; 108,957 |

### The main job: from 5 s before the move to 25 s after: one call, in ms, without the starved load machines

| | Calls; % PUT | In all | late | outside | auth | queue | client | bytes | record | body |
|---|---|---|---|---|---|---|---|---|---|---|
| A typical get | 4,793; 0 | 238 | 0.6 | 90.9 | 0.06 | 1.06 | 0 | 8.97 | 135 | 1.92 |
| A typical cold get | 4,843; 0 | 296 | 0.61 | 124 | 0.06 | 1.08 | 0 | 29.1 | 141 | 1.33 |
| A typical put | 2,726; 100 | 605 | 0.62 | 268 | 0.11 | 1.05 | 59.5 | 3.01 | 273 | 0.02 |
| The slowest 1% | 619; 32.5 | 5,109 | 1.11 | 3,609 | 0.17 | 287 | 151 | 201 | 750 | 111 |

### Phases, in seconds

| | Began | How many | Half after | 90% | The last | While the last were left |
|---|---|---|---|---|---|---|
| The failed server's record stops for 21 s | 3 |  |  |  |  |  |
| Routes of servers that are down can bear another fault | -0.45 | 835 | 0.99 | 0.99 | 0.99 | servers down: [s46]; missing pieces: 29 |
| The move's routes settle | 0 | 5,000 | 9.96 | 17.7 | 24.9 | servers down: [s5]; catching up: 100; missing pieces: 56 |
| The move's routes are complete, or have a stand-in | 0 | 5,000 | 26.5 | not yet: 1078 left | not yet: 1078 left | servers down: [s5]; catching up: 13; missing pieces: 13 |
| Servers catch up | 0.54 | 156 | 25.6 | 26.3 | not yet: 13 left | servers down: [s5]; catching up: 13; missing pieces: 13 |
| Routes of servers that are down can bear another fault (2) | 1.64 | 8,378 | 0.36 | 0.36 | 0.36 | servers down: [s10]; catching up: [s46]; missing pieces: 64 |
| Routes of servers that are down can bear another fault (3) | 5.14 | 26,696 | 7.62 | 13 | not yet: 5674 left | servers down: [s5]; catching up: 17; missing pieces: 14 |

