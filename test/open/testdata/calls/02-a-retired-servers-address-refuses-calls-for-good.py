#!/usr/bin/env python3
"""Once a retired server's machine serves any other cluster, such as a vault, a gateway and the Go client get 403 for some files until they are restarted.

Promises (guarantees.md): "Redeploys, drains, added servers and a dead server fail no request", and "A key is refused for at most 60 s".
Faults: none. The clusters share no secret, and neither client was ever given the retired server's address.

Steps: 1. Both clients use 24 buckets. 2. Drain s4, and stop it, as moves.md says. 3. Start an unrelated cluster, one of whose servers has s4's old S3 address.
4. Each client reads its files for 65 s, and lists its buckets.

Cause: as in 01. The 403 has no X-Baton-Routes, so the stale table stays, and call.race (client/call.go) counts it as a healthy answer.
Calls with no known routes, such as ListBuckets or a bucket's first, go to any server that the client has ever heard of.

A right fix: that of 01.

CONTROL=1 gives the new cluster addresses of its own. The script needs `go`, and a checkout in $SOURCE.
"""
from retired import *


def test(pair):
    site, clients = warm_clients(pair)
    retire_and_reuse(pair, site)
    failing, end = {name: paths(name) for name in clients}, time.time() + 65
    while any(failing.values()) and time.time() < end:
        failing = {name: [path for path in failing[name] if call("GET", path).body != b"old"] for name, call in clients.items()}
        time.sleep(1)
    listings = sum(clients["gateway"]("GET", "/").status == 403 for _ in range(100))
    counts = {name: len(left) for name, left in failing.items()}
    return any(counts.values()) or listings, f"of {len(BUCKETS)} files, these were refused for 65 s: {counts}; {listings} of 100 ListBuckets through the gateway got 403"


main(test)
