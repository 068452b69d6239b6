# A server counted the routes of only 1,024 buckets

**Found by** a developer (a model), by reading.

**How it showed.** The manual said that a quota goes by a guess if a route has under 1/1,024 of its bucket's keys. No route is narrower than 1/256, so that could not happen. But a store gave no [count by routes](counting-a-split-bucket.md) for its 1,025th split bucket, whose quota would then go by the same guess.

**Cause.** A fixed bound on the memory for those counts.

**Fix.** A store counts every split bucket that it holds records of. A slice is now as wide as the narrowest route.

**Cost.** 6 KB for each such bucket, with no other bound. It was 24 KB.

**Test.** `TestEveryRouteOfEveryBucketHasACount`
