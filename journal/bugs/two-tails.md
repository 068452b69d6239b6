# An older gateway had a tail stored as part of a file

**Found by** a tester (a model). [An earlier fix](an-upload-beneath-an-earlier-write.md) caused it, and no release had it.

**How it showed.** From format 6, the new Go client's upload of over 1 MiB through a gateway of 0.5.0 was stored with 512 more bytes, or got 403.

**Cause.** The shared tail had the header of the other tails. The gateway repeated that in its reservation, was refused, dated the write, and added a tail of its own under the same header. The server took one off.

**Fix.** The shared tail has a header of its own, and a server takes off one tail for each header. It also leaves that tail out of the length which a gateway's reservation states, so an older gateway's is confirmed.

**Rejected.** Offering the tail only through gateways that know it. A client may reserve through a new gateway, and then write through an old one.

**Cost.** None.

**Test.** `TestAnUploadIsWholeThoughAGatewayAddsATailToItsOwn`.
