# A steady slow download was cut (K133)

**Found by** a tester (a model). Clients that read 12 to 18 KiB/s were cut after 60 s.

**Cause.** The server judged a client by whether the socket took more bytes. The kernel wakes a writer only when a third of its 4 MiB is free.

**Fix.** It asks the kernel how many bytes the client has acknowledged. Behind a proxy it sees the proxy's pace, which has the same steps. So a request with `X-Forwarded-Proto` gets ten minutes, and both shipped proxies wait five for their client.

**Cost.** A stalled download can keep its connection and its share of the spool that much longer.

**Test.** `TestAClientIsJudgedByWhatItHasTaken`, `TestADownloadOutlastsThePausesOfAProxy`.
