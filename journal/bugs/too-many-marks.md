# A backup's marks made the daily export fail

**Found by** a tester (a model).

**How it showed.** A backup of files that were being saved marked the config four times a second. After five minutes of that, and over 16,384 versions in all, the export could not recognise its own point, and took a changed quota for a rollback.

**Cause.** A new file is copied as soon as it is 4 s old. A mark counts only if it came 4 s after the file's date, so each such file needed a new one.

**Fix.** A file waits until 4 s have passed since the run's last mark, and shares the next with all that wait. One that has changed during its copy does not wait, since it would change again.

**Cost.** A file that has just been saved waits up to 4 s longer. Files that keep changing still cause a mark for each repeated try. A point can still grow too old, as the manual says.

**Tests.** `TestFilesThatHaveJustBeenSavedShareTheirMarks`, `TestABackupCopiesAFileThatKeepsChanging`.
