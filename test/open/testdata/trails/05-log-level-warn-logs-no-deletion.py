#!/usr/bin/env python3
"""With --log-level warn, no deletion of a file or a bucket is in any log.

Promise (docs/reference/security.md): "Deletions are always logged". No page says that the level ends that.
Faults: none.

Steps: start the servers with --log-level warn, delete ten files and their bucket, stop the servers, and read their logs.

Cause: request.logDeletion (internal/s3/deletionlog.go) writes at the level Info through the ordinary logger.
A right fix: those lines pass at every level.

CONTROL=1 gives --log-level info.
"""
from rig import *


def test(pair):
    site = pair.one(flags=["--log-level", "info" if CONTROL else "warn"])
    site.ok("PUT", "/designs")
    for i in range(10):
        site.ok("PUT", f"/designs/f{i}", body=b"work"), site.ok("DELETE", f"/designs/f{i}")
    site.ok("DELETE", "/designs")
    site.stop()
    lines = sum("deleted" in line and "access_key" in line for s in site.servers for line in open(f"{site.dir}/{s}.log"))
    return lines < 11, f"{lines} of 11 deletions are logged"


main(test)
