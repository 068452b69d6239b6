#!/usr/bin/env python3
"""Through the gateway, a part that is sent again waits until 250 ms after its last sending: 252 ms, where 12b2ab5b takes 5. A stall, and no wrong answer.

Promise: none but speed. The journal gives one more sync as the only cost.
Steps: no fault and one client. Send part 2 of an upload twice in a row.
Likely cause (by reading): 0e5e9009. writeOnce makes a reserved part a round under a new ballot, so no commit ends its reservation's turn,
and the next sending's round waits that out (turnWait). A pause of 0.4 s between the sendings ends the wait.
CONTROL=1 sends to a server.
"""
from rig import *
from statistics import median


def test(c):
    c.up(), c.gateway(), c.bucket("designs", None)
    at, took = "s1" if CONTROL else "gateway", {}
    def call(kind, *a, **k):
        t = time.time()
        r = c.ok(*a, **k, at=at)
        took.setdefault(kind, []).append(1000 * (time.time() - t))
        return r
    for size in (100, 200_000, 6_000_000):
        for i in range(8):
            u = call("create", "POST", f"/designs/k{i}", {"uploads": ""}).one("UploadId")
            for n, kind in ((1, "part"), (2, "part"), (2, "again")):
                etag = call(f"{kind} of {size}", "PUT", f"/designs/k{i}", {"uploadId": u, "partNumber": n}, body=os.urandom(size)).headers["etag"]
            call("complete", "POST", f"/designs/k{i}", {"uploadId": u}, body=f"<CompleteMultipartUpload><Part><PartNumber>2</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>")
    ms = {k: round(median(v)) for k, v in took.items()}
    return ms["again of 100"] > 100, f"median ms: {ms}"


main(test)
