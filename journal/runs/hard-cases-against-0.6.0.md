# The hard cases against 0.6.0, on a quiet machine

Pushes, shared rounds, the door's last rules and the new pacing of repair were each measured on a crowded machine. This is their sum.

**Failures have mostly turned into waits. Only `1-starved` and `3-large-files` pass.** Three things are worse than in 0.6.0, and none had been traced. [The first two have been since](../decisions/pushes-under-overload.md).

- At twice its capacity, a cluster serves 71 to 88% of that capacity, where it served all of it.
- After a zone's pause, waits are normal again after 7 to 13 s, where they were after 6 at most.
- In the one run that got so far, a server that had been away for long was not complete after 54 s, where it was after 23 and 30. [Later runs](a-server-that-was-away.md) saw that only under overload.

## The method

Each set ran on its own idle AMD EPYC VM of 32 vCPUs and 128 GiB. "Old" is a6fdd5b9. Old and new took turns, three times, and cells give the runs in order.
The scripts of a set, from `shared/limits`, ran side by side on eight vCPUs each, with data in memory unless stated. They check only statuses. `baton-lab` and `baton demo` check every answer.

    BATON=./baton PORT=31000 taskset -c 0-7 shared/limits/SCRIPT.py

| Set | New | What ran |
|---|---|---|
| 1 | 77aaa0b4 | `2-recovery`; `STEPS=70,90,125,200 2-goodput`; `taskset -c 17-31 baton-lab starve --core 16` |
| 2 | 8a33fa70 | `baton-lab fleet local ./baton --cores 0-7 --load-cores 8-11 --rate 1300`, on the disk; `3-hot-bucket`; `3-deletes` |
| 3 | 86e29675 | `3-hot-key`, on the disk; `FILES=120000 3-deletes`; `3-large-files`; `1-starved` |
| 4 | c024e7e7 | `4-shards`; `FILES=600000 3-big-bucket`; `SIZE=4096 STEPS=90,125,200 2-goodput`; `cpu-cost ROW --seconds 15`, on the disk; and once, both builds at once, `4-records` |
| 5 | c024e7e7 | `SIZES=1000000 4-records`; then [the manual's `baton demo`](../../docs/reference/performance.md#the-main-job), alone and only the new build |

**A script's load is a share of the capacity that it has just measured,** so the new build was often offered more. A star marks a run that read the capacity far too low, and had an easy load.
`2-cpu-at-70` did not run. `3-big-bucket` had 600,000 keys in place of 1.5 million.

## Overload

| Case | Old | New | Goal | Verdict |
|---|---|---|---|---|
| `1-starved`: failed, % | 0; 27; 36 | 0; 0; 0 | none | **The script passes** |
| Its p99.9, ms | 656; 2,620; 4,762 | 868; 2,368; 1,104 | 2 times calm | Unclear |
| The same when calm | 276; 4,494; 2,133 | 331; 2,440; 1,751 | | |
| A starved gateway: calls that failed | 8,361; 8,292; 8,411 | 7; 0; 0 | | The seven were PUTs whose connections were reset |
| Normal after, s. Its backlog needs 18. | never | 28; 24; 33 | 28 | Met in two of three |
| Its longest wait, s | 57; 56; 58 | 13; 15; 13 | | |
| `2-goodput`, 300 KB, at 90%: failed, % | 0; 0; 0 | 2.1; 0; 0 | none | Missed once |
| Its p99.9, ms | 125; 253; 426 | 426; 385; 479 | 2 times that at 70% | Missed |
| The same at 70% | 99; 100; 49 | 164; 130; 158 | | |
| At 125%: % of capacity served | 125\*; 86; 89 | 97; 92; 101 | 95 | Met in two of three |
| Its p99, ms | 468\*; 2,292; 806 | 306; 315; 462 | 500 | Met |
| At 200%: % of capacity served | 141\*; 100; 103 | **77; 88; 71** | 95 | **The script fails** in two of three |
| Calls served a second | 2,178; 2,143; 2,143 | 1,914; 2,167; 1,759 | | |
| Its p99, ms | 748\*; 968; 831 | 446; 367; 828 | 500 | Met in two of three |
| PUTs/GETs refused, % | 38/28; 69/44; 65/44 | 62/62; 57/57; 63/65 | alike | Met. The old build's rate owes something to that shift. |
| `2-goodput`, 4 KiB, at 90%: failed, % | 0; 0; 0 | 0; 0; 0 | none | Met |
| At 125%: % served | 87; 99; 80 | 111; 114; 121 | 95 | Met |
| At 200%: % served | 106; 87; 69 | 102; 94; 88 | 95 | Met once |
| Its p99, s | 2.7; 3.4; 7.5 | 3.2; 2.9; 2.7 | 0.5 | **The script fails.** Most failures are calls that found the load's own 8,000 in flight. |
| `2-recovery`: normal after a burst, s | 1\*; 1; 1 | 1; 2; 1 | 5 | Met |
| Normal after a zone's pause, s | 0\*; 6; 6 | **13; 7; 11** | 5 | **The script fails** |
| Failed in the 20 s after it, % | 0\*; 8.6; 3.0 | 0.1; 0; 0 | none | Met in two of three, at 80% of capacity |
| The p99 then, ms | 169\*; 3,281; 2,054 | 2,531; 936; 1,676 | | |
| Calls offered a second | 1,085\*; 1,610; 1,549 | 1,978; 1,730; 2,013 | | |

## One busy key, bucket or team

| Case | Old | New | Goal | Verdict |
|---|---|---|---|---|
| `3-hot-key`: versioned saves a second | 270; 252; 277 | 1,019; 1,002; 1,058 | 2,000 | Missed |
| % of that served at twice the load | 5; 18; 2 | 58; 58; 61 | 95 | **The script fails** |
| The others' p99, ms; 20 to 27 when calm | 2,038; 199; 725 | 577; 331; 259 | 2 times | Missed |
| `3-hot-bucket`: its calls that failed, % | 0\*; 14.1; 8.8 | 0.1; 0.3; 4.1 | none | **The script fails** |
| Its p99, ms | 271\*; 1,891; 1,010 | 1,941; 2,430; 734 | | |
| `3-deletes`, which stops at 2,000: keys a second | 1,345; 1,999; 1,731 | 1,998; 1,993; 2,000 | | **The script fails** |
| The others' p99, ms | 386; 293; 340 | 526; 363; 295 | 2 times calm | Missed |
| The same when calm | 74; 14; 16 | 37; 67; 42 | | |
| With 120,000 files: keys a second | 1,393; 1,520; 1,755 | 2,300; 3,080; 2,733 | ten times | Missed |
| The others' p99, ms | 1,297; 328; 294 | 675; 369; 668 | 2 times calm | Missed |
| The same when calm | 12; 23; 15 | 76; 46; 64 | | |
| `3-large-files`: the p99 of 300 KB beside them, ms | 708; 578; 480 | 85; 84; 79 | | **The script passes** |
| Beside as many clients of 300 KB | 87; 69; 63 | 75; 81; 68 | | |
| Alone | 9; 8; 8 | 9; 11; 11 | 2 times this | Missed |
| The large files' MB/s | 185; 369; 445 | 126; 210; 243 | | |
| `3-big-bucket`: writes' p99 beside 16 listers, ms; 4 to 6 alone | 930; 994; 737 | 62; 462; 146 | 2 times | **The script fails** |
| After the split into 64 routes | 373; 305; 236 | 66; 31; 48 | | |

The others' calm p99 in `3-deletes` is two to six times the old one in five pairs of six. The load was up to half as high again, but in one pair it was equal. That, and no shorter wait, is why the script's ratio has fallen.

## CPU

| | Old | New | Goal |
|---|---|---|---|
| `fleet local` at 1,300 calls a second: servers, µs for each | 4,470; 4,400; 4,285 | 3,609; 3,603; 3,385 | |
| The gateway | 506; 512; 503 | 661; 661; 614 | Together 0.5: **missed, at 0.87** |
| Median, ms | 6.5; 5.5; 4.9 | 4.2; 3.8; 3.4 | |
| p99.9, ms. No call failed. | 88; 110; 126 | 115; 70; 71 | |
| `cpu-cost mix`, with no gateway, µs | 1,708; 1,888; 1,847 | 1,952; 1,805; 1,792 | No gain |
| `cpu-cost small` | 528; 562; 550 | 568; 554; 597 | No gain |
| `cpu-cost old` | 2,541; 3,271; 3,353 | 2,934; 2,959; 3,147 | Within the old range |
| `baton demo --fault pause`: p99.9, ms. No call failed. | | 60; 155; 153 | |
| Its longest wait, ms | | 159; 323; 290 | |

## Repair

| | Old | New | Verdict |
|---|---|---|---|
| `4-shards`: an emptied server when idle, MB/s | 137; 150; 131 | 126; 144; 132 | |
| At 70% of capacity | 42; 42; 42 | 48; 46; 44 | **The script fails:** it wants 208 |
| Clients' p99.9 meanwhile, ms | 149; 195; 173 | 99; 94; 179 | |
| A dead server at that load, MB/s | 53; 64; 68 | 65; 76; 66 | |
| Clients' p99.9 meanwhile, ms | 486; 332; 246 | 219; 125; 176 | |
| `4-records`: idle cores through a renewal | 0.22; 0.36 | 0.04; 0.02; 0.02 | |
| Records refilled a second, idle; under load (one run) | 43,000; 15,300 | 56,800; 39,900 | The script wants 27,800 |
| A server that was away is complete after, s | 30; 23 | **Not within 54,** in one run | **The script fails** |

`4-records` never ended with the new build. A limit of 540 s stopped the first run in the wait that follows the last row, so it is not known when that server would have been complete.
A limit of 420 s stopped three more before that row. Two of those, and the old build's second run, left out the emptied server. Give the script fifteen minutes.
