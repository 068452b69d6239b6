# A restore that revived settings

**Found by** testers, which were models, on real processes.

| Script | How it showed | Cause |
|---|---|---|
| `vault/11` | A revived bucket got back the removed rule that had emptied it | Its creation by a restore forgot the removals under its name |
| `vault/14` | A comparison gave a private bucket an earlier bucket's policy | The same, and a comparison imported every bucket's settings |
| `leads/13` | After a switch, a comparison revived a policy, a rule and a bucket | A standby is not told what was removed before it followed |

**The fix.** From format 6, a restore forgets only that the bucket was deleted, and counts its policy and lifecycle rules as removed. Without `--teams`, it imports settings only into the buckets that its snapshot has filled.
Even with it, a bucket that another snapshot has filled gets no settings, and in another cluster no key gets a right to it. A site that has been a standby knows that it may have missed removals, and refuses.

**Cost.** A revived bucket's lifecycle rules must be set again. After a switch, `baton import` and `--teams` refuse to add a bucket, setting or key, unless a restore has created its bucket there. Carrying the removals to the standby would end that.

**Turned down.** Putting each bucket's date into exports. The exports that exist have none, so these rules would be needed all the same.

**Left.** Removals that a restore has made a cluster forget in format 5 stay forgotten.

**Tests.** `TestARestoreGivesNoBucketARemovedSettingOrAnothers` and `TestAFormerStandbyDoesNotKnowWhatItsSourceHadRemoved`.
