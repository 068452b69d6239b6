# A resumed download: spliced, cut off, and open to a revoked key

**Found by** testers (models), and by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A download ended well, with bytes of two saves that were made to share an MD5. | The rest was named by its ETag alone. | The client compares the rest's version. If the file has been replaced, it asks for the version by its id. |
| With a ticket, a gateway's key read a file's tags, later ones too. It fetched the bytes for a week after the client's key was revoked, or the policy removed. | A ticket granted the right to read the bucket. | The request is judged as its holder's would be now, and its answer has no tags or metadata. |
| The second round of a rotation cut off a download. | The first ticket was the only one, and its secret had been retired. | Each resumed answer has a ticket that is sealed afresh, and that ends when the first does. |

**Cost.** Without versions, a download no longer goes on from a later save of the same bytes. Nor does one whose key has expired meanwhile.

**Test.** `TestADownloadSplicesNoTwoSavesThatShareAnETag`, `TestATicketShowsNoTagsOrMetadata`, `TestATicketEndsWithItsHoldersRight`, `TestADownloadPassesThroughTheStagesOfARotation`.

## What that broke

**Found by** a tester (a model). No release had the first two.

| How it showed | Cause | Fix |
|---|---|---|
| A download of a null version broke off, after a save had come and been removed. | The id `null` names no save, and `X-Baton-Version` changes when a version is current again. | Such an answer also has the version's first, in `Baton-First-Version`. |
| So did that of a public file that was saved again. | A stranger may name no version. | A stranger's ticket may. Its ETag still bounds it. |
| So did that of a null version that was kept beneath a save. | The client never asked for `null`. | It does, and compares the save. |

**Left.** A key that has a file only because it is public still cannot name its version.

**Test.** `TestADownloadOfANullVersionGoesOnWhileThatIsKept`, `TestAStrangersTicketReachesItsOwnVersionAndNoOther`.
