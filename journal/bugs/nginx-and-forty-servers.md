# nginx did not start in front of 40 servers

**Found by** a tester (a model), with `nginx -t` on the shipped file.

**Cause.** The upstream's shared zone had 64 KiB, which holds under 80 lines. [Listing every server twice](a-redeploy-shut-nginx.md) halved the fleet that fits, and the tests had three servers.

**Fix.** The zone has 4 MiB. HAProxy's file has no such table.

**Cost.** That memory, once for each nginx.

**Test.** `TestNginxStartsInFrontOfAThousandServers`
