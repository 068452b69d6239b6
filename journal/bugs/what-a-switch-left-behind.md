# What a switch left behind

**Found by** testers, which are models, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a switch, a repeated restore revived files or left old versions current, and a former primary could never drop the bucket | A restore's mark was not carried | It is, and workers pass it | `TestARestoresMarkIsCarried` |
| `rejoin` named no delete in a deleted bucket, or by a null marker | The feed had no name for the bucket, and `null` was taken for an id | It lists such buckets at the promoted site, and compares kinds | `TestTheWayBackKeepsEachKindOfStrandedChange` |
| `rejoin` saved no file whose bytes the promoted site had lost | Such a file looks whole | It audits a site that has had a loss, and does without lost checkpoints | `TestTheWayBackSavesBytesThatThePromotedSiteHasLost` |
| A repeated switch told of lost writes | It compared keys that clients had since changed | A drained partition has nothing stranded | `TestADrainedPartitionHasNothingStranded` |
| A paused worker deleted a later bucket of the name | DeleteBucket went by the name | It names the id | `TestAWorkerDeletesOnlyTheBucketThatItMeans` |
| A killed worker's upload used up a quota | Only its own call aborted it | The next copy of the key does | `TestAFileOfPartsOutlastsABrokenDownloadAndAWindow` |
| A plain standby stored encrypted files in the clear | Nothing compared the sites | Pairing and `switch` refuse. A pair that exists keeps copying | `TestAnEncryptedSourceGetsNoPlainStandby` |
| `resolved` covered versions that a worker had cleared to fill a hole | It never went back | It is withdrawn and saved first | `TestAKeyThatIsClearedWithdrawsTheResolvedTime` |

**Turned down.** Skipping, in any `rejoin`, the records dated before the resolved time. A reserved write can be dated long before it is acknowledged, and would be destroyed.

**Cost.** A listing of uploads for each file of parts, and for each debt that is inherited or retried. An audit in a `rejoin` to a site that has had a loss.
