# Servers that were restored from before the encryption did not start

**Found by** a tester (a model).

**How it showed.** Each exited, and advised starting on empty directories. Those had the last copies.

**Cause.** An encrypted cluster ended any server with a plain folder. With most servers gone, no drain could be ordered either.

**Fix.** Such a server waits, notes the config's versions, and says to keep its folders. It boots once it is drained, or once most servers ask the same and no other runs, which ends SSE-S3. Admitting any one that has a last copy was turned down: files that were promised encryption would be copied to it.

**Cost.** Format 6.

**Test.** `TestOnlyAClusterThatIsRestoredAsAWholeTakesPlainServersAgain`.
