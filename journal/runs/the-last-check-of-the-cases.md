# The last check: the scripts of known bugs, and ceph/s3-tests

A model that wrote none of the product ran all 306 scripts on two commits. Models wrote the scripts too. The 32-vCPU VM was shared, at a load average of up to 350.

**On 6070c00a, 290 scripts pass, 15 pass once adapted, and `stress/07` fails.** Six of those that pass needed another run. None showed lost data or a wrong answer.

| First run of each script | Pass | Show their bug | No result |
|---|---|---|---|
| 5ede2091, 11 or 12 at a time on 12 cores | 294 | 8 | 4 |
| 6070c00a, 20 at a time on 24 cores | 299 | 4 | 3 |

On 6070c00a, `stress/02`, `06`, `07`, `gateway/05` and `reports/05` ran apart. The data was on a tmpfs, where syncs cost nothing, except for the first 148 scripts on 5ede2091.

## Two regressions

- **`stress/07`: a busy versioned key refuses saves when an owner pauses.** It failed in 6 runs of 6 on 5ede2091. [One cause is fixed](../bugs/a-line-behind-stalled-riders.md). On 6070c00a it failed in 2 runs of 3, with 3 of 35,803 and 1 of 15,102 saves refused. a6fdd5b9 failed in 2 runs of 5.
- **`goclient/05`: a flood fails quiet buckets' reads on a starved machine.** They share the flood's access key. At a load average over 200, 4 to 60% of them failed in all five runs, on both commits. The errors were "the server has fallen silent", or `SlowDown` for the key's connections.
  With the same client and servers of a6fdd5b9, none failed in three runs at that load. On calmer cores none fails on either. The cause was not traced.

Both are in the known issues.

## The others that failed or gave no result

| Script | On | What happened | Afterwards |
|---|---|---|---|
| `bytes/04` | 6070c00a | On a tmpfs it did not end in 500 s. Ten of 11 further runs there did not end in 50 s. In the other, one GET lost its connection to a restarted server, and the audit found nothing lost. | On a disk it passes twice. a6fdd5b9 also stalls on a tmpfs, 4 times of 4, and passes on a disk. The stall was not traced. On a disk every GET succeeds during the fault, so the fault may not bite there. |
| `design/03` | Both | Copies were refused as held up | So on a6fdd5b9 under that load. It passes on calmer cores. |
| `disks/03` | Both | Its first DeleteObjects failed at once, after its connection had been idle for over two minutes | So on a6fdd5b9. It passes adapted, with a quicker fill. |
| `admitted/05` | Both | Out of time | Passes on calmer cores |
| `assumed/03` | 6070c00a | Too slow to reach its limit | Passes on calmer cores |
| `gateway/05`, `stress/02`, `stress/06` | 5ede2091 | 503 under load, and for `stress/02` also timeouts and ten 500s | Pass on both commits on calmer cores |
| `leads/26` | 5ede2091 | A DeleteObjects on full disks got no answer, so the script freed too little for its PUT | Passes on both commits |
| `reports/05` | 5ede2091 | Too few saves a second, twice | Passes on 6070c00a |
| `leads/05` | 5ede2091 | The shared disk was full | Passes on both commits |
| `upgrade/02` | 5ede2091 | It needs format 4 | Passes adapted |

## Adaptations

| Scripts | Change |
|---|---|
| `gateway/03`, `06`, `07`, `10`, `leads/05`, `sequences/06`, `10` | [A relay that sees shared connections](../patches/relay-on-shared-connections.patch) |
| `restore/03`, `06`, `07`, `upgrade/06`, `07`, `08` | The old program is a6fdd5b9. Their bugs were 0.4.0's, so they show less. |
| `upgrade/02` | It imports an object lock into a cluster at format 6. The import and the restore refuse it by name. Its control, at format 7, gets the lock. |
| `disks/03` | It connects anew after the fill. |

The last two are in [a patch](../patches/scripts-at-format-7.patch). Another model read it, and found that `upgrade/02` would have passed with the lock's default retention dropped. It now requires that too.
Two small fixes of the product followed. On the final code, `44d683e5`, only `upgrade/02` and the eight scripts of `disks` ran again, and they pass.

## ceph/s3-tests

They were set up [as before](../decisions/a-review-of-outcomes-and-turns.md#cephs3-tests). At a server of 5ede2091, **433 of 886 pass**, 95 skip themselves and 358 fail. Those that pass include all the 395 of 0.6.0, and all 39 of object lock.
The 433 also pass through a gateway, and on 6070c00a both ways. A first run of all 886 through a gateway was stopped at its time limit.
