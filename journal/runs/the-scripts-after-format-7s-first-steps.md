# The scripts of known bugs, after the first steps of format 7

All 306 scripts ran once on 9de0f11b, six at a time, on a 32-vCPU VM whose load average was 30 to 225. **287 passed, 9 showed their bug, and 10 gave no result.** Fifteen ran again on 384bef3c.

| Scripts | On 9de0f11b | Afterwards |
|---|---|---|
| `overlap/02`, `reports/01`, `02`, `05`, `06` and `12`, `teams/03` | They show their bugs, as at a6fdd5b9 | Not worked on yet |
| `teams/05` | It shows its bug, whose fix came later | It passes |
| `stress/07` | 2 of 40,095 saves got 503, over 16 pauses | It had passed with 45,742 saves just after [the line was bounded](../decisions/a-bound-on-a-keys-line.md). The known issue stays. |
| `gateway/03`, `06` and `10` | No result: their relay sees no shared connection | They pass with [an adapted relay](../patches/relay-on-shared-connections.patch), which [a second reader](a-second-reading-of-changed-tests.md) checked |
| `gateway/07`, `leads/05`, `sequences/06` and `10` | They pass, but mostly without their fault | They pass with that relay |
| `restore/03`, `06` and `07`, `upgrade/06`, `07` and `08` | No result: they roll out from 0.4.0 | They pass with a6fdd5b9 as the old program. Their bugs were 0.4.0's, so that shows less. |
| `upgrade/02` | No result, for the same reason | No result from a6fdd5b9 either |
