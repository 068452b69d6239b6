#!/usr/bin/env python3
"""A copy whose first answer is lost gets 200 with the ETag of bytes that it never wrote. For a copy onto itself, those are another user's later save.
The caller's next PUT with If-Match on "its own" ETag then succeeds, and destroys that save, which it has never seen.

Promises (guarantees.md): "All attempts of one call of the Go client, or of one request to a gateway, take effect once", so they have one result.
"If a conditional write took effect and its answer was lost, the SDK's retry succeeds" (s3.md). A CopyObjectResult's ETag is that of the file made.
Faults: one connection is reset before its answer.

Steps, for the Go client, the gateway, and boto3's headers sent straight to a server:
1. Ann changes her file's metadata by a copy onto itself. It takes effect. 2. Bob saves the file with If-Match. 3. Ann's connection is reset, and
the next attempt is answered. 4. Ann saves with If-Match on the ETag in that answer.
Also with boto3's headers: a copy to another key with If-None-Match, whose source is saved before the retry. The answer's ETag is not the stored file's.

Cause: storeCopy (internal/s3/copy.go) reads the source afresh, and request.store fills meta from those bytes. The commit then finds the call's id in the
key's lineage (situation.judge), and succeeds without writing. copyObject answers with the first attempt's version and date, but this attempt's ETag and checksum.
Only findEarlierCopy, the path of sequences/04, leaves the ETag out. Neither a copy onto itself nor an SDK's retry has a pinned source.

A right fix: a commit says whether it wrote or found an earlier attempt. If it found one, the answer comes from that record, or has no ETag and checksum.

CONTROL=1 loses no answer. The script needs `go`, and a checkout in $SOURCE.
"""
import hashlib
from goapp import *

ANN, BOB = b"Ann's draft", b"Bob's work"


def etag(content):
    return hashlib.md5(content).hexdigest()


def told(answer):
    need(answer.status == 200, f"the copy got {answer.status}")
    return (found := re.search(rb"<ETag>.*?([0-9a-f]{32})", answer.body)) and found[1].decode()


def test(pair):
    site = pair.one()
    site.ok("PUT", "/designs")
    relay, answered, wrong = Relay(list(map(site.url, site.servers))), {}, []

    def bob_saves(path):
        site.ok("PUT", path, {}, {"if-match": etag(ANN)}, BOB)

    def later_attempts_wait(server, head, data, offset):
        if (copy := re.match(rb"PUT (/designs/\w+)", head)) and answered.setdefault(copy[1], first := threading.Event()) is not first:
            answered[copy[1]].wait(10)
            if CONTROL:
                raise Reset

    def first_answer_is_lost(server, head, data, offset):
        if (copy := re.match(rb"PUT (/designs/\w+)", head)) and not answered[copy[1]].is_set():
            bob_saves(copy[1].decode())
            answered[copy[1]].set()
            if not CONTROL:
                raise Reset

    def boto3(path, headers, meanwhile):
        for n in 1, 2:
            answer = site.call("PUT", path, {}, {**headers, "user-agent": "Botocore/1.35.0", "amz-sdk-invocation-id": etag(path.encode()), "amz-sdk-request": f"attempt={n}; max=3"})
            if n == 1:
                meanwhile(path)
            if CONTROL or n == 2:
                return answer

    relay.on_request, relay.on_answer = later_attempts_wait, first_answer_is_lost
    app, gateway = App(pair, site.info, relay.endpoints), pair.gateway(site, endpoints=relay.endpoints)
    for name, copy in {"go": lambda path, h: app("PUT", path, {}, h), "gateway": lambda path, h: site.call("PUT", path, {}, h, server=gateway.url),
                       "boto3": lambda path, h: boto3(path, h, bob_saves)}.items():
        path = f"/designs/{name}"
        site.ok("PUT", path, body=ANN)
        hers = told(copy(path, {"x-amz-copy-source": path, "x-amz-metadata-directive": "REPLACE", "x-amz-meta-title": "Logo"}))
        if hers not in (None, etag(ANN)):
            status = site.call("PUT", path, {}, {"if-match": hers}, b"Ann's next draft").status
            wrong.append(f"{name} got Bob's ETag: {hers == etag(BOB)}, and her next save got {status}")

    site.ok("PUT", "/designs/source", body=ANN)
    got = told(boto3("/designs/target", {"x-amz-copy-source": "/designs/source", "if-none-match": "*"}, lambda _: bob_saves("/designs/source")))
    if got not in (None, etag(site.read("/designs/target"))):
        wrong.append("boto3's copy to another key got an ETag that its file does not have")
    return wrong, "; ".join(wrong) or "every copy got its own ETag"


main(test)
