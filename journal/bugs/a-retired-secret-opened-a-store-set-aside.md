# A retired secret opened a store that was set aside

After a whole rotation, a tester, a model, read names and small files from `store.damaged` with the old secret alone (`disks/02`).

**Cause.** The file `key` moves aside with its store, and no start looked at it again.

**Fix.** Each start wraps those keys afresh too, at the cost of a few syncs. If that fails, the server logs it and starts.

**Test.** `TestARetiredSecretNoLongerOpensAStoreThatWasSetAside`.
