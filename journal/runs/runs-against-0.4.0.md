# Past runs: the gateway and the hot path against 0.4.0

These runs compare `d1d43eb9` (new) with release 0.4.0, `f375ef6` (old). The two alternated, old first, three times each, with no warm-up. Every run is here. The new program made all the load.

Each machine was a 32-vCPU AMD EPYC VM with 128 GiB and one virtio disk with ext4. The runs with a pause had one VM, and all others a second.
**The VMs were otherwise idle, but their hosts were not.** "Stolen" is how many seconds all the vCPUs together waited for the host. A storm of 65 s has about 2,100 vCPU-seconds.
The new program's last run on the second VM had a quiet host, and none of the old one's did, so its best figures overstate the gain.

## The main job

**The data was in memory**, so these waits include no real sync. Build both programs with `go build -tags inject ./cmd/baton`.

    BATON_CACHE=64MiB taskset -c 22-31 ./baton demo --gateways 2 --servers 12 --cores 0-21 --dir /dev/shm \
      --rate 3000 --keys 1 --size 300KB --tail 1 --puts 0.22 --new-keys 0.05 --set grace=2s --set code-after=5s \
      --cold-files 8000 --cold-gets 0.5 --await-coding --fault pause

The other rows have `--fault cut`, or `--fault none --replace 0 --second-move=false`.
For 0.4.0, replace `--gateways 2` with `--program OLD/baton --balancer OLD/deploy/haproxy.cfg`. HAProxy was 3.2.26, from `.ci/haproxy`.
Waits are in ms, from 5 s before the boundary to 25 s after. Failures are of the whole load. The checker found no broken promise in any run.

| Fault | Program | Median | p99 | p99.9 | Longest | Failed calls | Failed attempts | Servers' µs a call | Proxy's | Largest server, MiB | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Calm | Old | 5.9 | 20 | 36 | 139 | 0 | 0 | 4,495 | 545 | 443 | 381 |
| | | 6.7 | 26 | 71 | 135 | 0 | 0 | 4,489 | 588 | 446 | 350 |
| | | 4.5 | 15 | 33 | 134 | 0 | 0 | 4,626 | 555 | 441 | 179 |
| | New | 3.9 | 12 | 18 | 67 | 0 | 0 | 3,762 | 547 | 606 | 269 |
| | | 3.9 | 13 | 19 | 38 | 0 | 0 | 3,717 | 543 | 611 | 206 |
| | | 2.6 | 8 | 12 | 29 | 0 | 0 | 3,396 | 490 | 625 | 0 |
| Pause | Old | 6,538 | 13,050 | 22,998 | 34,637 | 11,904 | 98,969 | 5,242 | 1,643 | 511 | 869 |
| | | 3.4 | 16 | 36 | 11,358 | 0 | 2 | 4,868 | 532 | 462 | 60 |
| | | 50 | 2,645 | 3,209 | 11,853 | 748 | 8,590 | 4,566 | 857 | 528 | 557 |
| | New | 3.1 | 17 | 46 | 95 | 0 | 0 | 4,057 | 555 | 642 | 42 |
| | | 6.3 | 31 | 50 | 88 | 0 | 0 | 4,091 | 624 | 656 | 456 |
| | | 10.1 | 65 | 136 | 207 | 0 | 0 | 4,164 | 656 | 662 | 571 |
| Cut | Old | 8.2 | 34 | 59 | 815 | 0 | 0 | 4,611 | 623 | 473 | 391 |
| | | 7.4 | 50 | 112 | 12,172 | 0 | 1 | 4,668 | 581 | 464 | 348 |
| | | 3.9 | 16 | 35 | 11,326 | 0 | 1 | 4,858 | 530 | 465 | 85 |
| | New | 6.2 | 29 | 51 | 80 | 0 | 0 | 4,109 | 606 | 649 | 346 |
| | | 4.3 | 17 | 32 | 63 | 0 | 0 | 4,078 | 580 | 653 | 253 |
| | | 2.7 | 8 | 13 | 34 | 0 | 0 | 3,819 | 520 | 646 | 1 |

- **No wait over 250 ms, and no failed attempt:** met in all nine runs.
- **The calm p99.9 halves:** the medians are 18 and 36 ms. The old program had more time stolen, so this is not proven.
- **A p99.9 within 1.5 times calm:** missed. It is 2.8 times with a pause and 1.8 with a cut. On the quiet host, the cut gave 1.1.
- **The old program's two collapses** came with the most stolen time that it saw, and should not be blamed on the pause alone. In each program's quietest run with a pause, the old one had the better p99.9: 36 ms against 46.
- **Memory got worse.** The largest server held about 1.4 times as much. The cause was not looked for.

The other faults were not timed. Capacity was not measured, so the load is no known share of it.

## CPU for each operation

Here the data was on the disk, and the programs were built without tags. Each cluster had four cores, and its load four others. Up to four clusters ran at once, and shared the disk. The first row is:

    BATON_CACHE=0 taskset -c 0-3 ./baton up --dir data --servers 6 --set grace=2s &
    taskset -c 4-7 ./baton bench --cluster data/cluster.json --size 300KB --puts 0.22 --deletes 0 --heads 0 --lists 0 \
      --new-keys 0 --buckets 10 --duration 8s --workers 64

- **Part load** has `--rate 1000` in place of `--workers`. That is 55% of the old program's capacity, and 41% of the new one's.
- **Cold GETs** have twelve servers with `--set code-after=1s`, and `--puts 0 --zipf 0 --await-coding`. A loop dropped the files `pieces/data-*` from the page cache every 20 ms, with `posix_fadvise`.
- **The old fleet** has the same loop, twelve servers with `BATON_CACHE=64MiB` and `--set code-after=5s`, and `--cold-files 4000 --cold-gets 0.5 --await-coding --duration 15s`.
- **Coding** is the CPU that twelve servers and the control plane spent on a batch of 1,000 blobs, less their idle cost.

The floor is a model cluster that does only the necessary work. It is not in this repository. It ran at the same time on other cores, so the ratio to it cancels some of the host's noise.
Each cell has the three runs in order. No call failed, and no promise was broken. Over all rows, 50, 27 and 2 s were stolen from the old program's runs, and 20, 21 and 0 from the new one's.

| Load | Program | Server µs | Operations a second | p99.9, ms | Largest server, MiB | The floor's µs | Times the floor | Goal |
|---|---|---|---|---|---|---|---|---|
| 300 KB | Old | 2,033; 2,072; 2,001 | 1,826; 1,792; 1,829 | 144; 218; 262 | 318; 312; 307 | 1,302; 1,373; 1,423 | 1.56; 1.51; 1.41 | |
| | New | 1,518; 1,554; 1,260 | 2,424; 2,400; 3,036 | 239; 142; 112 | 250; 248; 273 | 1,338; 1,334; 1,081 | 1.13; 1.16; 1.17 | 1.25: met here |
| Part load | Old | 3,010; 3,028; 2,885 | 1,007; 1,006; 1,007 | 126; 83; 55 | 297; 299; 298 | 2,090; 2,090; 2,064 | 1.44; 1.45; 1.40 | |
| | New | 2,731; 2,685; 2,355 | 1,007; 1,007; 1,007 | 55; 77; 38 | 163; 176; 163 | 2,138; 2,028; 1,875 | 1.28; 1.32; 1.26 | 1.25: missed |
| 4 KiB | Old | 563; 578; 550 | 6,253; 6,233; 6,699 | 83; 81; 77 | 279; 279; 279 | 268; 272; 242 | 2.10; 2.12; 2.27 | |
| | New | 481; 483; 418 | 7,567; 7,460; 8,874 | 63; 81; 37 | 276; 275; 276 | 252; 252; 203 | 1.91; 1.92; 2.06 | 1.9: missed |
| Cold GETs | Old | 3,010; 3,123; 2,693 | 1,280; 1,237; 1,436 | 205; 172; 212 | 278; 277; 280 | 1,683; 1,616; 1,481 | 1.79; 1.93; 1.82 | |
| | New | 2,269; 2,264; 1,777 | 1,721; 1,717; 2,197 | 116; 120; 87 | 195; 188; 210 | 1,608; 1,583; 1,305 | 1.41; 1.43; 1.36 | 1.35: missed |
| Coding | Old | 7,959; 7,735; 7,102 | | | | 3,209; 3,241; 2,593 | 2.48; 2.39; 2.74 | |
| | New | 5,707; 5,558; 5,193 | | | | 2,346; 2,848; 2,828 | 2.43; 1.95; 1.84 | 1.6: missed |
| Old fleet | Old | 4,176; 4,411; 3,963 | 925; 875; 982 | 251; 319; 302 | 434; 440; 439 | | | |
| | New | 3,269; 3,272; 2,676 | 1,179; 1,173; 1,443 | 203; 214; 168 | 438; 436; 437 | | | 0.6 of old: missed, at 0.78 |

- **This setup flatters the ratios.** The goals were set when 0.4.0 measured 2.0 times the floor at 300 KB, and here it measures 1.5. From 2.0, the goal asks for 0.63 of its CPU, and the new program takes 0.75.
- **The new program left coding undone in the old fleet**, which flatters that row. Just after the load and its check, `baton status --json` showed a backlog of 36, 16 and 41 MB among 1,500, and none for the old program.
  At the cost in the row on coding, that would add 1% or so.

## Large files

`baton-lab uploads data/cluster.json` sent 256 MiB in parts to six servers with `BATON_CACHE=1GiB`, which shared 16 cores with it. MinIO 2025-01-20 followed on the same cores, with six servers and two parity shards.
Times are in ms. The old program's first run reached the time limit of the whole comparison before this row ended, and has no figures.

| | Send | Read | Copy in parts | Copy whole |
|---|---|---|---|---|
| Old | 531; 533 | 294; 288 | 477; 423 | 623; 529 |
| MinIO after it | 444; 419 | 418; 317 | 436; 383 | 614; 569 |
| New | 500; 495; 408 | 248; 276; 203 | 469; 470; 367 | 603; 628; 500 |
| MinIO after it | 468; 453; 377 | 420; 393; 355 | 469; 428; 391 | 620; 629; 603 |

The goal was to send and copy in parts as fast as MinIO. By the medians, both take about 1.1 times as long.
