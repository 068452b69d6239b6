#!/usr/bin/env python3
"""Through the gateway, a DeleteObjects whose markers do not fit the bucket's quota of files gets 500 as a whole, every time. A server answers 200 with
QuotaExceeded for each key. 12b2ab5b has it too.

Promise: a call gets the same answer through a gateway as from a server (P360). Faults: none, and one client.

Steps: give a versioned bucket a quota of one file. Delete two absent keys in one call, three times.

Cause: doubtIfShared (internal/s3/delete.go) makes the quota's refusal indeterminate, though there was only one attempt.

CONTROL=1 sends the calls to a server.
"""
from rig import *


def test(c):
    c.up().gateway()
    c.bucket("designs")
    c.baton("quota", "designs", "--files", "1")
    order = "<Delete><Object><Key>a%d</Key></Object><Object><Key>b</Key></Object></Delete>"
    got = [c.call("POST", "/designs", {"delete": ""}, body=order % i, at="s1" if CONTROL else "gateway") for i in range(3)]
    return any("InternalError" in r.all("Code") for r in got), f"the calls got {[(r.status, r.all('Code')) for r in got]}"


main(test)
