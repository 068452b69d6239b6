#!/usr/bin/env python3
"""Beside 32 writers of a versioned key, a Complete of that key fails through a gateway, and succeeds at a server.

Promise (docs/operate/gateway.md): if "other writes of its key pass two of its reservations", a write "stays with one server", so that it cannot starve.
Faults: none.

Steps: upload one part of eight uploads. Start 32 writers of their key. Complete each upload, once, through the gateway.
Cause: not traced. See stress/02 and gateway/09 for its kin.

CONTROL=1 sends the Completes to a server.
"""
from rig import *


def test(pair):
    site, done, uploads = pair.one(), threading.Event(), []
    site.ok("PUT", "/designs"), site.versioning("designs")
    via = site.url("s1") if CONTROL else pair.gateway(site).url
    for _ in range(8):
        upload = {"uploadId": site.ok("POST", "/designs/file", {"uploads": ""}).one("UploadId")}
        etag = site.ok("PUT", "/designs/file", {**upload, "partNumber": 1}, body=os.urandom(1000)).headers["etag"]
        uploads.append((upload, f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>".encode()))

    def write(server):
        while not done.is_set():
            site.call("PUT", "/designs/file", body=b"x", server=server)
    for i in range(32):
        beside(write, site.servers[i % 3])
    time.sleep(1)
    answers = [site.call("POST", "/designs/file", upload, body=body, server=via) for upload, body in uploads]
    done.set()
    failed = [(a.status, a.one("Message")) for a in answers if a.status != 200 or a.one("Code")]
    return failed, f"{len(failed)} of 8 Completes failed: {set(failed)}"


main(test)
