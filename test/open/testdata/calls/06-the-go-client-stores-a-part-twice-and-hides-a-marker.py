#!/usr/bin/env python3
"""The Go client shares sequences/10 and sequences/06: a hedged part is stored twice, and a hedged removal of a delete marker says that it was a file.

Promise (guarantees.md): "All attempts of one call of the Go client ... take effect once." versions.md: x-amz-delete-marker is sent "only when it is true".
Faults: short stalls between the client and a server.

Steps: 1. Send eight uploads a part of 300 KB each. A relay holds a part's last bytes until a second attempt has got as far. Read the usage.
2. Remove eight delete markers by their ids. The relay holds the first attempt's answer for 0.7 s.

Cause: as in those scripts. Beyond that, call.newReserving (client/write.go) leaves versionId out of the client's reservation,
so a fix that notes the marker in the gateway's token does not reach this path.

CONTROL=1 stalls nothing. The script needs `go`, and a checkout in $SOURCE.
"""
from goapp import *

SIZE = 300_000


def test(pair):
    site = pair.one()
    site.ok("PUT", "/parts"), site.ok("PUT", "/history"), site.versioning("history")
    relay, pairs, seen = Relay(list(map(site.url, site.servers))), {}, set()

    def parts_end_together(server, head, data, offset):
        if (part := re.match(rb"PUT (/parts/\w+)", head)) and offset <= SIZE - 1000 < offset + len(data):
            with contextlib.suppress(threading.BrokenBarrierError):
                pairs.setdefault(part[1], threading.Barrier(2)).wait(2)

    def first_answer_is_late(server, head, data, offset):
        if (removal := re.match(rb"DELETE (/history/\w+)", head)) and removal[1] not in seen:
            seen.add(removal[1])
            time.sleep(0.7)
    if not CONTROL:
        relay.on_request, relay.on_answer = parts_end_together, first_answer_is_late
    app, hidden = App(pair, site.info, relay.endpoints), 0
    for n in range(8):
        upload = site.ok("POST", f"/parts/k{n}", {"uploads": ""}).one("UploadId")
        need(not app("PUT", f"/parts/k{n}", {"uploadId": upload, "partNumber": "1"}, body=os.urandom(SIZE)).error, "a part failed")
        site.ok("PUT", f"/history/k{n}", body=b"file")
        answer = app("DELETE", f"/history/k{n}", {"versionId": site.ok("DELETE", f"/history/k{n}").headers["x-amz-version-id"]})
        hidden += not answer.error and "x-amz-delete-marker" not in answer.headers
    time.sleep(3)
    usage = json.loads(site.ok("GET", "/parts", {"baton-usage": ""}).body)
    return hidden or usage["bytes"] > 8 * SIZE, f"8 parts count as {usage['bytes'] / SIZE:g}; {hidden} of 8 removed markers were reported as files"


main(test)
