# Every verdict on a blob in one file

## The problem
`server/reclaim` had grown to 1,240 lines in eleven files. `verdict.go` claimed to have every decision that a blob is dead, but three more were in `examine.go`, and whether a dead blob may go was in `release.go`.
The package also kept its own list of silent servers, and its own way to call many servers at once, beside those of the census and of a writer that gives blobs up.

## What went
Behaviour was to stay as it was. The package now has 982 lines in seven files, and the product as a whole lost 217.

| Before | Now |
|---|---|
| A query, an outcome, a read and three maps for each page of notes | One `inquiry` for each note. `verdict.go` judges it, and says what becomes of the note. |
| Its own view of silent servers, and its own probes | `Peers.Silent` |
| Three loops that sent one message to each of many servers | `Peers.SendEach` |
| A table of the routes in each message, and a case for a window that opened while it was filled | Each question carries its route. That costs an owner one more admission for each. |
| The sweep synced notes and cursors in one write, and so had `held`, `saved` and a way to resume | It syncs the notes first. A crash between the two only repeats a page. |
| Two bounds on the reads of keys whose owners disagree | One deadline |
| Four drivers for four loops, and a second walk over the notes for a drain | One of each |

## What stayed, and why
The aim was 450 lines. Each of these would have given 30 to 100 more, and each would have changed what users see. They were argued, and not built.

| Mechanism | Without it |
|---|---|
| The controller's two flags about room | A full cluster takes 4 s to say 507, or [overwrites fail](garbage-and-room.md) on one that is 70% full. |
| The slow sweep | A blob whose three notes were lost stays for ever. |
| The cursor's memory of what its group held | A restored disk keeps deleted files for [days](sweeping-again.md). |
| Reading a key whose owners disagree | A key that is written all the time may never be confirmed, so its garbage stays. |
| Passing over notes that wait for a silent member | While one server is down, the others are sent all its groups' drops again every 5 s. |

## A fault that the rewrite found
A note ended once every member of its blob's group had answered, and a group that the config does not have was never taken to have answered. That is right for a group that is not yet known, and wrong for one that has been deleted.
The other two owners can release a blob, and its group can be found empty and deleted, before the third acts. That owner's note then stayed for good, and an old note makes `status` say that erasing is late.
Putting the two uses of "which members must answer" into one function showed that they disagreed about a missing group. `TestANoteOnABlobOfADeletedGroupEnds` plays it.

## A second `Await`
An upload whose `Await` has failed may have stored only some of its blobs again. It keeps that failure and returns it from every later call, which `TestAnUploadThatHasFailedNamesNoBlob` checks.
An `Await` after `End` could still have named blobs that had been given up. No caller does that, and it is now an assertion.
