# A comparison and `--only` passed lost tags

**Found by** a tester (a model).

**How it showed.** After a rollback, a comparison did not name an old version whose tags were older than the snapshot's. It named a current file with such tags, but `--only` then exited 0 for that list, and restored nothing.

**Cause.** Old versions were compared by size and ETag alone. `--only` judged by a HEAD, whose date has whole seconds and does not move with tags.

**Fix.** A noncurrent version is named if its tags differ, and have not changed since the snapshot's. `--only` lists a file that differs, and judges it as the comparison does.

**Cost.** One listing for each such file. Neither command puts the tags back.

**Tests.** `TestAComparisonNamesAnOldVersionThatHasLostItsTags`, `TestAComparisonNamesEveryFileThatHasGoneBack`.
