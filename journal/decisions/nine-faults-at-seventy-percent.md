# Nine faults at 70% of capacity

## The goal, and its commands
Under any one fault in the storm, the p99.9 should be within 1.5 times calm, with no wait over 250 ms and no failed
attempt. **The first two are missed.** The third held in eight faults of nine.

    go build -tags inject ./cmd/baton && go build ./cmd/baton-lab
    for fault in "none --replace 0 --second-move=false" kill pause cut cut-some starve slow hang slow-link wipe; do
      BATON_CACHE=64MiB taskset -c 22-31 ./baton demo --gateways 2 --servers 12 --cores 0-21 --dir /dev/shm \
        --share 0.7 --keys 1 --size 300KB --tail 1 --puts 0.22 --new-keys 0.05 --set grace=2s --set code-after=5s \
        --cold-files 8000 --cold-gets 0.5 --await-coding --explain --fault $fault
    done

For 0.4.0, replace `--gateways 2` with `--program OLD/baton --balancer OLD/deploy/haproxy.cfg`. To give both programs
one load, replace `--share` with `--rate`. These two are for overload and neighbours. Repeat the first with 300KB, and
with `--baton OLD/baton`.

    taskset -c 2-7 ./baton-lab compare overload --dir /dev/shm --size 4KiB --scenarios twice,clients,flood,floods \
      'b=BATON_UP=--servers=3 taskset -c 0,1 ./baton-lab start'
    ./baton-lab slow CLUSTER.json

## One run of each
Two storms of bb817ce8 ran at once on an otherwise idle 32-vCPU AMD EPYC VM. Each cluster had 12 cores, and its
gateways and load 4. The buckets, cold files and cache were half of the above. The data was in memory, and the disks
were not filled. "Stolen" is the seconds for which the vCPUs waited for their host.

| Fault | Calls a second | p99.9, ms | Longest, ms | Failed attempts | Stolen |
|---|---|---|---|---|---|
| Calm | 2,607 | 46 | 85 | 0 | 106 |
| The storm with no fault | 2,826 | 138 | 298 | 0 | 106 |
| Kill | 3,424 | 600 | 871 | 0 | 37 |
| Pause | 3,472 | 4,808 | 9,761 | 707 | 37 |
| Cut | 3,548 | 163 | 374 | 0 | 6 |
| Cut from some | 3,535 | 179 | 334 | 0 | 6 |
| Starve | 3,583 | 144 | 363 | 0 | 6 |
| Slow disk | 3,523 | 182 | 344 | 0 | 6 |
| Hung disk | 3,764 | 163 | 331 | 0 | 1 |
| Slow link | 3,729 | 170 | 306 | 0 | 1 |
| Wipe | 3,952 | 158 | 279 | 0 | 1 |

## The bottleneck is idle CPU, and not the fault
Seven faults cost little more than none, and most of their slowest calls were due in the boundary's first half second.
Capacity is measured in a closed loop, whose batches are large. At 70% of it batches are smaller, and `perf record -g`
showed a tenth of eight cores idle, though two of the eight ran only the load and its gateway. The boundary then adds
about 0.4 of a core for pulls, plans and reports, and more for late calls: hedges, new connections and new stacks.
At 700 calls a second on those eight cores, seven faults gave a p99.9 of 48 to 76 ms against 21, and no wait over 133.

Each of these changes ran three times, in turn, with a kill at 1,300 calls a second on six cores of a busy machine.
The figures are of the five seconds around the boundary, and only indicative. None showed a clear gain, so none was kept.

| | p99, ms | Longest, ms |
|---|---|---|
| No change | 201; 689; 145 | 404; 1,121; 297 |
| Pulls get a fortieth of a core, and not a tenth | 101; 722; 167 | 169; 1,254; 342 |
| Servers hedge three times as late | 186; 198; 260 | 360; 419; 523 |
| The gateway never hedges | 130; 112; 226 | 534; 487; 759 |
| `GOGC=400` | 230; 266; 268 | 486; 480; 644 |

So hedges may cost the p99 something, and they shorten the longest waits. Cheaper calls at part load are the next step.

## Storms with waits of seconds
An [earlier storm](the-longest-waits-behind-a-gateway.md#when-every-server-stalls) had 704 failed attempts, as the pause
above had 707. That pause and the kill beside it were both slowest from about 3 s on, which points at their host.
Busy loops at `nice -10` on a cluster's cores, for 4 s, gave the same picture: 348 attempts got `ServiceUnavailable`,
5,582 got `SlowDown`, and the longest wait was 7 s. The backlog took 6 s more to drain.

The cluster is then truly overloaded. A write that gets its reservation over a second late must not undo a later one,
so it is refused if its key has changed. Reservations had waited in the writes' queue, and now have their own.
What that gains on real processes was not measured.

## The pause again
**Blaming the host was probably a wrong guess.** `8296373d` ran a pause and a kill side by side, three times, on the same kind of VM.
The kill had cores 16-27 and 28-31.

    BATON_CACHE=32MiB taskset -c 12-15 ./baton demo --gateways 2 --servers 12 --cores 0-11 --dir /dev/shm --buckets 2500 \
      --share 0.7 --keys 1 --size 300KB --tail 1 --puts 0.22 --new-keys 0.05 --set grace=2s --set code-after=5s \
      --cold-files 4000 --cold-gets 0.5 --await-coding --json --fault pause

| Fault | Calls a second | Median, ms | p99 | p99.9 | Longest | Failed attempts | Failed calls | µs a call: at capacity, and in the storm | Largest server, MiB | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| Pause | 3,489 | 19 | 1,953 | 3,914 | 6,139 | 628 | 30 | 2,359; 3,262 | 527 | 18 |
| | 3,524 | 13 | 201 | 349 | 538 | 0 | 0 | 2,333; 3,171 | 375 | 48 |
| | 3,222 | 10 | 96 | 183 | 330 | 0 | 0 | 2,509; 3,325 | 372 | 80 |
| Kill | 2,552 | 5 | 54 | 124 | 211 | 0 | 0 | 3,217; 3,799 | 359 | 18 |
| | 3,248 | 10 | 131 | 221 | 388 | 0 | 0 | 2,522; 3,323 | 364 | 48 |
| | 3,011 | 9 | 132 | 243 | 408 | 0 | 0 | 2,647; 3,447 | 372 | 80 |

The kill's 600 ms did not return. The pause's overload did, in the run with the least stolen time, while the cluster beside it had its best run.
498 attempts got `SlowDown`, and 130 `ServiceUnavailable`. 29 PUTs and a GET failed after their retries. So a queue for reservations is no cure.
From the boundary on, the longest waits of the calls due in each second were 0.4, 4.3, 4.8, 4.5, 6.0, 6.1, 5.0, 4.3, 2.8, 2.0, 1.3, 0.4 and 0.1 s.

**70% of the rate is over 90% of the cores.** In the pauses a call cost 1.33 to 1.38 times what it had cost in the 5 s that measured the capacity.
So the servers used 11.4, 11.2 and 10.7 of their 12 cores over the whole load, and 9.7 to 10.8 in the kills. The run that fell over had the least to spare, and a backlog drains slowly on 5%.
That fits, and is not proof: no profile or log of that run was kept, so what began the backlog is unknown.
The next step is to give a pause and a kill the same `--rate`, with `--explain`, and to count the hedges and the late writes in each second.

Calm, the other faults and 0.4.0 were not run beside these. [Later runs](../runs/the-goals-of-waits-and-cpu.md#a-pause-at-70-of-capacity) showed that a calm call costs nearly as much.

## Twice the capacity
At 4 KiB the served calls' p99 is set by writes. Their lane shrinks to a third while reads are overloaded, but keeps
a queue as long, and all that joined before the overload was known. These are single runs of the command above with
`--duration 5s`, on a busy machine.

| | p99 when served, ms | Of PUTs | Goodput, % | p99 of `SlowDown`, ms |
|---|---|---|---|---|
| As it is | 3,786 | 5,255 | 77 | 204 |
| The queue's end is refused at the onset | 1,712; 1,491 | 2,168; 2,018 | 78; 81 | 1,496; 1,456 |
| The same in every tenth of a second | 1,708 | 2,099 | 83 | 1,491 |
| At the onset, and a queue of two thirds of the lane's limit | 722 | 826 | 97 | 2,018 |
| The same at 300 KB | 441 | 652 | 109 | 312 |

The last meets the goal of 1 s, **and is not in the product**: it is [a patch](../patches/trim-the-queue.patch). Its refusals overdraw their
budget, which then stays overdrawn, so every later refusal is late. That fails
`TestASlowServerRefusesMoreAndNotLaterOnceItsQueueIsLong` on seven seeds of eight. Not charging them is the next thing
to try. The test of reservations fails on those seeds too, and the patch's own test has a p99 of 1.05 s.
The patch has [since been mended, and measured again](../runs/the-goals-of-waits-and-cpu.md#overload-and-floods).

## A flood's first second
No gate can pass `TestAFloodHarmsNoOtherBucketInItsFirstSecond`. Its 3,000 requests take 60 ms to read, in the order
of their arrival, so 6% of the others wait before the gate sees them. The cure would have to read known connections first.
