# K49: a late command stopped a server whose routes were back

**Found by** an earlier developer (a model), who admitted it in the manual.

**How it showed.** A redeploy that was resumed on another machine repeated a command after 10 s. The first one could then still stop the server.

**Cause.** Only a lock on the first machine shows that its commands run.

**Fix.** From format 4 a turn records where its command was begun. A driver elsewhere repeats it only for a server that is down, and otherwise waits for the boot.

**Cost.** If that command never ran, the operator must resume on the first machine or restart that one server.

**Test.** `TestARedeployResumedElsewhereRepeatsNoCommandThatMayStillRun`.
