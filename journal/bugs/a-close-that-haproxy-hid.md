# K54: HAProxy hid a close

**Found by** a tester (a model).

**How it showed.** Behind the shipped file, a write that its client had given up undid a later, acknowledged one, with no fault.

**Cause.** `option abortonclose` stood in the backend, where it comes too late for a small request.

**Fix.** It is in `defaults`. Servers also refuse a write that was held up ([K33](a-write-that-was-held-up.md)).

**Test.** `TestHAProxyPassesOnTheCloseOfASmallRequest`.
