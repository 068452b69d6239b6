# K109: a revoked credential made an admin key

**Found by** a tester (a model).

**How it showed.** A request to the console held back its last byte until its credential had been revoked, and then made a working key.

**Cause.** The token was checked once, before the body was read.

**Fix.** It is checked again once the body has arrived.

**Cost.** One more call to the controller for each request with a body.

**Test.** `TestATokenThatEndsWhileItsRequestArrivesGivesNoOrder`.
