# Splitting by what the owners can carry

**Problem.** A route split at `split-ops`, 5,000 requests a second. That is too late for a small server, and for large files on any. With 1,000 one-core servers 4% of calls failed,
and 60 servers did 43% as much with skewed 300 KB files as with even ones ([before](sixty-servers.md#large-files-with-skew)).

## The measure
Each owner reports a route's **strain**: the share of its cores that the process wanted, divided among its routes by their requests. A route splits after 5 s above a fifth, and at once above half.
Halves that would still be above a fifth split again without waiting. Only the last row was built.

| Measure | Why not |
|---|---|
| Bytes a second, beside requests | A second number to tune |
| A route's requests against the mean server's | Splits a lone bucket on an idle cluster, and routes never merge |
| CPU time | A process that is starved by its neighbours, or by the network's interrupts, looks idle. |
| CPU time against the machine's idle time | On a shared machine every process looks full. |
| **Time running, and time waiting for a core** (`schedstat`) | |

It sees no disk or network that is full while the cores are not, and no route with few requests but most of the bytes. Nothing splits for strain below 200 requests a second, or on three servers.

## 60 servers
[The runs](lanternlys-whole-load.md#60-servers) have the set-up. In the first skewed run the rate was 31,000 a second with a p99 of 1.2 s for ten seconds. Then it was 38,000 with a p99 of 0.25 s, as with even traffic.
32 routes had been added to 4,000.

## 1,020 small servers
17 servers ran on each of 60 4-vCPU AMD EPYC VMs, each bound to one core with `taskset`. The network's tunnels took a quarter of those cores, and the machines were full: a server got a tenth of a core on average.
That is much harsher than the one-core machines on which 4% failed. Ten more machines each ran

    baton bench --client routing --buckets 20000 --keys 1 --rate 5000 --puts 0.2074 --deletes 0.01 --heads 0 --lists 0 --new-keys 0 --timeout 5s

So the hottest bucket went from nothing to 2,900 requests a second in one step, on ten keys. Each row is one run.

| | Calls that failed | p50 | |
|---|---|---|---|
| A split needs three owners that are up, and always waits 5 s; 49 s | 7.2% | 22 s | The whole cluster fell behind, and keys went unanswered for longer than the checker allows. |
| The three changes below; 59 s | 2.4% | 14 ms | 5% in the 10th second, 0.5% from the 42nd, and none in the last two. Every promise held. |
| The same cluster again, with new keys; 43 s | 0.13% | 14 ms | p99.9 5.7 s. Every promise held. |

**The hottest bucket never split** in the first row, though cooler ones did. Its owners' reports timed out, so they counted as down, and the controller neither splits nor moves a route without its owners.
The client meanwhile sent the bucket's calls to any server, and each of those connected to the same three. One had 2,291 descriptors open and 8,490 goroutines.

1. A route whose last reading shows strain is split and moved even if its owners seem down. Health was only ever a hint there.
2. Above half of the cores it does not wait 5 s.
3. The Go client's stand-ins for a route's owners are the same few servers every time.

They were measured only together. **Calls still fail**, mostly with `SlowDown`. A half that moves can swamp its new owners, and each such step takes about 5 s.
It cannot split again until its window is complete, which swamped owners are slow to finish. And no split helps a single key, of which the hottest took 290 requests a second.

## Sudden skew on one machine
On shared cores a hot server takes what the others leave, so 24 servers on three cores failed none of 3,000 skewed calls a second. A preload also splits the bucket before the load begins.
So each server got `GOMAXPROCS=1` and was bound to one of the three cores, beside four busy loops on each. A fourth core ran

    baton bench --client routing --buckets 1 --keys 1000 --zipf 0 --preload 0 --rate 2000 --duration 25s \
        --puts 0.2074 --deletes 0.01 --heads 0 --lists 0 --new-keys 0 --timeout 5s

At `708da80f`, 99 of 49,589 calls failed with `SlowDown`. The bucket had 4 routes after 6 s, 7 after 12 s, 16 after 14 s and 29 after 20 s. The median wait then fell from seconds to 6 ms, so the fleet had room for the load.

**The bottleneck is the time that the bucket takes to spread, in steps of about 6 s.**

- A step waits up to 2 s for a reading, 0.5 s for each halving, and 3 s for its window to start. The swamped owners must then complete that window.
- A step hands half of the load to one triple, which is swamped in turn.
- Strain ends at 1, so no reading says how many steps are needed.

[Two changes](../patches/spreading-at-once.patch) were tried, in turns, at `--rate 2400`. Each run had about 59,500 calls, and every promise held.

| | Failed calls | Longest wait, s |
|---|---|---|
| As it is | 384; 693; 0 | 21; 37; 0.3 |
| A: split all the way, and then move the parts | 0; 33; 9 | 16; 19; 21 |
| B: start the move after 0.5 s | 7; 3; 1 | 13; 10; 12 |
| Both | 0; 0; 0 | 5; 8; 15 |

**These runs rank nothing.** Other work kept the VM's 32 vCPUs at a load of 50 to 140, and the generator fell up to 20 s behind. The unchanged code had both the worst run and the best.

**Neither change was kept.** A can leave a bucket on its swamped owners for good. It puts the move off because another split is expected, and a new reading or a new controller can call that split off.
In the controller's fake time, a route that took all of its owners' cores fell from 840 calls a second to 760 between two halvings. A minute later its four quarters were still on one server, since each was under 200. Without A, no server had more than a quarter.
B alone still failed calls. It also leaves less time for the config to spread and for the pre-copy, which no fault test has tried.

To try next, on a quiet machine: both changes, with the postponed move written into the config as a plan that the next split replaces.

`TestARouteThatSwampsItsOwnersSwampsNoOthersAsItSpreads` shows the half that one triple gets, in fake time. It is expected to fail, and with A it no longer does.

## A crash
A first try, at 80,000 requests a second, overloaded every machine, and about 20 servers panicked. The view of peers' health read the clock before it took its lock.
A task that was starved in between then shifted by a negative age. A paused server could have done the same.
