# Whose files are these? Two guesses that reviews found

The new backup and the new mirror were each read, and tried on real stores, by a developer (a model) who had not written them. Both reviews found the same kind of fault: a command met files that it had not put there, and guessed where they came from.

| Command | The guess | What happened |
|---|---|---|
| `backup restore` | A file that differs from the snapshot's, and is newer, is a user's save | An operator restored half of a ruined snapshot, and then the sound one. The second restore exited 0, with 55 of the ruined files in place. |
| `mirror --delete` | A copy that the state calls the mirror's own came from this source | With one state, and two old stores that have a bucket of one name, the second store's run deleted the first one's copies. |

The first answer to each was a line in the manual, and for the restore a count of the files that differ. Neither is a fix.
To fail a restore whenever a file differs was considered. It would fail every restore that lets the teams in early, and would still miss the files that only the first snapshot has.

Both now record the fact.

- A bucket keeps the name of the snapshot whose restore created it, as one more field of its options. A restore of another snapshot stops there. The exception is a snapshot of this very cluster, on a bucket whose restore has ended: that is how an operator compares after a rollback.
- The mirror's state names each copy's source, and a run from another source does not own that copy. The first fix refused the whole bucket instead. Two tests on real clusters showed that to be too much: a store that is reached through another proxy could then not even add files.

**Cost.** Up to 80 bytes of config for each restored bucket. The mirror knows a source by its access key and first endpoint, so after either has changed, a run keeps the earlier copies and names those that differ.
Two snapshots of one name in different vaults are not told apart.

**Tests.** `TestARestoreTakesNoFileOfAnotherSnapshotForAUsers`, `TestABackupKeepsAllThatWasLostWhenEveryDiskWentBack` and `TestOneSourceDeletesNoCopyOfAnothersFile`.
