# What format 6's fixes cost together

`12b2ab5b` and `3494b737` ran in turns, three times each, on a 32-vCPU AMD EPYC VM that ran nothing else. Its host had other tenants: the vCPUs waited for 3 to 239 s in a run of 70 s. Nothing was tuned.

    BATON_CACHE=64MiB ./baton demo --gateways 2 --servers 12 --keys 1 --size 300KB --tail 1 --puts 0.22 --rate 3000 --set grace=2s --set code-after=5s --fault pause
    cmd/baton-lab/cpu-cost mix ./baton --seconds 10

| Each run | `12b2ab5b` | `3494b737` |
|---|---|---|
| The main job's p99.9 around the move, ms | 455, 158, 112 | 394, 80, 183 |
| Its longest wait, ms | 648, 449, 206 | 586, 172, 326 |
| Its failed calls and retries | 0 | 0 |
| Its servers' CPU for each call, µs | 4,623, 4,832, 4,110 | 5,094, 4,455, 4,532 |
| Its gateways' CPU for each call, µs | 621, 698, 579 | 776, 664, 679 |
| Servers' CPU for each call, flat out, µs | 1,414, 1,782, 1,424 | 1,919, 1,486, 1,461 |

Each median of `3494b737` lies within the range of `12b2ab5b`, so these runs show no cost. They could hide one of a tenth. No bucket had versions or a quota.
