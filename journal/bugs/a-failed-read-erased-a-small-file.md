# Failed reads destroyed a small file

**Found by** a tester (a model). Reads failed with EIO on three servers for a moment, and files of 4 KB that were asked for then were lost for good.

**Cause.** The record store took EIO for damage, as the piece store [once did](a-failed-read-erased-a-piece.md), and let go of the body. All three owners then said that they lacked it, so the file was [marked as lost](a-lost-small-file.md).

**Fix.** Such a body stays. Its owner borrows it from the others for each read, tries it again, and replaces it only with a copy that another supplies. Asked whether it has the body, it fails to answer, so no verdict is given. Compaction leaves the segment until then.

**Cost.** A last copy on a bad sector gives 503, and holds up a move of its route, until the file is replaced or deleted.

**Tests.** `TestASmallFileThatItsOwnersCannotReadForAWhileIsKept`, `TestASmallFileOnBadSectorsIsReadAndReplaced`.
