# Calls of the Go client waited on a paused server for ever

**Found by** a tester (a model).

**How it showed.** After a burst of overload with one server paused, a thousand calls never returned.

**Cause.** Their other attempts had been shed, no more could be made, and nothing ended the attempt on the paused server.

**Fix.** Such an attempt is left after 5 s, so that the SDK can retry.

**Test.** `TestACallDoesNotWaitOnAPausedServerOnceTheOthersHaveFailed`.
