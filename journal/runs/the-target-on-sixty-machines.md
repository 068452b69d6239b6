# The target on sixty machines

**The questions,** which one machine cannot answer:

1. Sixty 4-core machines carried 38,400 calls a second while 63% busy. Do sixty of 8 cores carry 115,000 from stock clients through gateways, and if not, what stops them?
2. At that rate, does a call fail in the storm with a loss of power, in the rebuild of a dead server, or in a redeploy?
3. What does a call cost among 1,020 servers, how many connections has each, and does the storm, a lost zone or a sudden skew fail calls there?

**The target was missed.** The machines served 89,500 of 115,000 calls a second. At half of the rate, the storm and a rebuild failed no call.

## The set-up

The code is `e5de552b`, and each figure is one run. All machines were VMs with 8 vCPUs and 32 GiB, of mixed processors, with round trips of 2 ms. Their network ran through tunnels on their own cores.
Sixty had the servers, in three zones, with `--clock-offset` spread over 2 s and `--cache 256MiB`. One had the control members, with `--set grace=2s --set code-after=10s`. Each of 24 more ran a gateway, and through it

    baton bench --buckets 40000 --keys 1 --size 60KB --tail 1 --puts 0.2174 --deletes 0 --heads 0 --lists 0 \
        --new-keys 0.02 --cold-files 10000 --cold-gets 0.5 --timeout 10s --explain --start-at TIME --samples FILE --rate RATE

Cold reads missed Baton's cache, but the files fitted in the page cache.
**The hosts were shared, and the steal was very uneven:** 5 to 10% on the median server, and 60 to 69% on the worst.

## 60 servers

| | `--rate 4792`, for 35 s | `--rate 2400`, calm |
|---|---|---|
| Calls served a second | 89,500 | 57,600 |
| Failed | 22%, nearly all with `SlowDown` | 0 |
| p50 | 510 ms | about 35 ms |
| The median server: busy, and steal | 62%; 4.7% | 49%; 9.5% |
| The worst steal | 60, 57 and 52% | 66% |
| Servers' CPU for each call that was served | 2.2 ms | 2.4 ms |
| Written to the median server's disk | 184 MB/s | 125 MB/s |

**The limit was not the fleet's CPU.** Servers with no steal had a third of their cores idle, and answered 503 as often as the others did.
The likely cause is that calls hold their turns in admission while they wait for the three starved machines: the slowest call of the one report that was read names two of those. That was not shown.
Six such machines had taken about 1.3 ms for each call at a tenth of the rate, with earlier code and no starved server.

- **The measuring cost something.** `--explain` has each server work out `Peers.Delays` for every call, which was 6.5% of its CPU.
- **A gateway took 2.3 to 3.2 cores** for 4,792 calls a second and their retries. On a load machine with over 20% steal it fell behind, and held 8,000 to 13,000 descriptors.
- 24 clients each created the same 40,000 buckets in about 42 s.

At half of the rate, by the samples of 23 load machines (the other had 58% steal, and fell minutes behind):

| Event | Failed calls | |
|---|---|---|
| 5,000 routes replace all owners, a server loses power at the boundary for 12 s, and 1,000 move again | 0 | Settled within 5 s, but for two routes. The p99.9 was 296 ms before, 330 ms from -5 s to +25 s, and 507 ms in the boundary's second. |
| A server is killed and drained | 0 | 96% of its 4.5 GiB was rebuilt after 35 s. Twenty servers fetched over 100 MB each. The p99.9 reached about 420 ms. |
| `redeploy --batch 20` | over 11,000 | **No valid test.** |

The script restarted each server 5 s after `status` showed its routes as lent. That was 20 s before the redeploy cleared any, so a whole zone stopped while requests still consulted it.
Waits had risen past a second before that, as all 40,000 routes were lent at once. The next run should use the default batch, and restart only what has been cleared.

Every promise held in the 46 loads of 48 that had reached their verdict when the machines were stopped.

## 1,020 servers

The same sixty machines ran 17 each, with `GOMAXPROCS=2`. Each load machine ran

    baton bench --client routing --buckets 20000 --keys 1 --zipf 0.5 --puts 0.2074 --deletes 0.01 --heads 0 --lists 0 \
        --new-keys 0 --rate 2084 --duration 85s --timeout 10s

| | Goal | Measured, with a median steal of 8% |
|---|---|---|
| An idle server, with no buckets | under 1% of a core | 0.7%, and about 105 descriptors |
| 24 clients create the same 20,000 buckets | no timeout | about 27 s, and no client gave up |
| Calm, at 50,000 calls a second | p99.9 under 500 ms | no failed call; p50 10 ms, and p99.9 180 to 340 ms by the second |
| CPU for each call; descriptors of a machine's fullest server | as among 60; bounded | **2.5 ms; 1,730** |
| The storm, with one server killed | no failed call | none; settled within about 5 s; p99.9 486 ms from -5 s to +25 s, and 900 ms in the boundary's second |
| A zone loses power | no failed call | **5% failed until the load ended, 25 s later** |

After the zone's loss all routes got stand-ins. About 970 were still unsettled after 37 s, and every load's read-back met a 503, so **these loads have no verdict**.
That is one route in twenty, or one machine's share of a zone. One machine had 63% steal and 2% of its time idle, and its servers went down and came back 37 times.
So the likely cause is that quorums then needed servers which calls had avoided until then, just as those had to serve the stand-ins' pulls. Whether [taking turns](../decisions/an-overload-must-not-feed-itself.md) slowed those pulls is not known.

A small call costs ten times what it [once did among 60 full machines](runs-on-many-machines.md#the-most-that-they-take). Each server has only 50 a second, so nearly every message wakes a process: S3's handlers were 19% of the profile, the scheduler 18%, and checkups 7%.
The descriptors probably come from creating the buckets, since a server that is asked for an existing bucket calls its owners. They close after five idle minutes. Sudden skew was not run.

## Before the next run

1. Reproduce the refusals on one machine, with three starved servers at 70% of capacity.
2. Reproduce the lost zone there, with one starved host in another zone, and compare it with no turns.
3. Leave out `--explain`, and replace every machine whose steal is over 20%.

## What the code suggests

This is arithmetic from the constants. **No run has tested it, and nothing has been changed.**

**Admission's limit is a bound on waits, whatever the CPU.** A lane runs a weight of 96 for each core, and 384 at most, so 8 cores get what 4 do. These files weigh about 2.35 on average, which for reads is rounded to 2.

| One server of 60, at 115,000 calls a second | Calls a second | May run at once | The lane is full at a mean time of |
|---|---|---|---|
| Reads | 1,500 | 192 | 128 ms |
| Writes | 417 | 163 | 390 ms |
| Writes, once reads are overloaded | 417 | 54 | 130 ms |

A gateway's second attempts lower those times. A call keeps its turn while it waits for a peer, so a server with idle cores would refuse, as was seen.
`passHung` frees a turn only after eight times the mean, and slow calls raise that mean. So it frees calls that never end, and few or none once an eighth of the calls are equally slow.
The model in the package's tests has calls that never end, and no share that ends late. Add that first. Then compare a build with `limit`, `limitPerCore`, `crowded` and `mostAhead` four times as large.
That is an experiment and no fix, since it also lengthens the queue at overloaded disks.

**Turns can hold up pulls where silent sources and a slow one meet.** A server with over 32 sources has two questions out. A silent source keeps a turn for four times the usual wait, up to the timeout of 2 s, and asks again 100 ms after it fails. Its pulls rank with those from live sources.
With 20 silent sources, a live one's next page waits up to 0.2 s if answers usually take 5 ms, 8 s if they take 200 ms, and 20 s from 500 ms on. On a starved host every answer is slow, which would fit one machine's share of the routes staying unsettled.
The run recorded neither the number of sources nor the usual wait, so starvation alone is as good an explanation. The change to try is to put a source whose last call failed behind the others, with the least turn.
