# A rotation hid a redeploy's command

**Found by** a tester (a model), as a lead from reading.

**How it showed.** Only in the test: `secret rotate` replaced the secret file while a redeploy's command ran. A redeploy that resumed then would have missed that command, as in [K49](a-late-restart-command.md).

**Cause.** A command shows that it runs by a lock on that file.

**Fix.** `secret rotate` and `retire` refuse to replace the file while it is locked.

**Test.** `TestRotatingTheSecretUnderLoadFailsNoRequest`.
