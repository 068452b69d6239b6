# K127: a borrower kept a route after two loans

**Found by** a tester (a model).

**How it showed.** A route was lent from L to A, and then from A to B for longer. L got it back, and the second hand-back gave it to A for good.

**Cause.** A hand-back wrote its owner into the slot, whoever had that by then.

**Fix.** A slot goes back to whoever had it when it was lent, and a hand-back ends every later loan of its slot. That also holds when either loan is cancelled.

A second tester (a model) then found that the second loan could choose L itself as its borrower, which made the first hand-back no change, and lost it.
So a server that lends or borrows a route in one loan borrows it in no other that overlaps.

**Cost.** Such a loan may go to another zone, and is refused if no other server is left.

**Test.** `TestARouteReturnsToItsLenderHoweverItsLoansOverlap`, `TestALenderBorrowsNoRouteThatIsOnItsWayBack`, `TestRandomLoansLeaveARouteWithItsOwners`.
