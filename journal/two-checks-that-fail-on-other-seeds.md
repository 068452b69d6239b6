# Two checks that fail on other seeds

Both are deterministic, and pass on the seeds that CI runs. A change to the product can reshuffle either into a failure. Neither was changed.

**`TestFullDisks`** failed seed 34 at 54aec03f, and seed 613. At 985dd34c it failed 1 seed of some 1,500. In seed 34, one owner was so full that two write-backs used up what it lends to reads. A second owner's disk was slow, and a renewal came. A read of a file that only the third owner had then took over the drill's 5 s. That is two faults, and the guarantees name it: a second fault refuses the files that a full server has missed. The drill asks for more than that, and nearly always gets it. The other two seeds were not traced.

**`TestConditionalWritersTakeTurnsOnSlowDisks`** failed on 1 of 24 shifts. With syncs of up to 900 ms, 12 of 210 tries failed, where it allows one in 20. Why each of them failed was not traced.
