# Two promises, on their own terms

**The questions.** [The last check](the-last-check-of-format-5.md#promises-that-are-weaker-than-at-0db1ea2) called two promises weaker than at `0db1ea2`, and had measured neither.

1. On twelve machines with capped disks, at 70% of capacity, does a move beside a failing server still fail no call, with a p99.9 under 200 ms and no wait of 1 s? One machine cannot say, since its cores run out before its disks do.
2. Does a flood harm other buckets more than it did?
