# A download failed at its fourth break

**Found by** a tester (a model).

**How it showed.** A steady download through the Go client failed for good when its fourth server died.

**Cause.** Resumes were counted for the life of the download.

**Fix.** The count starts again after 256 KiB of progress.

**Test.** `TestADownloadOutlastsAnyNumberOfBreaksWhileItMoves`.
