# 300 KB files on 60 and 190 servers

The aim was Lanternly's whole load: 115,000 requests a second of 300 KB, or 35 GB/s. **It was not reached.** The largest cluster that could be had carried 54% of it.

All machines were AMD EPYC VMs with 4 GiB for each vCPU, in three zones, with round trips of 2 ms. Their network ran through tunnels on their own cores, and their speeds differ by up to a factor of two.
The three control members shared one more machine, with `--set grace=2s`. Each load machine ran the Go client on keys of its own:

    MIX='--client routing --size 300KB --tail 1 --puts 0.22 --deletes 0 --heads 0 --lists 0 --new-keys 0 --timeout 5s'
    baton bench $MIX --seed $N --start-at TIME --samples $N.samples LOAD
    baton-lab scale merge --boundary TIME --by-second *.samples

The runs are short, and each server held under 3 GB, so reads came from memory.

## 60 servers
They had 4 vCPUs, and 30 load machines had 8. LOAD was `--buckets 4000 --keys 1 --workers 96` for 25 to 30 s. The same machines then ran as ten clusters of six at once.
The last figure in each row is from the code of `09d083f`, and the others from that of `58e6f74`.

| Operations a second, all 60 | Runs | Against | Goal |
|---|---|---|---|
| Even (`--zipf 0`) | 33,348; 35,027; 33,303 | | |
| Skewed | 35,102; 37,183; 35,598 | 105 to 107% of even; it was 43% | 90% |
| Ten clusters of six, even | 37,825; 37,927; 38,045 | One cluster does 88 to 92% of that. | 85% |
| 4 KiB, even, with 128 workers | 236,803; 207,806 | | |
| The same as ten clusters | 291,714; 257,952 | **81%** in both; it was 76% | 85% |

Skew is faster than even traffic, probably since more reads hit the cache. It costs for the first ten seconds, until [the hot buckets have split](splitting-by-strain.md). In the last skewed run 60 of a million calls got `SlowDown`.
No other call failed. The verdicts of five runs were deleted by mistake before they were read: the middle skewed one, and all but the last in the three rows below it. In the other runs every promise held.

At 4 KiB a server in the large cluster takes 11 to 13% more CPU for each operation, and the machines are equally full. The likely cause is still that 20 peers share fewer packets than 4 do. Nothing was tried against it.

## 190 servers
They had 6 vCPUs and 2 s of skew, and 64 load machines had 6. The code was `e1f4e30`. A key in each of 40,000 buckets for every load machine would not have fitted on the disks, so each ran two loads:
47% of its requests on 500 buckets that all shared (`--bucket-prefix hot --buckets 500 --keys 2`), and the rest evenly on 618 of its own. That is how Zipf 0.9 divides over 40,000.

| Load | Operations a second | p50 | p99.9 | Failed |
|---|---|---|---|---|
| 48 workers on each | 61,026 | 40 ms | 369 ms | 0 |
| 144 workers | 62,162, or 18.6 GB/s | 113 ms | 1.4 s | 52 of 1.2 million |
| 115,200 a second, onto idle machines whose hot buckets had hardly split | about 50,000 at first | | | a fifth in the first ten seconds; stopped |

The guess from 60 servers had been 165,000. But a server did 330 a second here, against 580 there with fewer cores. Neither it nor the load machines ran out of CPU.
On the one that was sampled, the tunnel took 1.5 cores for 300 MB/s, where 60 servers had moved 550 MB/s each. **The bottleneck is probably the hosts or their network, but that was not shown**: the machines were not also run as small clusters.

The overload fed itself. Requests that wait open connections, up to 4,096 for each load, and a load machine was found with 42,000 sockets and a tunnel that no longer answered.
Before that, 128 loads that each created 64 buckets at a time got some 500s from CreateBucket. The cause was not found then; [the likely ones](controller-rounds.md#a-buckets-change-whose-answer-is-lost) have been mended since.

### The storm
Two runs at 44,800 a second (`--rate 329` and `--rate 371`), which is 72% of that capacity. 5,000 routes replaced all their owners 35 s in. One server lost power about a second after the fastest clock's boundary, for 12 s.

| | Run 1 | Run 2 |
|---|---|---|
| p99.9 until 5 s before the boundary | 374 ms | 503 ms |
| p99.9 from then until 25 s after | 310 ms | 423 ms |
| Longest wait in that span | 3.7 s | 5.0 s |
| Settled, and complete, from the fastest clock's boundary | 0.4 and 0.9 s | 0.4 and 0.9 s |
| Calls that failed, of 2.7 million | 0 | 11, of which 3 before the storm |

Every promise held. The storm does not show in the p99.9. The move was complete about when the power went, so the two hardly overlapped.
Each call that failed was a download that the client took from a server that seemed silent, and could not go on with, since the file had been replaced meanwhile.
The client [no longer does that](routing-client.md#a-download-whose-file-is-replaced).

## Details that the manual leaves out

These hold at format 7, and go with [reference/fleet.md](../../docs/reference/fleet.md).

Each server gets `GOMAXPROCS` of 4, or its share of the cores if that is more. `--env GOMAXPROCS=` lets it choose. `--meanwhile COMMAND` runs a profiler during the measurement.

To time a dead server's rebuild, give `load` enough `--cold-files`, each of which leaves 0.54 MB in the fleet. Kill a server during the paced load, and give `operate` a `--drain-at` some seconds later and no `--move-at`.
