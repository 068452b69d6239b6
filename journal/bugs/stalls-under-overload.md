# K27, K28 and K45: stalls under overload (open)

**Found by** the developers (models), in runs on overloaded machines.

**How it showed.** [2.4% of calls failed](../decisions/splitting-by-strain.md) while buckets split under sudden load (K27). A refill of shards under load took minutes (K28).
Coding [stalled for 110 s](../decisions/reading-coded-blobs.md) in one soak, and [a backlog did not end](../runs/runs-of-the-checks.md) in 280 s (K45).

**Cause.** None is proven for K28 or K45. No run gave a wrong answer. A reading of the code found no deadlock, and three limits that would each explain them:

- A busy server has only 2 MiB of background work under way, so its rate falls as calls slow down. A rebuilt shard counts K + 1 times its size, and a coded blob waits for the slowest of all its holders.
- Beside repair or a move, coding gets one blob at a time, with 100 ms between them.
- A group is not coded while its epoch is incomplete, or while any holder has been silent for a second. One failed shard costs it 4 s.

**Since then,** K45 has been [reproduced and fixed](../decisions/why-coding-stalled.md). K27 has been [reproduced](../decisions/splitting-by-strain.md#sudden-skew-on-one-machine), and is open.
