# `key revoke` succeeded while a former server took the key

**Found by** a model's review.

**How it showed.** A drained server, or a process whose name another had taken, was cut off and took the key for up to 20 s after the command had exited 0.

**Cause.** The command asked only the present servers.

**Fix.** It also waits until 22 s have passed since a drained server was last heard, or since a name moved to another address.

**Cost.** A revocation takes that long just after a drain, a replacement, or a change of controller in a cluster that has drained servers. A new controller does not know of a replacement just before it.

**Test.** `TestARevocationOutwaitsAFormerServerThatIsCutOff`.
