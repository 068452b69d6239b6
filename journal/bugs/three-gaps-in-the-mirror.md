# Three gaps in the mirror

**Found by** a model, in a review of the earlier fixes.

| How it showed | Cause | Fix |
|---|---|---|
| A run brought deleted files back at a promoted site that had no bucket left | A state may go on to an empty cluster, and the other site looked like a new one | ListBuckets names the other site, and a state that has met that is refused |
| Files of a versioned SeaweedFS bucket were left out, with exit 0 | Only a listing of versions has them, and its refusal was passed over | Such a run fails if the store calls itself SeaweedFS |
| `--lost` wrote a file again without its checksum | It sent only the vault's checksum | It sends the lost file's own, which also checks the vault's bytes |

**Cost.** One more HEAD for each lost file. A key that may not list versions at SeaweedFS needs that right, or `--accept-loss`. A proxy that replaces the `Server` header hides that store.

**Left open.** Other stores do not list tags, so finding a change of tags alone takes a call for every file in every run, also in the one for which the writers are stopped.

**Test.** `TestAStateIsRefusedAtTheOtherSiteThoughThatHasNoBucket`, `TestASeaweedBucketWhoseVersionsCannotBeListedFailsTheRun`, `TestALostFileKeepsItsChecksum`.
