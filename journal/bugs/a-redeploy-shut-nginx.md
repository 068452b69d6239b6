# A redeploy made nginx refuse everybody

**Found by** a tester (a model). Every request got 502 for up to 4 s, while most servers were up. Three forms with a redirect of 12,000 accented letters did the same for 10 s.

**Cause.** nginx avoids a server for 10 s after one failure, and refuses everything once it avoids them all. The forms' answers had a `Location` of 72 KB, which counted as a failure.

**Fix.** The file lists the servers again as backups that are never avoided. A form's redirect may take 8 KiB, which is checked before its file is stored.

**Cost.** nginx has no checks, so the first write that meets a stopped server still gets 502.

**Test.** `TestNginxServesOnceEveryServerHasFailedAndIsBack`, `TestAFormWithAHugeRedirectIsRefused`.
