# Events that never came

**Found by** testers, which are models, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| No files followed `Baton:Resync` | The cache of recent events dropped them | A listing passes it | `TestAResyncRepeatsFilesThatHaveJustBeenPosted` |
| A deleted bucket's deletes were missed in silence | No route was left to resync | Each deleted bucket gets `Baton:Resync` | `TestADeletedBucketsLastChangesKeepItsNameAndComeBeforeItsSuccessors` |
| An abandoned PUT hid a delete | An absence with a ballot passed for a record | The origin decides | `TestAForgottenDeleteHasASequencerAfterAnAbandonedWrite` |
| AWS's parser refused every event | Five fields were missing | They have fixed values | `TestAnEventHasS3sForm` |

**Cost.** About 230 bytes for each event, and a `Baton:Resync` that may be needless.
