# Proving a standby

A standby claims that its lag is a true bound, and has five goals of speed. **Two are met, one is met in part, and two are missed.**

## A judge of the lag

Comparing the sites at the end cannot show a false lag, since a standby that lies still catches up. So the tests list the standby after each new `resolved`, under load and faults, and hold it against what had been acknowledged by then.
The load generator's keys are overwritten all the time, which would hide a missed write. The judge's keys have one writer each, who leaves a key after about four writes, or after one in doubt.

**The first judge was nearly blind.** It passed at once, so two liars were made by editing `appliedUntil`. Each row is one run.

| The tests | A worker that ignores owed files | One that ignores owed listings |
|---|---|---|
| Kills, pauses, cuts, moves and a lost disk | Caught by two of three tests, by 2 and 4 keys. In a second run, by one | Not caught |
| A relay holds back only the copies, or only the listings, while passes flow | Caught by all three, by about 40 keys | Not caught |
| All three owners' disks are also lost in turn, during a cut | Not run | Caught, by 38 keys |

On loopback a copy ends before anyone can look. And a resync had nothing to find: a new follower reads young logs from their first lines, and one lost disk leaves two logs.

The judge found no lie in the product. Nor did four seeds of `TestAResolvedTimeCoversEveryKindOfChange`, with 2,400 random steps each. Two lies were found by a separate checker, both after faults of the standby's own disks that these tests lacked: [a repeated rollback](the-workers-of-a-standby.md#what-was-wrong), and a salvage. Both are mended.

Of 90 runs of the nine tests, one failed: a paused worker was gone. That was as the shell which had started the run in the background ended, and a stopped `sleep` that was started likewise got SIGHUP.

## The link

| Option | |
|---|---|
| netem | The kernel had none |
| A relay that delays TCP streams (reasoned) | Handshakes and congestion windows would cost nothing, and they are much of what a long link costs |
| **A relay that delays IP packets between two TUN devices** | Chosen. With packets of 9,000 bytes, 32 streams carry 840 to 1,040 MB/s at 80 ms. Stopping its process is the cut |

It has no jitter, and drops packets only when its queue is full. The S3 calls had no TLS.

## The goals

[Performance](../runs/figures-up-to-0.6.0.md#events-and-a-standby) has the command. The machine was an idle 32-vCPU AMD EPYC VM. Events were timed at `291c1584`, the rest at `bc857757`, and switches at both. The two sizes took turns.
Each run measures its capacity anew. The loads at `bc857757` were 3,933, 6,039 and 5,640 calls a second of 300 KB, and 15,335, 15,780 and 13,389 of 12 KB. The host held the vCPUs back by about 365 s in the first run of 300 KB and the second of 12 KB, which are the worst.

| | Goal | 300 KB, 1,000 buckets | 12 KB, 2,500 buckets | Verdict |
|---|---|---|---|---|
| An event's p99, ms | 1,000 | 382; 439; 457 | 895; 652; 680 | Met |
| The longest calm lag, s | 5 | 2.6; 2.4; 1.5 | 1.3; 1.3; 1.4 | Met |
| In the storm, s | 15 | 6.2; 6.1; 6.0 | 28.7; 48.1; 28.0 | **Missed with small files** |
| The primary's p99.9 in that storm, ms | | 421; 132; 183 | 5,173; 8,843; 4,240 | |
| Its calm p99.9 alone, ms | | 17.5; 26.2; 29.9 | 18.5; 24.6; 25.1 | |
| With the standby, ms | | 194; 112; 77 | 39; 67; 102 | |
| As a multiple | 1.2 | 11.1; 4.3; 2.6 | 2.1; 2.7; 4.1 | **Missed** |
| Its CPU for each call, as a multiple | | 1.16; 1.13; 1.12 | 1.05; 1.04; 1.02 | |
| A switch, s | 30 | 2.1; 2.2; 1.6; 2.2; 2.1; 1.6 | 7.0; 2.2; 2.5; 2.4; 2.2; 2.2 | Met |
| Catching up, one run | | 4,878 files in 4.9 s, after one minute | 411,496 in 98.4 s, after ten | |
| PUTs a second that the standby's cluster takes from clients beside it | | 1,994 in that run | 10,651 to 13,089 in four others | |
| As a share of that | 80% | 50% | 32 to 39% | **Missed** |

No call failed before a switch, and every run's history held. The sites' listings were equal after both cuts, and after eleven switches. A limit on the run's time ended the twelfth comparison, and the ten-minute run's last measurement.

- **The p99.9.** Alone, the primary already used 8 to 10.5 of its 12 cores, and each write now costs it a read as well. The sites also share one machine's memory and kernel. These runs do not tell the two causes apart.
- **The storm.** With small files the primary itself made calls wait for seconds. The same storm was not run without a standby, so how much of that the standby causes is not known.
- **A webhook across the link** was the first layout, on seven busy cores. At 900 changes a second its median was 4.9 s. Posts have 100 events and go one at a time, so 80 ms allow at most 1,250 a second. The webhook now stands beside the command.

## Two trials after the misses

Both had files of 12 KB, at `bc857757`. A limit on its time cut the first run's last step short.

| With `--share 0.5`: calls a second | p99.9 alone, ms | With the standby | As a multiple | p99.9 in the storm, ms | Longest lag in the storm, s |
|---|---|---|---|---|---|
| 10,303 | 15.0 | 15.7 | 1.05 | 119 | 14.5 |
| 12,944 | 18.8 | 20.3 | 1.08 | 5,600 | 21.8 |
| 12,558 | 13.8 | 20.5 | 1.49 | 145 | 22.8 |

So with cores to spare, a standby costs the primary's tail little. **That the storm's lag came only from an overloaded primary was a wrong guess:** in the third run clients hardly waited, and the lag still reached 23 s. Its cause has not been found.

Two workers have 512 copies under way, so 4,200 files a second are 120 ms for each. With `--steps cut --cut 30s --new-keys 1 --worker-flag=--copies=1024`, about 112,000 files came at 6,151, 7,073 and 6,223 a second. That is 56, 56 and 54% of what the cluster took from clients in the same runs.
The default was not run on that backlog, so this only suggests that it is too low for small files on a long link.

## More copies at once

A killed worker leaves 256 copies of 120 ms each, which is 2,100 files a second. The load of small files writes more than that, and a move repeats recent hints besides. So the storm was run with `--steps storm --span 10s` and fixed rates, with both defaults in turn (`1db86aee`, `69086e67`).

| | `--copies` | Longest lag, s | The primary's p99.9, ms |
|---|---|---|---|
| 12,000 calls a second of 12 KB | 256 | did not end; 7.6; 13.2 | did not end; 63; 242 |
| | 1,024 | 5.5; 5.7; 5.4 | 84; 146; 149 |
| 5,000 of 300 KB | 256 | 34.5; 5.8; 5.7 | 16,155; 78; 60 |
| | 1,024 | 6.5; 6.5; 6.9 | 152; 77; 104 |

The host held the vCPUs back by 2,152 s in the first run with 256, where 23,605 calls failed, so that run says nothing of the default. It took 132 s in the third, and under 9 s in the other four.
The default is now 1,024: with small files the lag is little more than a takeover's 5 s. It costs large files about 0.8 s of lag, and perhaps some of the primary's tail. The miss itself did not recur with 256 at this rate, so it is not shown to be mended at 15,000.
