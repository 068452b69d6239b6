# K127: a borrower kept a route after two loans

**Found by** a tester (a model).

**How it showed.** A route was lent from L to A, and then from A to B for longer. L got it back, and the second hand-back gave it to A for good.

**Cause.** A hand-back wrote its owner into the slot, whoever had that by then.

**Fix.** A slot goes back to whoever had it when it was lent, and a hand-back ends every later loan of its slot. That also holds when either loan is cancelled.

**Test.** `TestARouteReturnsToItsLenderHoweverItsLoansOverlap`.
