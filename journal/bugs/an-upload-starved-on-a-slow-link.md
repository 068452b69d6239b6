# An upload over a slow link starved beside plain saves

**Found by** a tester (a model): `writes/01`. [An earlier fix](an-upload-beneath-an-earlier-write.md) caused it.

**How it showed.** Over 5 Mbit/s, 38 of 38 PUTs of 300 KB through a gateway failed while their key was saved every 150 ms. So did the Go client's.

**Cause.** The body fitted the sockets' buffers, so its tail was chosen at once. The server got it over 250 ms later, found a save in between, and expired it. Every sending took as long.

**Fix.** An upload has one last byte, however often it is sent. `Baton-Placed` tells the server that the reservation or tail accounts for that byte.
A gateway says so with every shared tail, which it chooses after its sender's last byte. The Go client says so once a whole sending has expired.

**Rejected.** Leaving out the check for writes that are sent once would put a stream beneath a delete that came before its last byte.

**Cost.** The Go client sends such a body twice.

**Left.** Such uploads still starve beside changes of tags (rule T4). From reading, so do the Go client's that cannot be read again,
those of earlier clients and gateways, and before format 6 a gateway's of over 1 MiB.

**Test.** `TestAnUploadOverASlowLinkOutlastsPlainSaves`.
