# Breaks that nobody saw

**Found by** testers, which are models, on real processes.

| How it showed | Cause |
|---|---|
| After a salvage of blobs alone, `prune` removed the last copies, and a standby kept a lag of 1 s with files lost | Only routes counted for a break |
| A rollback that undid no change of the config was no break for a backup | It went by the config's hashes alone |
| A rollback between two shards of a first backup was none either | Each shard compared only with the base and its own start |

**Fix.** `Config.BreakAfter` serves standbys and backups, and covers groups from format 6 on. The upgrade counts an earlier salvage of groups as a doubt. A run marks the config at its plan and at each shard's end, and compares with the plan and with each shard of its base. `prune` also holds a snapshot that spans a break.

**Cost.** A change of the config for each plan and shard. After a power cut, `prune` needs `--accept-loss` once.

**Tests.** `TestASalvageOfGroupsAloneIsABreak`, and `backup/history_test.go`.
