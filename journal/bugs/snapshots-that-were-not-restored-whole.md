# Snapshots that were not restored whole

**Found by** testers, which were models, on real processes.

| Script | How it showed, and why | Fix | Test |
|---|---|---|---|
| `leads/08` | A snapshot had a history that its key never had. A version changed between the listing and its GET, and kept its place | List the key again. After five tries it is named | `TestABackupListsAKeyAgainIfItsHistoryHasChanged` |
| `vault/10` | A comparison passed files that had gone back. It went by bytes and whole seconds | Entries keep the exact date of the last change | `TestAComparisonNamesEveryFileThatHasGoneBack` |
| `trails/03` | A comparison counted older versions without a look, and passed any key that the snapshot has as deleted | Name each missing version, and each lost delete | `TestAComparisonNamesEachVersionAndDeleteThatHasGone` |
| `users/06`, `trails/04` | `--only` dropped entries that it did not understand, those of other buckets, and whole buckets' failures | Refuse or name each | `TestARestoreUsesEveryEntryOfAListOrFails`, `TestSelections` |
| `vault/04` | Another run's damaged export kept all teams out | Name it, and do without it | `TestTheTeamsAreRestoredThoughAnotherRunsExportIsDamaged` |
| `vault/05` | Headers as a GET shows them passed the limits | Count metadata the same both times, and drop the default type if it does not fit | `TestTheHeadersThatAReadShowsCanBeWrittenAgain` |
| `vault/08` | A lost file came back without its checksum, since it took a HEAD's headers | Add the entry's | `TestALostFileIsRestoredWithItsChecksum` |
| `keys/08` | A policy that was not UTF-8 grew in the export, and stopped every import | Refuse such a policy. An import names it, and goes on | `TestAPolicyThatIsNotUTF8IsRefusedAndStopsNoImport` |
| `leads/06` | A run beside `--again` became the next base, with the damaged chunks | Note those chunks in the vault | `TestNoRunReusesWhatAnOverlappingOneHasCopiedAgain` |

**Cost.** A comparison names expired versions too, as it does deleted files. Each run lists one more folder, whose notes are never pruned. A key whose current version is removed during each of five tries keeps its earlier entry, and fails the run.

**Left.** An entry that 0.5.0 has written has no exact date. Against that, a comparison misses older bytes of the same second if the file was copied as soon as it was saved. It also misses a lost change of tags, or of headers within that second.
