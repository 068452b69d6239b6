# False alarms of lost and unreachable files (K13)

**Found by** a tester (a model). A zone's return started two audits, because "a file may be lost". Under one fault, `audit` called a file with eight shards unreachable.

**Cause.** Returning servers show the shards of files that were deleted meanwhile. A holder listed its own shard of those as owed, and later took it for a damaged one that nobody could supply. And a member looked for a piece only under the asker's epoch, which changes often during a repair.

**Fix.** An owed piece calls for an audit only if a record names its blob. A member says that it has a piece under any epoch.

**Test.** `TestShardsThatAreLeftOfABlobCallForAnAuditOnlyIfARecordNamesIt`, `TestACensusUnderAnOldEpochFindsThePiecesThatAreThere`.
