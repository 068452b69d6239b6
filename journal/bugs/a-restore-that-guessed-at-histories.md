# A restore that guessed at histories

**Found by** testers, which were models, on real processes: `vault/01`, `02`, `03`, `06`, `07`, `09`, `12`, `15`, `design/01` and `leads/09`.

| How it showed | Cause |
|---|---|
| Two restores at once left deleted files current | `If-None-Match: *` holds on any delete marker, so the slower one began a history again |
| A damaged old version left an older one current after `--accept-loss` | The restore stopped at the first failure of a key |
| An `--admin` key never finished | Only the root could add a marker |
| A key's only version became null | Versioning was enabled only for a key with several |
| A team's upload was hidden | The restore knew its own writes only by their ETags |
| `--only` made a key lose its older versions | It wrote the current one first |
| A suspension meanwhile left one version of each key | The writes took their window's mode |
| `--only` destroyed a sound null version | The same, in a bucket that was in use |
| A second snapshot exited 0 over the first one's files | The bucket's mark was only a name, and any snapshot of the same cluster passed for a later one |

**The fix** is the two rules in [the vault's page](../../docs/internals/vault.md#a-restore), and a guard that the coordinator asks under the write's own window (`access.Keeping`).
`--accept-loss` names and passes over a damaged version, and puts a delete marker in place of a current one. `--only` writes whole histories while the bucket is being restored.
A restore without losses ends only on a listing that shows every version. A comparison names the keys that lack versions or serve an outdated one, which finds most of what 0.5.0 has left.
It cannot tell a history that 0.5.0 wrote twice from a user's later saves.

**Cost.** Teams wait for a versioned bucket until it is whole. Each bucket is listed once more, and a HEAD for each version is saved. Versions can be restored only in format 6.

**Turned down.** Refusing every `--only` in a suspended bucket: most keys there have no older null version. Listing a key after each write: that is quadratic, and the answer has the id.

**Tests.** `TestRandomHistoriesSurviveRivalAndBrokenRestores`, `TestARestoreGivesEachKeyItsExactHistory`, `TestARestoreOfAFileDestroysNoOlderNullVersion` and `TestARestoreRefusesABucketThatAnotherSnapshotHasRevived`.
