# K27, K28 and K45: stalls under overload (open)

**Found by** the developers (models), in runs on overloaded machines.

**How it showed.** [2.4% of calls failed](splitting-by-strain.md) while buckets split under sudden load (K27). A refill of shards under load took minutes (K28).
Coding [stalled for 110 s](reading-coded-blobs.md) in one soak, and [a backlog did not end](runs-of-the-checks.md) in 280 s (K45).

**Cause.** That of K45 is not known. No run gave a wrong answer.

**Fix.** None was tried.

**Test.** None.
