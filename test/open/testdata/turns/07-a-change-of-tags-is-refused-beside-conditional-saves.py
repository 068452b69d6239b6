#!/usr/bin/env python3
"""With no fault, changes of tags through the gateway get 503 while another client saves the key with If-Match. 12b2ab5b answers 200 every time.

Promise: through a gateway no stock client's call fails (P360). s3.md now allows this 503, but it is a weaker promise, and no known issue.
Steps: in a bucket without versions, one client saves a key with If-Match every 30 ms, and another changes its tags, for 20 s.
Cause (by reading): stayBehind in object/tags.go returns errOvertaken. Nothing has been sent by then, yet neither it nor the gateway begins anew.
CONTROL=1 leaves out the condition.
"""
from rig import *
from collections import Counter


def test(c):
    c.up(), c.gateway(), c.bucket("designs", None), c.put("/designs/k", b"x")
    got, end = Counter(), time.time() + 20

    def client(saves):
        while time.time() < end:
            if saves:
                etag = c.ok("HEAD", "/designs/k", at="gateway").headers["etag"]
                c.call("PUT", "/designs/k", {}, {} if CONTROL else {"if-match": etag}, os.urandom(50), at="gateway")
            else:
                got[c.call("PUT", "/designs/k", {"tagging": ""}, body=f"<Tagging><TagSet><Tag><Key>n</Key><Value>{time.time_ns()}</Value></Tag></TagSet></Tagging>", at="gateway").status] += 1
            time.sleep(0.03)
    each(client, (True, False))
    return got[503], f"the changes of tags got {dict(got)}"


main(test)
