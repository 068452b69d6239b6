# A journal of records that was cut short (K71)

**Found by** a tester (a model), who truncated `journal-*.seg` under a running server. It stayed ready, acknowledged 70 more writes, and set its whole store aside at the next start.

**Cause.** The record store appended at the offset that it remembered, and never looked at a file's size or name.

**Fix.** The open segment is checked before and after every group of writes, so none is acknowledged into a file that is cut, removed or unmounted. Every 2 s a probe checks the other segments and the index's tables. The server exits, and the next start judges the store: one that was only unmounted is whole.

**Cost.** Six `stat` calls for each group commit.

**Tests.** `TestAStoreStopsOnceItsFilesAreCutShortOrRemoved`, `TestAStoreStopsOnceItsIndexLosesATable`.
