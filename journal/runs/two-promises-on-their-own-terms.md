# Two promises, on their own terms

**The questions.** [The last check](the-last-check-of-format-5.md#promises-that-are-weaker-than-at-0db1ea2) called two promises weaker than at `0db1ea2`, and had measured neither.

1. On twelve machines with capped disks, at 70% of capacity, does a move beside a failing server still fail no call, with a p99.9 under 200 ms and no wait of 1 s? One machine cannot say, since its cores run out before its disks do.
2. Does a flood harm other buckets more than it did?

**The answers.**

- **Through gateways the first is kept,** in nine faults of nine.
- **With no gateway, a hung disk's p99.9 is not kept, and is probably weaker.** It passed 200 ms in seven faults of nine, and in none of three at `0db1ea2`. No call failed.
- **The flood's promise was not kept at `0db1ea2` either.** These runs cannot tell the two builds apart.

## Twelve machines

The build is `6c234597`, with `-tags inject`, and encrypts its disks unless stated. The set-up is [the earlier one](../decisions/a-sick-server-that-clients-use.md#again-with-the-new-admission-and-caches):
twelve 4-vCPU AMD EPYC VMs in three zones, with disks capped at 100 MiB/s, 2 s of skew and `grace=2s`. Their network ran through tunnels on their own cores. One more had the control members. Each of six more ran a gateway, and

    baton bench --buckets 5000 --keys 1 --size 300KB --tail 1 --puts 0.22 --deletes 0 --heads 0 --lists 0 --new-keys 0 --timeout 5s --rate 683.4 --seed N --start-at TIME --samples FILE

With `--workers 64` in place of the rate, they did **5,905 calls a second** through the gateways, in one run of 25 s. The servers' cores were about half idle, and their steal was 3% at the median and 22% at worst.
So the promise's 4,100 a second is still 70% of capacity, and no higher rate was run.

`baton move --routes 5000 --replace 3` had its first boundary 50 s into a run, and the next ones every 36 to 42 s. At each, another server failed for 12 s.
A span has about 123,000 calls, from 5 s before a boundary to 25 s after it. A calm one is the 30 s from 10 s into its run. The files were too new to be coded.
**In all six runs no call failed, no client retried, and the checker found no wrong answer.**

The hosts were shared, and the steal was high and wandered. The tables give it for the median server and the worst, in percent. Load machines had up to 49%. Waits are in ms.

### Through gateways

These ten spans were one run.

| One server | p99.9 | Longest | Median steal | Worst steal | The p99.9 that `0db1ea2` reported |
|---|---|---|---|---|---|
| Calm | 184 | 448 | 15 | 50 | 123, through HAProxy |
| Is paused | 178; 195; 139 | 413; 368; 348 | 8; 12; 11 | 32; 36; 35 | 130, through HAProxy |
| Has a hung disk | 136; 115; 128 | 289; 265; 261 | 8; 3; 10 | 22; 27; 15 | 189, with no proxy |
| Is cut off, and loses power | 137; 125; 179 | 488; 259; 619 | 5; 6; 9 | 39; 11; 40 | 141, through HAProxy |

The margins are thin. One pause came within 5 ms of the bound, and the longest of the run's 1.6 million waits was 998 ms, between two spans.
`0db1ea2` was not run behind HAProxy here, so we do not know whether steal explains the pause's 178 against 130.

### With no gateway

The old figure for a hung disk was of plain clients that use every server. So that was run too, and when it missed, so was `0db1ea2`, under the same generator.
The rows are in the order of their runs. The first used the cluster of the table above, and the others began with empty disks.

| Build | Calm: p99.9, longest | Hung: p99.9 | Longest | Waits over 1 s | Median steal | Worst steal |
|---|---|---|---|---|---|---|
| `6c234597` | 222, 1,122 | **718; 753; 1,453** | 1,628; 1,687; 2,820 | 45; 47; 187 | 9; 10; 7 | 48; 51; 51 |
| `0db1ea2` | 230, 542 | 199; 161; 138 | 744; 554; 1,400 | 0; 0; 1 | 9; 6; 5 | 50; 36; 18 |
| `6c234597` | 784, 3,342 | 140; **224; 294** | 422; 715; 943 | 0 | 5; 7; 6 | 11; 23; 45 |
| The same, with `--plain` | 141, 1,166 | 127; **371; 208** | 1,116; 1,207; 1,086 | 4; 1; 3 | 7; 9; 4 | 26; 42; 40 |

In the first row one server had half of its CPU stolen, which is a second fault, and all 34 log lines about slow requests were its own. The third row's calm span had a load machine with 49% steal.
**But steal does not clear the new build:** the old one had 199 and 161 ms beside 50 and 36%, and the new one 224 beside 23%. Nor is encryption the whole cause.
The old build had only one run, and no two runs had the same steal. To settle it, alternate the two on quiet machines, and then with one server starved on purpose.

## A flood

One more such VM, of 8 vCPUs, ran the builds in turns, under `6c234597`'s generator:

    taskset -c 2-7 baton-lab compare overload --repeats 1 --generator-cores 6 --dir /dev/shm --duration 6s --size 300KB \
      --scenarios flood 'b=BATON_UP=--servers=3 taskset -c 0,1 baton-lab start'

The promise is that the other buckets' p98 stays within 1.5 times its level. The command prints no p98, so it was worked out from the quiet load's `--samples`.
A flood is twice its own build's peak. The first three pairs at 300 KB were all a little worse for the new build, so three more were run, in the other order.

| Files | Build | The others' p98 before, ms | In the flood, as a multiple | The same, after its first 2 s | Steal, % |
|---|---|---|---|---|---|
| 300 KB | `0db1ea2` | 23; 7.5; 11; 18; 13; 8.3 | 3.1; 4.7; 4.3; 3.3; 16; 3.6 | 2.7; 3.7; 2.4; 2.7; 17; 3.6 | 20; 2; 4; 17; 21; 1 |
| | `6c234597` | 14; 7.5; 9.2; 15; 5.9; 7.5 | 4.3; 5.3; 4.5; 3.0; 3.8; 6.0 | 2.0; 4.8; 3.8; 1.8; 3.1; 5.6 | 18; 9; 11; 14; 1; 10 |
| | With `--plain` | 6.4; 6.2; 14 | 4.8; 4.7; 3.8 | 3.7; 4.2; 3.1 | 1; 9; 19 |
| 4 KiB | `0db1ea2` | 2.4; 9.6; 14 | 12; 7.3; 3.0 | 3.7; 1.3; 0.9 | 0; 20; 22 |
| | `6c234597` | 3.2; 4.0; 3.0 | 21; 2.7; 4.5 | 3.3; 1.8; 2.7 | 6; 4; 5 |
| | With `--plain` | 2.6; 2.9; 15 | 12; 9.6; 1.7 | 3.0; 2.2; 1.8 | 6; 3; 19 |

**No run of either build kept 1.5 times.** The medians, then and now, are 4.0 and 4.4 at 300 KB, and 7.3 and 4.5 at 4 KiB. The spread would hide a small loss. At 300 KB the harm lasts beyond the first second.
No call of the other buckets failed or was shed, and no answer was wrong.

**One thing differs.** In 13 of the new build's 15 runs, 1 to 18 of the flooding bucket's PUTs got 503 `ServiceUnavailable`, beside over 10,000 `SlowDown`. So did one PUT while a peak was measured. The old build's nine runs had none. The cause was not looked for.
