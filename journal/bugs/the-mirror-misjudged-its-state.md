# The mirror misjudged what its state proves

**Found by** testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An app's save was deleted | The mirror owned any file that equalled what it had meant to send | It owns only the version in the answer to its write | `TestAnAppsSaveOfWhatTheMirrorMeantToSendStays` |
| Deleted files came back after a switch of sites | The state is kept by cluster, so it was empty there | Refuse it at another cluster that has buckets | `TestAStateIsRefusedAtAnotherClusterThatHasBuckets` |
| Deleted files came back after a power cut | Pebble lost its marker, and began a new database | Sync the new marker first, and refuse tables with none | `TestAStateThatHasLostItsMarkerIsNotTakenForANewOne` |
| A full disk hung the run | Pebble repeats a failed flush for ever | End the process, and name the directory | `TestAFailedFlushEndsTheMirrorAndNamesItsState` |

**Cost.** If the source changes a file whose copy's answer was lost, the mirror names it as kept. A test had required the old guess. It now loses the reading back, and not the answer.

**Open.** A run is cut short between a new file's write and its note, and an app deletes the file. The next run brings it back.
Refusing every file that may have been sent would keep any killed run from resuming without `--accept-loss`, which risks more. Baton must show whether the write took effect.
