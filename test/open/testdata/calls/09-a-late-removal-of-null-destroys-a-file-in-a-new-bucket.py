#!/usr/bin/env python3
"""A late attempt of the Go client's DELETE ?versionId=null takes effect a second time, in a bucket that has since been made again, and destroys its file.

Promises (guarantees.md): "All attempts of one call of the Go client ... take effect once." client.md: "a late one cannot undo a later write" (P94, P325).
Faults: the network holds one attempt and its close for a few seconds.

Steps: 1. A file from before versioning is removed by its id, null. The first attempt is held, and the hedge succeeds. 2. Delete the empty bucket, and make it again.
3. Save the key, and enable versioning. 4. The held attempt arrives. The new file is gone for good.

Cause: RemoveVersion (internal/server/object/versions.go) finds its bucket by name, and never looks at Reserved.Bucket. Its only guard is
id.Above(Reserved.Ballot), and a new bucket's windows are numbered afresh, so its files look older than the reservation.

A right fix: a reserved removal names its bucket by id, as every other reserved write does.

CONTROL=1 keeps the bucket, and writes the new null version while versioning is suspended. The script needs `go`, and a checkout in $SOURCE.
"""
from goapp import *


def test(pair):
    site = pair.one()
    site.ok("PUT", "/designs"), site.ok("PUT", "/designs/logo", body=b"old"), site.versioning("designs")
    relay, held, release = Relay(list(map(site.url, site.servers))), threading.Event(), threading.Event()

    def network(server, head, data, offset):
        if head.startswith(b"DELETE") and not held.is_set():
            held.set()
            release.wait(60)
    relay.on_request, relay.close_lag = network, 1
    need(not App(pair, site.info, relay.endpoints)("DELETE", "/designs/logo", {"versionId": "null"}).error and held.is_set(), "the removal failed")
    if CONTROL:
        site.versioning("designs", "Suspended")
    else:
        site.ok("DELETE", "/designs"), site.ok("PUT", "/designs")
    site.ok("PUT", "/designs/logo", body=b"new"), site.versioning("designs")
    need(site.read("/designs/logo") == b"new", "the save failed")
    release.set(), time.sleep(2)
    now = site.read("/designs/logo")
    return now != b"new", f"after the acknowledged save, the file holds {now}"


main(test)
