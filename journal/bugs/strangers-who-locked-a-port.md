# Connections with no key locked a port (K118)

**Found by** a tester (a model). Unsigned requests that sent no body filled the S3 port, and idle connections filled the monitor port and a console.

**Cause.** A full S3 port closed only connections that had not sent a whole header, and the other two ports closed none.

**Fix.** All three use `connlimit`. When full it closes any connection after half a second, unless its request has been authenticated.

**Test.** `TestStrangersWhoSendNoBodyLockNobodyOut`, `TestAFullServerMakesRoom`.
