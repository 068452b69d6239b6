#!/usr/bin/env python3
"""A download that the Go client or a gateway resumes can splice two saves that have one ETag, and ends with no error.

Promise (guarantees.md): "A moving download ... never mixes versions." client.md: a resumed download "fails if the file has been replaced".
Faults: one broken connection. It takes two contents with one MD5, which users have only by design: the published pair of Wang and Yu begins each part here.

Steps: 1. Save a file of two parts. 2. Download it. After 1 MB, the file is replaced by its twin, and the connection is reset. 3. Compare the bytes with both.

Cause: download.askForRest (client/resume.go) names the content only by If-Match, and does not compare the X-Baton-Version of the rest.

A right fix: the rest must come from the same write. With versioning, it can be asked for by its id, and then also outlasts any later save.

CONTROL=1 replaces the file by one with another ETag, and the download fails as it should. The script needs `go`, and a checkout in $SOURCE.
"""
from goapp import *

ONE = bytes.fromhex("d131dd02c5e6eec4693d9a0698aff95c2fcab58712467eab4004583eb8fb7f8955ad340609f4b30283e488832571415a085125e8f7cdc99fd91dbdf280373c5b"
                    "d8823e3156348f5bae6dacd436c919c6dd53e2b487da03fd02396306d248cda0e99f33420f577ee8ce54b67080a80d1ec69821bcb6a8839396f9652b6ff72a70")
TWIN = bytes(128) if CONTROL else bytes(b ^ 128 * (i in (19, 45, 59, 83, 109, 123)) for i, b in enumerate(ONE))
REST = os.urandom(5 << 20)


def test(pair):
    site = pair.one()
    site.ok("PUT", "/designs")
    relay, broken, mixed = Relay(list(map(site.url, site.servers))), set(), []

    def save(path, start):
        upload = {"uploadId": site.ok("POST", path, {"uploads": ""}).one("UploadId")}
        etags = {n: site.ok("PUT", path, {**upload, "partNumber": n}, body=start + REST).headers["etag"] for n in (1, 2)}
        parts = "".join(f"<Part><PartNumber>{n}</PartNumber><ETag>{etag}</ETag></Part>" for n, etag in etags.items())
        return lambda: site.ok("POST", path, upload, body=f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode())

    def network(server, head, data, offset):
        if head.startswith(b"GET /designs/") and offset > 1_000_000 and path not in broken:
            broken.add(path)
            replace()
            raise Reset
    relay.on_answer = network
    app, gateway = App(pair, site.info, relay.endpoints), pair.gateway(site, endpoints=relay.endpoints)
    for name, get in {"go": lambda path: app("GET", path), "gateway": lambda path: site.call("GET", path, server=gateway.url)}.items():
        for n in range(3):
            path = f"/designs/{name}{n}"
            save(path, ONE)()
            replace = save(path, TWIN)
            answer = get(path)
            need(path in broken, "the download was not broken")
            mixed += [name] * (answer.body == ONE + REST + TWIN + REST and not getattr(answer, "error", None))
    return mixed, f"{len(mixed)} of 6 downloads ended well with half of each save: {mixed}"


main(test)
