# A standby after a break

**Found by** testers, which are models, on real processes.

| How it showed | Cause |
|---|---|
| Kept files were deleted after 16,384 changes of the config, with no `accept`. A rollback while no worker ran was followed. | A point that the source could no longer check counted as intact, and copies ignored the break that the standby had recorded |
| Deleted files and versions came back | A key with no version took any record |
| A lifecycle rule expired stale files at the primary, and the standby deleted the fresh ones | Newer records flowed during a break |
| One new bucket stopped an eighth of all copying | Debts that could not be paid filled the partition |
| `kept` named neither lost bytes nor lost buckets, which `accept` then destroyed | `JudgeCopy` ignored `source.Lost`, and `Gone` was only emptied |
| After a power cut no revocation or bucket arrived | A doubt was a break, and a break stopped all teams |
| A key that an import brought back never reached the standby | An absence was recorded as a revocation |

**Fix.** Rule S4 has one gate before every write. Format 6 tells a doubt from a loss (`Site.LostAt`), and a comparison of all keys settles a doubt. Teams are carried whenever the source's config continues the standby's point. `switch` names keys that only the standby has revoked, which covers those of 0.5.0.

**Turned down.** Closing the gate during a doubt: the source forgets its tombstones while the listing runs, so each held delete would pass for a loss. Testing dates against `resolved` with no slack during a doubt: writes in flight at the power cut would pass for revived files.

**Cost.** During a break, overwrites and deletes wait for `accept`. Workers that were stopped for 16,384 changes need one too. A doubt still needs an operator if the source has forgotten a tombstone that the standby never got, or if over 1,000 keys of a partition lose versions during the listing.

**The first fix lost data.** A tester put the primary's servers back to snapshots, saved each key again and removed its oldest version. The doubt ended, and the standby deleted its only copies of the lost versions. Any later removal in a key had passed as the reason for all that it lacked, and equal heads were believed. Now a doubt compares every version, and any missing one makes it a break, except a replaced null version. That costs a read of both histories and a write for each versioned key, and an `accept` if a version is removed on purpose around the power cut. `History.Gone` was tried as evidence, but no longer named the version when the worker read the head.

**Tests.** `sim/standbybreak_test.go` and `standby/doubt_test.go`, with six mutants.
