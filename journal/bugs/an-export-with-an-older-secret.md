# An export with an older secret file dropped live keys

**Found by** a tester (a model), who left a console out of a rotation's restarts.

**How it showed.** The daily export through that console succeeded, and its file lacked the keys that were made since `secret retire`.

**Cause.** The export took a key whose secret the caller lacked for one that had ended.

**Fix.** Before it leaves out such a key, it makes sure that a control member has no newer secret than its own, which the member's certificates show. Otherwise it fails.

**Cost.** One ping of each member, in a cluster that has ended keys.

**Test.** `TestAnExportWithAnOlderSecretFileDropsNoLiveKey`.
