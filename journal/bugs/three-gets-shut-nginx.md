# K83: three GETs made nginx answer 502 to everyone

**Found by** a tester (a model).

**How it showed.** After three valid GETs, nginx took every server for dead for 10 s.

**Cause.** An answer's header did not fit nginx's buffer, which counts against the server.

**Fix.** The shipped file has room for the largest header.

**Test.** `TestNginxPassesTheLargestHeaderOfAnAnswer`.
