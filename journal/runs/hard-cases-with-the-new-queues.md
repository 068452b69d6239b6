# Four hard cases, with all the new queues in place

The queues' parts were measured one by one, while others were changing. This is their sum, 9e310295, against 2d3c90d5 from before them.
The two took turns, three times, on a quiet 32-vCPU AMD EPYC VM. The four scripts of `shared/limits` ran side by side, on eight cores each. They check only statuses.

| Script | Before | After | Goal |
|---|---|---|---|
| `1-starved`: calls that failed, % | 3.2; 7.8; 0 | 0; 0; 0 | none: met |
| `2-recovery`: seconds until waits were normal | 1; 4; 6 | 5; 4; 3 | 5 |
| `3-deletes`: keys a second | 1,995; 1,134; 1,040 | 1,639; 1,370; 1,611 | ten times: missed |
| The others' p99 beside them, times calm | 17; 24; 23 | 19; 23; 25 | 2: missed |
| `3-hot-bucket`: its calls that failed, % | 2.0; 10.2; 3.3 | **9.8; 9.3; 10.8** | none: missed |
| Its p99, ms | 390; 1,490; 1,231 | **2,423; 3,536; 3,388** | |

**A hot bucket is worse off,** though its route now splits in one step, and its test in fake time passes. The surge rule gives such a bucket only spare cores, and the door refuses later than it did. Either could be the cause, and neither was isolated.
DeleteObjects still takes a round for each key, so turns alone change nothing there.

## CPU on one machine

`baton-lab fleet local ./baton --cores 0-7 --load-cores 8-11 --rate 1300`, in turns on another such VM. The host held up the first and third runs of a6fdd5b9, so their waits say nothing.

| | a6fdd5b9 | 9e310295 |
|---|---|---|
| Servers, µs for each call | 4,665; 4,490; 4,568 | 3,738; 3,652; 3,634 |
| The gateway | 488; 512; 503 | 592; 586; 588 |
| p99.9, ms | 386; 111; 277 | 78; 101; 142 |

Together that is 0.84, against a goal of 0.5. [Format 7's first steps](format-7s-first-steps-on-one-machine.md) had 0.79 on another VM, so what the stores have gained since does not show here.
