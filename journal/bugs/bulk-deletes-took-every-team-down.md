# One team's DeleteObjects took every team down

**Found by** a tester (a model).

**How it showed.** One team sent 100 DeleteObjects of 1,000 keys at once, to three servers and a gateway on four cores. Other teams' calls waited for tens of seconds and failed, and healthy servers were found down. The deletes themselves got 503 "held up" for as long as they were retried.

**Cause.** Admission counts a DeleteObjects as one small write, but each ran 128 queries at once, and went on after its client had left. Those filled the peers' queues, where buckets take no turns.
And a late look needs an owner to say that its key is unchanged. Keys shared their change times by hash, so one of any thousand nearly always seemed to have changed.

**Fix.** All calls share two pools of keys in flight, one for looks and reservations and one for deletes, and a bucket gets half of each ([load](../../docs/internals/load.md)). Every loop ends with its request.
An owner keeps change times in sets of 16, each with a tag of its key. Another key's write now hides a key's age only once the whole set has been replaced.

**Cost.** A server deletes at most 128 keys of a bucket at once for such calls. A gateway's call that gets no turn to reserve within 1 s stays with one server. The change times take 1.6 MiB instead of 1.

**Left open.** A call that has queued for over 1 s is still refused if one of its routes has changed hands or been renewed meanwhile, or after some 50,000 other writes at an owner. With retries, all 100 calls succeeded in 44 s. While other work overloaded the machine, only 65 and 85 did within a minute, and none at the worst of that load.

**Then.** A key with no record, or with one from before its route's floor, needs no change time: it is as old as that floor. So only files of the last hour or two are still refused after 50,000 other writes. `TestAKeyFromBeforeTheFloorKeepsItsAgeHoweverManyOthersChange`

**Test.** `TestABucketsBulkDeletesShareAPool`, `TestBulkLooksAndReservationsShareAPool`, `TestAFanOutEndsWithItsRequestOrItsFirstFailure`, `TestAThousandKeysKeepTheirAgeWhileManyOthersChange`, `TestAChangeTimeIsNeverTooOld`, `TestAnUploadThatWasHeldUpIsNotRefusedForTheSaveOfAnotherKey`.
