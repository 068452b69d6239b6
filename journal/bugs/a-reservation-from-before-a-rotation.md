# K14: a reservation from before a rotation got 400

**Found by** a tester (a model).

**How it showed.** A write that spanned the rotation of the secret failed, where 410 would have made the client start it again.

**Cause.** A token under a retired key looked like a forgery.

**Fix.** From format 4 a token names its keys, and one with no key that the server has is expired.

**Test.** `TestReservationsPassBetweenTheStagesOfARotation`.
