# Repair under load: bound what is under way, and watch no waits

## The problem
An idle server refilled at about 950 MB/s. Under 70% of capacity, on disks capped at 100 MiB/s, it managed about 15 MB/s, though clients were comfortable.
For 30 TB that is three weeks with two copies.

The [old pacer](pacing-background-copies.md) compared each 100 ms of requests' waits with their calm level. Over 1.4 times that, it took three steps down, and otherwise one step up in 200 ms.
At 70% of capacity the waits stray that far by themselves, so it stayed on its last step: an eighth of one task.

## Options
| Option | Result |
|---|---|
| Tune the loop: a wider margin, a higher last step | Not built. The signal is noise at just the load that matters, and a higher last step is the next option with more code. |
| Rest after each fetch, in proportion to its time and its bytes, so that 2 MiB are under way on average | Built against a model, and dropped. See below. |
| **A gate that lets in 2 MiB at a time** | Chosen. |

A fixed number of fetches waits in the same queues as the requests. It slows as they lengthen and takes what they leave, with no measurement and no state but "this server has requests".
The bound is also the floor. The pacer lost its calm level, its 15 steps and six constants.

**An average is not a bound.** The second option looked like the smaller change. In a model of one disk at 70% (`TestCopiesTakeWhatRequestsLeaveAndDelayThemLittle`),
it took the requests' p99.9 from 27 ms to 230 ms, and the gate takes it to 103 ms. The likely cause is that rests are capped at 2 s, so 64 tasks woke together. That was not confirmed.

A gate of five places can be filled by one member that hangs, so one member gets at most half of them. A blob with one copy left passes as on a quiet server.

## Measurements
**Twelve 4-vCPU AMD EPYC VMs with disks capped at 100 MiB/s**, and 9 GB of files. Three more machines sent 4,100 operations a second to every server, with 22% PUT:

    baton bench --buckets 5000 --keys 2 --size 300KB --tail 1 --puts 0.22 --deletes 0 --heads 0 --lists 0 --new-keys 0 --timeout 5s --rate 1367 --duration 290s

Every 38 s one server was killed, emptied and started with the other build. The rest kept the old pacer. The rate is the rise of `baton_repair_bytes_total` over 20 s, from 5 s after the start.
The waits are over 30 s from then. No call failed, and every promise held.

| | MB/s | p99.9, ms |
|---|---|---|
| The old pacer | 14; 15; 10 | 302; 268; 218 |
| The gate | 52; 56; 61 | 208; 176; 324 |

The goal was 60. Every run of either build had a few waits of about 1.1 s, from 2 to 15 in 123,000. Those that were looked at came 5 s after the restart. Their cause is not known.

**One 32-vCPU AMD EPYC VM** that ran nothing else, with `baton-lab refill --files 16000`, alternately:

| | Idle, MB/s | At 70%, MB/s | p99.9 calm, ms | p99.9 during, ms |
|---|---|---|---|---|
| The old pacer | 888; 957; 749 | 236; 135; 105 | 15; 45; 60 | 63; 111; 64 |
| The gate | 646; 1,023; 689 | 137; 191; 156 | 37; 44; 51 | 181; 123; 141 |

Here the gate gains nothing that three runs can show, and its tail is worse. It reaches about a fifth of the idle speed, against a goal of a quarter, and about three times the calm p99.9, against two.
The guess was that both machines starved alike. This one's waits are steadier, so the old loop did climb.
The span includes the restart and the copying of the server's records, which now get half a task where they began with a quarter. Which of these makes the tail was not separated.

The gate was kept, since real disks are the limit that the capped machines imitate, and since it has a floor.

## Not measured
Files of 17 KB, a dead server's rebuild, and 60 servers. On disks far faster than their round trip, 2 MiB caps one server's repair at 2 MiB for each round trip.
