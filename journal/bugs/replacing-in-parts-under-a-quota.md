# C19: replacing a file in parts needs room for both

**Found by** a tester (a model). The manual said that replacements which are no larger always work, and then that replacing in parts needs room for both.

**Why both cannot hold.** The old file must stay readable until the Complete, and each part must be stored when it is acknowledged. So a full bucket that accepts the parts holds more than its quota. A team could do that for every file, never complete, and keep twice its quota. To refuse the parts breaks the first sentence, and to accept them breaks the limit of 1%.

**Fix.** The limit stays, and the manual says which replacements a quota never refuses.
