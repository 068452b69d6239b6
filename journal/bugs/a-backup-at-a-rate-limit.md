# A backup gave up at its vault's rate limit

**Found by** a tester (a model).

**How it showed.** A vault that took 100 writes a second, and gave the rest `SlowDown`, ended each backup within seconds.

**Cause.** Each refusal used one of a call's ten attempts. Transfers that succeeded sent their next call at once, so some waiting call always met ten refusals.

**Fix.** A `SlowDown` or 429 uses no attempt if the store has taken another call of that kind, read or write, since the last. The refused calls wait longer and longer, so fewer transfers compete.

**Cost.** One call can wait for about ten minutes. A store that takes nothing is given up as soon as before.

**Test.** `TestCallsComeDownToAStoresRateLimit`, `TestAStoreThatTakesNoWriteIsGivenUpThoughItIsRead`.
