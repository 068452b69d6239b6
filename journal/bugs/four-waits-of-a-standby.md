# Four waits and refusals of a standby that stay (open)

Developers (models) found each of these. A later one worked through the fixes below on paper, and built none. Each bug refuses or delays, and each short fix would risk a wrong answer.

| Bug | The short fix | Why not | Test, expected to fail |
|---|---|---|---|
| A former standby refuses to import a key from its source's export | Put each bucket's identity in the export, so that a key gets only the bucket that it was given | The source may have revoked the key after the export, and died before the standby heard. The export and the standby's config are then the same as if the key had only been lost. Exports of a cluster and of its restored copy would also differ, and 0.5.0 would refuse the file. | `TestAFormerStandbyImportsAKeyThatItsSourceHadLost` |
| A comparison does not end while a server of the standby is down | List once the new window has settled, and not once it is the floor | A paused worker's write may be on the dead server alone. Until the floor has passed it, it can surface behind the listing, with no hint left to mend it. The files are copied meanwhile, and only the lag waits. | `TestAComparisonEndsWhileAServerOfTheStandbyIsDown` |
| A route with gaps in its feed stays behind during a loan | Resync it under its old floor | The lost lines may name writes that only the absent owner has. Their hints must stay open until a floor passes them, and a loan has no new floor. | `TestARouteWithGapsIsResolvedDuringALoan` |
| A version that was removed just before a power cut needs `accept` | Take a head with a later `Cut` as proof of the removal | `Cut` does not say which version went, so a lost one beside a removed one would lose its last copy. It needs a lasting list of removed ids in each head. | `TestAVersionThatWasRemovedJustBeforeAPowerCutNeedsNoAccept` |
