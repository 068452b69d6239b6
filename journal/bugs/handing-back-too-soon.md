# K100: a redeploy handed routes back before their server had caught up

**Found by** a tester (a model).

**How it showed.** A server came back over a slow link, and had its routes back at once. One crash then refused them until its pull had ended.

**Cause.** The hand-back waited only for the boot, and took the route from the borrower, which could serve it.

**Fix.** A server reports the lent routes that it has yet to copy since its boot, and their hand-backs wait. It need read only one owner, so another's death holds up no hand-back. `--abort` still hands back at once.

**Cost.** Each batch takes longer by that copying, and by up to 3 s over which a large cluster spreads its start.

**Test.** `TestARouteStaysLentUntilItsServerHasCopiedWhatItMissed`.
