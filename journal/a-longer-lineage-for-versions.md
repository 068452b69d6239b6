# A longer lineage for versioned keys

**Problem.** `TestEverySaveIsAVersionAndNoRemovedOneReturns` failed in one of two runs of the process suite on one day. A save got 500 after 72 ms, "a later write hides the outcome", with no stall of the machine.

**Cause, by reading the code; the run was not traced.** A write in doubt learns its outcome from the head's lineage, which kept 16 origins. That number was chosen for conditional writes. On a versioned key every save and removal is a link, so the test's sixteen writers make at least 22 in one burst.

| Option | Outcome |
|---|---|
| Let the test accept a 500 | Rejected: sixteen writers must end in no doubt. |
| Look for the write's own row once the lineage has run out | Not built. It would have no bound, but a row can be removed and forgotten, so it needs a new rule in the simulator. It is the real fix. |
| **Keep 48 origins on a versioned key** | Chosen. No rule changes, and unversioned keys keep 16. |

**Cost.** The head of a key with over 16 changes grows by up to 32 ballots. We did not time that. The bound has only moved, so the bug stays in the known issues, and no test fails reliably without the change.
