#!/usr/bin/env python3
"""A gateway and the Go client never forget a retired server. Once its machine serves another cluster, they send calls there for good.
If that cluster was restored from a backup, as in a drill, saves get 200 and never reach the real cluster, and reads return old and deleted files.

Promises (the brief): "The store never answers with stale data and never drops a write silently." "No deleted file comes back."
"A server or disk may be destroyed once `drain` has returned", and "Redeploys, drains, added servers and a dead server fail no request" (guarantees.md).
Faults: none. Neither client was ever given the retired server's address: it has learned that from routes.

Steps: 1. Both clients use 24 buckets, and a backup is taken. Then the files are saved again, or deleted. 2. Drain s4, and stop it, as moves.md says.
3. Restore the backup into a new cluster, one of whose servers has s4's old S3 address. 4. Each client reads and saves its files, three times over.

Cause: client/servers.go, pool.all is "only appended to", and routeCache (routes.go) renews a table only when an answer bears a higher X-Baton-Routes.
A bucket that was idle during the drain therefore still goes to s4's address. Nothing in a request or an answer names the cluster, and the
other cluster's stamps are lower, so the table is never renewed. call.race takes any status below 500 as final, and marks the server healthy.

A right fix: routes name their cluster (and each owner), requests carry that name, and a server refuses another's with a status that makes the client
drop the table and the server.

CONTROL=1 gives the new cluster addresses of its own. The script needs `go`, and a checkout in $SOURCE.
"""
from retired import *


def test(pair):
    pair.vault()
    site, clients = warm_clients(pair)
    site.baton("backup", "create", "--vault", pair.vault_file, "--snapshot", "2030-01-31")
    for name, call in clients.items():
        for i, path in enumerate(paths(name)):
            need((call("PUT", path, body=b"new") if i % 2 else call("DELETE", path)).status in (200, 204), "a write failed")
    retire_and_reuse(pair, site, secret_of=site).baton("backup", "restore", "2030-01-31", "--vault", pair.vault_file)
    found = {}
    for name, call in clients.items():
        stale, lost = sum(call("GET", path).body == b"old" for path in paths(name)), []
        for n in range(3):
            body = b"save %d" % n
            lost.append(sum(call("PUT", path, body=body).status == 200 and site.read(path) != body for path in paths(name)))
            time.sleep(2)
        found[name] = stale, lost
    return any(stale or any(lost) for stale, lost in found.values()), "; ".join(
        f"{name}: {stale} of {len(BUCKETS)} reads gave a replaced or deleted file, and {lost} acknowledged saves are not in the cluster" for name, (stale, lost) in found.items())


main(test)
