# A rewind that undid too much, or too little

**Found by** testers, which were models, on real processes.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `versions/18` | A suspension meanwhile had it destroy null versions | It asked for the mode once | Each write has `x-baton-keep=all` |
| `versions/02` | It undid saves that were made while it ran | "Now" was when it reached a key's page, and its condition was an ETag | It skips what has changed since its start, by the cluster's clock, and writes on exactly the listed version |
| `versions/05` | It left damage from the second after `--to` | A null version had only a date in seconds | Listings give the exact date |
| `versions/15` | A file of parts lost its checksum | The upload named no algorithm | It names the version's |
| `sequences/09` | A dropped checksum counted as no change | Checksums were not compared | They are |
| `assumed/14` | It took its own write for a user's | A retry got 412 | After a 412 it looks whether the key is as it was |

**Cost.** A rewind needs format 6, and is no longer what any S3 client could do. Its start is one server's reading of the cluster's time, so a save within the clocks' error of that instant may count as either earlier or later.

**Test.** `TestARewindUndoesOnlyWhatCameBeforeIt`.
